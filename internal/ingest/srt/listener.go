// Package srt receives an MPEG transport stream from an SRT caller.
package srt

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	gosrt "github.com/datarhei/gosrt"

	"github.com/segrelay/segrelay/internal/ingest/packager"
)

const (
	// loopbackLatency replaces SRT's default of 120 ms where no packet is lost. A caller may ask for more than either,
	// but by default libsrt asks for 0.
	loopbackLatency = 20 * time.Millisecond
	// idleTimeout bounds the time for which a caller may send only keepalive packets.
	idleTimeout = 30 * time.Second

	minPassphraseLength = 10
	maxPassphraseLength = 79
)

// Listen listens on the UDP address.
func Listen(address string) (gosrt.Listener, error) {
	settings := gosrt.DefaultConfig()
	settings.Logger = drainingLogger{gosrt.NewLogger(nil)}
	return gosrt.Listen("srt", address, settings)
}

// ParseStreamID returns the path in streamID, which is either the path or has the access control syntax "#!::r=PATH,m=publish".
func ParseStreamID(streamID string) (path string, err error) {
	path = streamID
	if pairs, hasKeys := strings.CutPrefix(streamID, "#!::"); hasKeys {
		path = ""
		for pair := range strings.SplitSeq(pairs, ",") {
			if key, value, _ := strings.Cut(pair, "="); key == "r" {
				path = value
			} else if key == "m" && value != "publish" {
				return "", fmt.Errorf("the stream ID has the mode %.20q, expected publish", value)
			}
		}
	}
	if path == "" || strings.Contains(path, "?") {
		return "", errors.New("expected the stream ID STREAM or STREAM/RENDITION, without a token, because SRT does not encrypt it")
	}
	return path, nil
}

// ReadPassphrase returns the text of the file at path without surrounding white space.
func ReadPassphrase(path string) (string, error) {
	content, err := os.ReadFile(path)
	passphrase := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
	if length := len(passphrase); err == nil && (length < minPassphraseLength || length > maxPassphraseLength) {
		err = fmt.Errorf("%s has %d bytes, expected %d to %d", path, length, minPassphraseLength, maxPassphraseLength)
	}
	return passphrase, err
}

// Receive accepts request and passes its media to sink until the listener closes. It returns nil if the caller closes the connection.
func Receive(request gosrt.ConnRequest, sink packager.Sink) error {
	if caller, isUDP := request.RemoteAddr().(*net.UDPAddr); isUDP && caller.IP.IsLoopback() {
		request.SetReceiverLatency(loopbackLatency)
	}
	conn, err := request.Accept()
	if err != nil {
		return err
	}
	defer conn.Close()
	reader, stream := &packetReader{conn: conn}, newDemuxer(sink)
	packetReaders.Store(conn.SocketId(), reader)
	defer packetReaders.Delete(conn.SocketId())
	for {
		_ = conn.SetReadDeadline(time.Now().Add(idleTimeout)) // It never fails.
		received, err := conn.ReadPacket()
		if reason := conn.CloseReason(); err != nil && errors.Is(reason, gosrt.ErrPeerShutdown) {
			if unreadCount := reader.countUnreadPackets(); unreadCount > 0 {
				sink.ReportProblem("the last %d packets were not published: they were not read within %s of the caller's shutdown", unreadCount, drainTimeout)
			}
			return stream.flush()
		} else if err != nil {
			return cmp.Or(reason, err)
		}
		reader.readCount.Add(1)
		if err := stream.write(received.Data()); err != nil {
			return err
		}
		received.Decommission()
	}
}
