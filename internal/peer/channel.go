package peer

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/segrelay/segrelay/internal/credentials"
)

// maxChannelMessageBytes bounds one message, and maxEdgeMessageBytes one from an edge, which faces the public.
const maxChannelMessageBytes, maxEdgeMessageBytes = 64 << 20, 1 << 20

// ErrUnknownChannel is the error of OpenChannel at a node of a release that lacks the channel.
var ErrUnknownChannel = errors.New("the node does not have this channel")

// Channel is a full-duplex request beside a watch. Each message has its length, a varint, in front. One goroutine may
// send while another receives.
type Channel struct {
	reader   *bufio.Reader
	maxBytes uint64
	write    func([]byte) error
	close    context.CancelFunc
	counters *ControlCounters
}

// Send blocks while the other end does not read.
func (c *Channel) Send(message []byte) error {
	framed := append(binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen32+len(message)), uint64(len(message))), message...)
	c.counters.countSent(len(framed))
	return c.write(framed)
}

// Receive returns the next message.
func (c *Channel) Receive() ([]byte, error) {
	length, err := binary.ReadUvarint(c.reader)
	if err != nil {
		return nil, err
	} else if length > c.maxBytes {
		return nil, fmt.Errorf("a message of %d bytes exceeds the limit of %d", length, c.maxBytes)
	}
	message := make([]byte, length)
	_, err = io.ReadFull(c.reader, message)
	return message, err
}

// Close ends the channel, and with it a blocked Receive.
func (c *Channel) Close() { c.close() }

// OpenChannel opens the channel at path, until ctx ends or Close. counters may be nil.
func (c *Conn) OpenChannel(ctx context.Context, path string, counters *ControlCounters) (*Channel, error) {
	ctx, cancel := context.WithCancel(ctx)
	body, writer := io.Pipe()
	context.AfterFunc(ctx, func() { body.Close() })
	response, err := c.Do(ctx, http.MethodPost, path, body)
	if err == nil && response.StatusCode == http.StatusNotFound {
		err = ErrUnknownChannel
	} else if err == nil && response.StatusCode != http.StatusOK {
		err = NewStatusError(response)
	}
	if err != nil {
		cancel()
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	context.AfterFunc(ctx, func() { response.Body.Close() })
	return &Channel{
		reader: bufio.NewReader(counters.wrapReader(response.Body)), maxBytes: maxChannelMessageBytes, close: cancel, counters: counters,
		write: func(framed []byte) error {
			_, err := writer.Write(framed)
			return err
		},
	}, nil
}

// HandleChannel calls serve for each channel that another node opens at path. ctx ends with the channel. Only serve's own goroutine may Send.
func (s *Server) HandleChannel(path string, serve func(ctx context.Context, caller credentials.Identity, channel *Channel)) {
	s.Handle("POST "+path, NodeRoles, func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		controller := http.NewResponseController(w)
		if controller.Flush() != nil {
			return
		}
		caller, _ := credentials.IdentifyPeer(r.TLS)
		channel := &Channel{
			reader: bufio.NewReader(s.Control.wrapReader(r.Body)), maxBytes: maxChannelMessageBytes, close: cancel, counters: s.Control,
			write: func(framed []byte) error {
				if _, err := w.Write(framed); err != nil {
					return err
				}
				return controller.Flush()
			},
		}
		if caller.Role == credentials.RoleEdge {
			channel.maxBytes = maxEdgeMessageBytes
		}
		serve(ctx, caller, channel)
	})
}
