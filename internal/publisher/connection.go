package publisher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
)

const problemUpdateInterval = 250 * time.Millisecond

// connection is one RTMP, SRT or fMP4 connection. It implements packager.Sink, and one goroutine uses it.
type connection struct {
	publisher *Publisher
	// description names the protocol and the peer.
	description string
	// streamName and label, the optional rendition name, are empty until open has validated them.
	streamName, label string
	access            *authorization
	input             *Input
	source            *packager.Source
	// endPresence is nil until source has supplied media.
	endPresence       func()
	problemsUpdatedAt time.Time
}

func (p *Publisher) newConnection(protocol, peerAddress string) *connection {
	return &connection{publisher: p, description: protocol + " from " + peerAddress}
}

// open attaches c to path, which is STREAM or STREAM/RENDITION. After success, the caller calls receive.
func (c *connection) open(path string, authorize func(streamName string) error) (err error) {
	name, label, hasLabel := strings.Cut(path, "/")
	if segment.ValidateName(name) != nil || hasLabel && (segment.ValidateName(label) != nil || c.publisher.isIngestToken(label)) {
		// The message omits path, which may hold a misplaced token.
		return &refusal{http.StatusBadRequest, reasonInvalidName, errors.New("expected STREAM or STREAM/RENDITION, with names of letters, digits, '_', '.' and '-'")}
	}
	if c.access, err = c.publisher.authorizations.addClient(func() error { return authorize(name) }); err != nil {
		c.streamName = c.publisher.redactStreamName(name)
		return err
	}
	c.streamName, c.label = name, label
	if c.input, err = c.publisher.OpenInput(name); err != nil {
		c.access.release()
	}
	return err
}

// receive packages the frames that readFrames writes, and detaches c. readFrames returns nil if the encoder ended its stream.
func (c *connection) receive(readFrames func(packager.Sink) error) (err error) {
	defer c.access.release()
	defer c.input.Close()
	owner := c.input.stream
	owner.logger.Info("encoder connected", "connection", c.description)
	defer owner.logger.Info("encoder disconnected", "connection", c.description)
	owner.update(func(time.Time) { c.source = owner.packager.AddSource(c.label, c.description) })
	hasEnded := false
	defer owner.update(func(now time.Time) {
		c.publisher.problems.setTrackProblems(c, nil)
		c.publisher.problems.setOutdatedPartDuration(c, false)
		if err = cmp.Or(err, c.source.Close(hasEnded, now)); c.endPresence != nil {
			owner.presenceEnds = append(owner.presenceEnds, c.endPresence)
		}
	})
	err = readFrames(c)
	err = cmp.Or(context.Cause(c.access.ctx), err)
	hasEnded = err == nil
	owner.waitUntilClosable()
	return err
}

// WriteFrame implements packager.Sink.
func (c *connection) WriteFrame(frame packager.Frame) error {
	if err := context.Cause(c.access.ctx); err != nil {
		return err
	}
	c.publisher.metrics.uploadedBytes.Add(float64(len(frame.Data)))
	return c.input.Update(func(_ *sequencer.Sequencer, now time.Time) error {
		if c.endPresence == nil && c.source.HasPublished() {
			c.endPresence = c.publisher.replicator.BeginPresence(c.streamName)
		}
		settings := c.input.stream.packager
		settings.PartDuration, settings.MaxSegmentSize = c.publisher.cluster.Load().GetStream(c.streamName).GetPartDuration(), int(c.publisher.getSizeLimit(""))
		defer c.updateTrackProblems(now)
		return c.source.WriteFrame(frame, now)
	})
}

// updateIfAuthorized discards the input that a revoked connection has already received.
func (c *connection) updateIfAuthorized(apply func(now time.Time)) {
	if c.access.ctx.Err() == nil {
		c.input.stream.update(apply)
	}
}

// SetTracks implements packager.Sink.
func (c *connection) SetTracks(tracks []packager.Track) {
	c.updateIfAuthorized(func(now time.Time) { c.source.SetTracks(tracks, now) })
}

// WriteCue implements packager.Sink.
func (c *connection) WriteCue(cue packager.Cue) {
	c.updateIfAuthorized(func(now time.Time) { c.source.WriteCue(cue, now) })
}

// SkipTrack implements packager.Sink.
func (c *connection) SkipTrack(name, reason string) error {
	return c.input.Update(func(_ *sequencer.Sequencer, now time.Time) error {
		defer c.updateTrackProblems(now)
		return c.source.SkipTrack(name, reason, now)
	})
}

// updateTrackProblems passes the standing problems of c to the status. The caller holds the stream's lock.
func (c *connection) updateTrackProblems(now time.Time) {
	if now.Sub(c.problemsUpdatedAt) >= problemUpdateInterval {
		c.problemsUpdatedAt = now
		c.publisher.problems.setTrackProblems(c, c.source.ListTrackProblems(now))
		c.publisher.problems.setOutdatedPartDuration(c, c.source.HasOutdatedPartDuration())
	}
}

// ReportProblem implements packager.Sink.
func (c *connection) ReportProblem(format string, arguments ...any) {
	c.input.stream.update(func(now time.Time) { c.source.ReportProblem(now, format, arguments...) })
}

// reportFailure records the error with which c ended, unless it is nil or the publisher closed c to shut down.
func (c *connection) reportFailure(err error) {
	if err == nil || c.publisher.connections.Err() != nil {
		return
	}
	refused := *asRefusal(err)
	if _, isNetworkError := errors.AsType[net.Error](err); isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		refused.reason, err = reasonTruncated, fmt.Errorf("the connection was interrupted: %w", err)
	}
	refused.error = fmt.Errorf("%s: %w", c.description, err)
	c.publisher.metrics.rejectedUploads.WithLabelValues(string(refused.reason)).Inc()
	c.publisher.problems.reportRejection(c.streamName, "", &refused)
}
