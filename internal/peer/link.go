package peer

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/wakeup"
)

const minReconnectDelay = 25 * time.Millisecond

// LinkOptions configure a Link.
type LinkOptions struct {
	Address string
	TLS     *tls.Config
	// MaxReconnectDelay bounds the backoff between connection attempts. The default is 500 ms.
	MaxReconnectDelay time.Duration
	// BuildReport returns the next report. It may be nil.
	BuildReport func() Report
	// BuildSummaries returns its Summaries, once in each reportInterval, for a node that announces mode. It may be nil.
	BuildSummaries func(mode SummaryMode) []Summary
	// OnConnect runs in its own goroutine for each connection, whose end cancels ctx. It may be nil.
	OnConnect func(ctx context.Context, conn *Conn)
	// Control may be nil.
	Control *ControlCounters
	// OnChange is called after the link's state has changed. It must not block. It may be nil.
	OnChange func()
	// OnPublished receives each changed topic of the node. It must not block. It may be nil.
	OnPublished         func(topic string, value json.RawMessage)
	ComputeTopicDigests TopicDigester
}

// LinkState is a snapshot of a Link. Conn and Err are both nil during the first connection attempt.
type LinkState struct {
	// Conn is set from the first announcement on a connection until that connection breaks.
	Conn *Conn
	// Err is why the last connection or attempt failed. It is nil while Conn is set.
	Err error
	// IsReconnecting is true while Err is set and another attempt is running.
	IsReconnecting bool
	Announcement   Announcement
	// ByteCount is the number of bytes that have arrived on Conn, the last of them IdleTime ago.
	ByteCount uint64
	IdleTime  time.Duration
	// RoundTripTime is the shortest time in which the node has answered on Conn.
	RoundTripTime time.Duration
	// UsesUDP is true while the node's bytes arrive on erasure-coded UDP.
	UsesUDP bool
	// AnnouncementAge is the time since the node sent the newest message or heartbeat that has arrived on Conn.
	// It is 0 until a timestamp has arrived.
	AnnouncementAge time.Duration
}

func (s *LinkState) apply(message watchMessage) {
	if message.Announcement != nil {
		s.Announcement = *message.Announcement
	}
	if update := message.Update; update != nil {
		update.Streams = s.Announcement.Streams.apply(update.Streams)
		update.Streams.applyAdvances(message.Advances)
		s.Announcement = *update
	}
	if message.Steps != nil {
		s.Announcement = s.Announcement.applySteps(*message.Steps)
	}
}

// Link keeps a connection and a watch open to one node, and reconnects until Close.
type Link struct {
	options   LinkOptions
	state     atomic.Pointer[LinkState]
	sentAt    atomic.Pointer[time.Time] // the newest timestamp of the present connection, in local time
	reportDue chan struct{}
	cancel    context.CancelFunc
}

// OpenLink starts connecting.
func OpenLink(options LinkOptions) *Link {
	ctx, cancel := context.WithCancel(context.Background())
	link := &Link{options: options, reportDue: make(chan struct{}, 1), cancel: cancel}
	link.state.Store(&LinkState{})
	go link.run(ctx)
	return link
}

// State returns the link's present state.
func (l *Link) State() LinkState {
	state := *l.state.Load()
	if state.Conn != nil {
		state.ByteCount, state.RoundTripTime = state.Conn.byteCount.Load(), time.Duration(state.Conn.roundTripTime.Load())
		state.UsesUDP = state.Conn.socket.ReceivesUDP()
		state.IdleTime = time.Since(state.Conn.dialedAt) - time.Duration(state.Conn.readAt.Load())
		if sentAt := l.sentAt.Load(); sentAt != nil {
			state.AnnouncementAge = time.Since(*sentAt)
		}
	}
	return state
}

// SendReport sends the next report now instead of at the end of its interval.
func (l *Link) SendReport() { wakeup.Send(l.reportDue) }

// Close ends the watch and aborts the requests on its connection. It does not block.
func (l *Link) Close() { l.cancel() }

