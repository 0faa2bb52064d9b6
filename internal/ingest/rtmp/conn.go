// Package rtmp receives a stream from an RTMP or Enhanced RTMP encoder.
//
// gortmplib does the handshake and writes the responses. Its readers are not used, because they bound neither the
// nesting of AMF0 nor the memory of an unauthorized client, and hold back the first 2 s of media.
package rtmp

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"

	"github.com/segrelay/segrelay/internal/ingest/packager"
)

const (
	// Application is the first element of the path of every RTMP URL.
	Application = "live"

	// requestTimeout bounds the time until the publish command, and idleTimeout the time for each later message.
	requestTimeout = 10 * time.Second
	idleTimeout    = 30 * time.Second
	refusalTimeout = time.Second

	windowSize         = 2_500_000
	commandChunkStream = 3
	statusChunkStream  = 5
	// publishedStreamID is message stream 1 in the byte order that gortmplib expects.
	publishedStreamID = 1 << 24
)

// Conn is a connection whose client has asked to publish.
type Conn struct {
	// Path is the URL's path after the application, and Token its query parameter "token". Neither is validated.
	Path, Token string

	transport net.Conn
	counter   *bytecounter.ReadWriter
	reader    *chunkReader
	writer    *message.Writer
	// The client expects an acknowledgement ackWindow bytes after acknowledgedBytes.
	ackWindow, acknowledgedBytes uint64
}

// Accept reads from transport up to the publish command. The caller then calls Receive or Refuse, and closes transport.
func Accept(transport net.Conn) (*Conn, error) {
	_ = transport.SetDeadline(time.Now().Add(requestTimeout)) // A closed connection also fails the next read.
	counter := bytecounter.NewReadWriter(transport)
	if key, _, err := handshake.DoServer(counter, false); err != nil {
		return nil, fmt.Errorf("handshake: %w", err)
	} else if key != nil {
		return nil, errors.New("RTMPE is unsupported, expected RTMP or RTMPS")
	}
	c := &Conn{transport: transport, counter: counter, reader: newChunkReader(counter), writer: message.NewWriter(counter, counter.Writer, false), ackWindow: windowSize}
	var application string
	for {
		_, command, err := c.readMessage()
		switch getValue[string](command, 0) {
		case "connect":
			application, _ = getValue[map[string]any](command, 2)["app"].(string)
			err = errors.Join(
				c.writer.Write(&message.SetWindowAckSize{Value: windowSize}),
				c.writer.Write(&message.SetPeerBandwidth{Value: windowSize, Type: 2}),
				c.writer.Write(&message.SetChunkSize{Value: maxControlSize}), // ffmpeg adopts it for its own chunks.
				c.writeResult(command, amf0.Object{{Key: "fmsVer", Value: "FMS/3,0,1,123"}, {Key: "capabilities", Value: 31.0}},
					buildStatus("status", "NetConnection.Connect.Success", "connected")))
		case "createStream":
			err = c.writeResult(command, nil, 1.0)
		case "play":
			err = errors.New("the client asked to play, but this address only accepts encoders")
			c.Refuse(err)
		case "publish":
			if c.Path, c.Token, err = parseAddress(application, getValue[string](command, 3)); err == nil {
				return c, nil
			}
			c.Refuse(err)
		}
		if err != nil {
			return nil, err
		}
	}
}

// parseAddress joins application and streamKey, because encoders divide a URL between them in different ways.
// Its error omits both, which may hold a token.
func parseAddress(application, streamKey string) (path, token string, err error) {
	application, applicationQuery, _ := strings.Cut(application, "?")
	streamKey, keyQuery, _ := strings.Cut(streamKey, "?")
	query, _ := url.ParseQuery(keyQuery + "&" + applicationQuery) // A malformed token counts as absent.
	path, isFound := strings.CutPrefix(strings.Trim(strings.Trim(application, "/")+"/"+streamKey, "/"), Application+"/")
	if !isFound {
		return "", "", fmt.Errorf("expected the URL path /%s/STREAM", Application)
	}
	return path, query.Get("token"), nil
}

// readMessage returns the next message and, if it is a command, its values.
func (c *Conn) readMessage() (received rawMessage, command []any, err error) {
	if received, err = c.reader.readMessage(); err != nil {
		return received, nil, err
	}
	if count := c.counter.Reader.Count(); count-c.acknowledgedBytes >= c.ackWindow {
		c.acknowledgedBytes = count
		_ = c.writer.Write(&message.Acknowledge{Value: uint32(count)}) // The media that a closed connection has delivered is still read.
	}
	switch received.messageType {
	case typeWindowAckSize:
		c.ackWindow = uint64(binary.BigEndian.Uint32(received.body))
	case typeCommandAMF0, typeCommandAMF3: // The latter is AMF0 after a zero byte.
		command, err = decodeValues(bytes.TrimPrefix(received.body, []byte{0}))
	}
	return received, command, err
}

// Receive accepts the publish command and passes the media to sink. It returns nil if the encoder ends its stream.
func (c *Conn) Receive(sink packager.Sink) error {
	c.reader.maxPendingBytes = maxMediaBytes
	tags := newDemuxer(sink)
	err := c.writeStatus("status", "NetStream.Publish.Start", "publishing")
	for err == nil {
		_ = c.transport.SetDeadline(time.Now().Add(idleTimeout)) // A closed connection also fails the next read.
		received, command, readError := c.readMessage()
		if name := getValue[string](command, 0); readError != nil || name == "FCUnpublish" || name == "deleteStream" || name == "closeStream" {
			return readError
		}
		messages, isComplete := []rawMessage{received}, true
		if received.messageType == typeAggregate {
			if messages, isComplete = splitAggregate(received); !isComplete {
				sink.ReportProblem("the last message of an aggregate message is truncated, and is not published")
			}
		}
		for index := 0; index < len(messages) && err == nil; index++ {
			switch next := messages[index]; next.messageType {
			case typeAudio, typeVideo:
				err = tags.readMedia(next)
			case typeDataAMF0, typeDataAMF3:
				err = tags.readData(bytes.TrimPrefix(next.body, []byte{0}))
			}
		}
	}
	return err
}

// Refuse sends reason to the encoder, which may show it to its operator.
func (c *Conn) Refuse(reason error) {
	_ = c.transport.SetDeadline(time.Now().Add(refusalTimeout))
	_ = c.writeStatus("error", "NetStream.Publish.Denied", reason.Error()) // The caller closes the connection in any case.
	c.Drain()
}

// Drain waits briefly for the client to close. Closing first would reset the connection, and the client would report that.
func (c *Conn) Drain() {
	_ = c.transport.SetDeadline(time.Now().Add(refusalTimeout))
	_, _ = io.Copy(io.Discard, c.transport)
}

func (c *Conn) writeResult(command []any, arguments ...any) error {
	return c.writer.Write(&message.CommandAMF0{ChunkStreamID: commandChunkStream, Name: "_result", CommandID: int(getValue[float64](command, 1)), Arguments: arguments})
}

func (c *Conn) writeStatus(level, code, description string) error {
	return c.writer.Write(&message.CommandAMF0{
		ChunkStreamID: statusChunkStream, MessageStreamID: publishedStreamID, Name: "onStatus", Arguments: []any{nil, buildStatus(level, code, description)},
	})
}

func buildStatus(level, code, description string) amf0.Object {
	return amf0.Object{{Key: "level", Value: level}, {Key: "code", Value: code}, {Key: "description", Value: description}}
}
