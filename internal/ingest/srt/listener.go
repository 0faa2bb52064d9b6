// Package srt receives an MPEG transport stream from an SRT caller.
package srt

import (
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

	minPassphraseLength = 10
	maxPassphraseLength = 79
)

// Listen listens on the UDP address. Accept2 calls reportRejection for each caller whose options the library does not support.
func Listen(address string, reportRejection func(error)) (gosrt.Listener, error) {
	settings := gosrt.DefaultConfig()
	settings.Logger = handshakeLogger{drainingLogger{gosrt.NewLogger(nil)}, reportRejection}
	// The library binds an IP address in its own family alone. A wildcard serves both, as it does for TCP.
	if host, port, err := net.SplitHostPort(address); err == nil && net.ParseIP(host).IsUnspecified() {
		address = ":" + port
	}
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

// Receive accepts request and passes its media to sink until the listener closes. It returns nil or ErrNoData if the caller closes the connection.
func Receive(request gosrt.ConnRequest, sink packager.Sink) error {
	if caller, isUDP := request.RemoteAddr().(*net.UDPAddr); isUDP && caller.IP.IsLoopback() {
		request.SetReceiverLatency(loopbackLatency)
	}
	conn, err := acceptConnection(request)
	if err != nil {
		return err
	}
	defer conn.Close()
	reader := &packetReader{conn: conn}
	packetReaders.Store(conn.SocketId(), reader)
	defer packetReaders.Delete(conn.SocketId())
	return reader.receiveStream(sink)
}