func (l *Link) run(ctx context.Context) {
	delay := minReconnectDelay
	for {
		startedAt := time.Now()
		err := l.watch(ctx)
		if l.state.Load().Conn != nil && time.Since(startedAt) > time.Second {
			delay = minReconnectDelay
		}
		l.publish(LinkState{Err: err})
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay/2 + rand.N(delay/2)):
		}
		l.state.Store(&LinkState{Err: err, IsReconnecting: true})
		delay = min(2*delay, cmp.Or(l.options.MaxReconnectDelay, 500*time.Millisecond))
	}
}

// watch runs one connection and returns the reason for its end.
func (l *Link) watch(ctx context.Context) error {
	// The missing heartbeats reveal a hung node, so the connection can wait for it.
	conn, err := dialWithTimeouts(ctx, l.options.Address, l.options.TLS, processTimeout, processTimeout)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reports, pipeWriter := io.Pipe()
	writer := &reportWriter{destination: l.options.Control.wrapWriter(pipeWriter)}
	context.AfterFunc(ctx, func() {
		reports.Close()
		conn.Close()
	})
	conn.ExpectMedia()
	go l.writeReports(ctx, writer)
	go conn.refreshRoundTripTime(ctx)
	if l.options.OnConnect != nil {
		go l.options.OnConnect(ctx, conn)
	}

	response, err := conn.Do(ctx, http.MethodPost, "/v1/watch?"+compactParameter+"&"+l.options.ComputeTopicDigests.computeDigests().Encode(), reports)
	if err != nil {
		return fmt.Errorf("open watch: %w", err)
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("open watch: %w", NewStatusError(response))
	}
	writer.mayCompress.Store(response.Header.Get("Accept-Encoding") == reportEncoding)
	state := LinkState{Conn: conn}
	var clock senderClock
	l.sentAt.Store(nil)
	err = readLines(l.options.Control.wrapReader(response.Body), func(message watchLine) {
		if message.SentAtMilliseconds != nil {
			l.sentAt.Store(new(clock.receiveTimestamp(ctx, time.Duration(*message.SentAtMilliseconds)*time.Millisecond, conn.Ping)))
		}
		if message.Announcement != nil {
			message.Topics = Topics{CompletenessTopic: json.RawMessage("true")}.apply(message.Topics)
		}
		// Topics come first, so that a node knows the revocations before it serves.
		message.Topics.notify(l.options.OnPublished)
		state.apply(message.watchMessage)
		if message.Announcement != nil || message.Update != nil || message.Steps != nil {
			l.publish(state)
		}
		if message.Announcement != nil {
			l.SendReport() // The summaries have waited for the node's SummaryMode.
		}
	})
	return fmt.Errorf("watch: %w", err)
}

func (l *Link) writeReports(ctx context.Context, writer io.Writer) {
	if l.options.BuildReport == nil {
		return
	}
	var sentTopics Topics
	var summariesSentAt time.Time
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-l.reportDue:
		}
		report, state := l.options.BuildReport(), l.state.Load()
		if l.options.BuildSummaries != nil && state.Conn != nil && time.Since(summariesSentAt) > reportInterval*7/8 {
			report.Summaries = l.options.BuildSummaries(state.Announcement.SummaryMode)
		}
		report.Topics, sentTopics = report.Topics.diff(sentTopics), report.Topics
		if len(report.Summaries) > 0 {
			summariesSentAt = time.Now()
		}
		if writeReport(writer, report) != nil {
			return
		}
		// A report without summaries must not postpone the next one with them.
		if remaining := reportInterval - time.Since(summariesSentAt); remaining > 0 {
			timer.Reset(remaining)
		} else {
			timer.Reset(reportInterval)
		}
	}
}

func (l *Link) publish(state LinkState) {
	l.state.Store(&state)
	if l.options.OnChange != nil {
		l.options.OnChange()
	}
}

// readLines decodes each non-empty line of reader as JSON. It always returns an error, io.EOF at a clean end.
func readLines[Message any](reader io.Reader, handle func(Message)) error {
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(nil, maxWatchLineBytes)
	for scanner.Scan() {
		if len(scanner.Bytes()) == 0 {
			continue
		}
		var message Message
		if err := json.Unmarshal(scanner.Bytes(), &message); err != nil {
			return cmp.Or(scanner.Err(), err)
		}
		handle(message)
	}
	return cmp.Or(scanner.Err(), io.EOF)
}
