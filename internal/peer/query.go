package peer

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/wakeup"
)

// A query travels down the connections that the children already have, so nobody dials. Each node answers for itself at once,
// and passes its children's answers on as they arrive. A hung node therefore delays no other answer.

const (
	queryPath = "/v1/queries"
	// queryTimeout is how long a relay waits for its children's answers.
	queryTimeout = 3 * time.Second
	// answerBatchDelay lets the answers of a node's children share one message.
	answerBatchDelay = 5 * time.Millisecond
	// maxQueryCount bounds the queries that a node remembers, and that wait for one child.
	maxQueryCount = 4096
)

// query asks either for heads or, if Heads is nil, for summaries.
type query struct {
	// ID is random, so an answer cannot be older than the query.
	ID    string      `json:"id"`
	Heads *headsQuery `json:"heads,omitempty"`
}

// answer is a part of a subtree's reply to a query.
type answer struct {
	ID        string       `json:"id"`
	Groups    []HeadsGroup `json:"groups,omitempty"`
	Summaries []Summary    `json:"summaries,omitempty"`
	// IsLast is true once every node that was asked has answered or is gone.
	IsLast bool `json:"last,omitempty"`
}

// responder is a watcher's channel for queries.
type responder struct {
	identity credentials.Identity
	// outbox holds the queries that wait to be sent, and due signals that there are any.
	outbox [][]byte
	due    chan struct{}
}

// runningQuery is a query for which this node waits.
type runningQuery struct {
	encoded []byte
	// isAsked selects the responders. It is called with queryTable.mu held.
	isAsked func(credentials.Identity) bool
	pending map[*responder]bool
	// arrived holds the answers that the caller has yet to take, and changed signals a change of it or of pending.
	arrived answer
	changed chan struct{}
}

// queryTable holds a node's responders and queries. mu guards all of their fields.
type queryTable struct {
	mu         sync.Mutex
	responders map[*responder]struct{}
	running    map[string]*runningQuery
	// seenAt holds the IDs of the queries that parents have sent within queryTimeout.
	seenAt map[string]time.Time
}

func newQueryTable() *queryTable {
	return &queryTable{responders: map[*responder]struct{}{}, running: map[string]*runningQuery{}, seenAt: map[string]time.Time{}}
}

func (q *runningQuery) askIfSelected(asked *responder) {
	if len(asked.outbox) < maxQueryCount && q.isAsked(asked.identity) {
		asked.outbox, q.pending[asked] = append(asked.outbox, q.encoded), true
		wakeup.Send(asked.due)
	}
}

// run sends request to the responders that isAsked selects, also to those that connect while it waits for others.
// It yields the answers in batches, of which the last has IsLast unless ctx ends first.
func (t *queryTable) run(ctx context.Context, request query, own answer, isAsked func(credentials.Identity) bool) iter.Seq[answer] {
	return func(yield func(answer) bool) {
		running := &runningQuery{isAsked: isAsked, pending: map[*responder]bool{}, arrived: own, changed: make(chan struct{}, 1)}
		running.encoded, _ = json.Marshal(request) // A query has only types that always encode.
		t.mu.Lock()
		t.running[request.ID] = running
		for asked := range t.responders {
			running.askIfSelected(asked)
		}
		t.mu.Unlock()
		defer func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			delete(t.running, request.ID)
		}()
		for {
			batch := t.takeAnswers(running)
			batch.ID, batch.Groups = request.ID, mergeHeadsGroups(batch.Groups)
			hasContent := len(batch.Groups)+len(batch.Summaries) > 0
			if (hasContent || batch.IsLast) && !yield(batch) || batch.IsLast {
				return
			}
			select {
			case <-ctx.Done():
				return
			case <-running.changed:
				time.Sleep(answerBatchDelay)
			case <-time.After(ProgressInterval):
			}
		}
	}
}

// takeAnswers also ends the wait for the responders that isAsked no longer selects.
func (t *queryTable) takeAnswers(running *runningQuery) (taken answer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(running.pending, func(asked *responder, _ bool) bool {
		_, isConnected := t.responders[asked]
		return !isConnected || !running.isAsked(asked.identity)
	})
	taken, running.arrived = running.arrived, answer{}
	taken.IsLast = len(running.pending) == 0
	return taken
}

func (t *queryTable) recordAnswer(sender *responder, received answer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	running := t.running[received.ID]
	if running == nil || !running.pending[sender] {
		return
	}
	groups := slices.DeleteFunc(received.Groups, func(group HeadsGroup) bool { return !group.isBelow(sender.identity) })
	running.arrived.Groups = append(running.arrived.Groups, groups...)
	running.arrived.Summaries = append(running.arrived.Summaries, received.Summaries...)
	if received.IsLast || sender.identity.Role == credentials.RoleEdge {
		delete(running.pending, sender)
	}
	wakeup.Send(running.changed)
}

// serveQueries sends the queries to one watcher, and receives its answers.
func (t *queryTable) serveQueries(ctx context.Context, caller credentials.Identity, channel *Channel) {
	self := &responder{identity: caller, due: make(chan struct{}, 1)}
	t.mu.Lock()
	t.responders[self] = struct{}{}
	for _, running := range t.running {
		running.askIfSelected(self)
	}
	t.mu.Unlock()
	defer func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.responders, self)
	}()
	go func() {
		defer channel.Close()
		receiveMessages(channel, func(received answer) { t.recordAnswer(self, received) })
	}()
	for {
		select {
		case <-ctx.Done():
			return
		case <-self.due:
		}
		t.mu.Lock()
		outbox := self.outbox
		self.outbox = nil
		t.mu.Unlock()
		for _, encoded := range outbox {
			if channel.Send(encoded) != nil {
				return
			}
		}
	}
}

// receiveMessages decodes each message of channel as JSON, until an error.
func receiveMessages[Message any](channel *Channel, handle func(Message)) {
	for {
		var message Message
		if encoded, err := channel.Receive(); err != nil || json.Unmarshal(encoded, &message) != nil {
			return
		}
		handle(message)
	}
}

// markSeen reports whether id is new. A node with two parents gets each query twice.
func (t *queryTable) markSeen(id string, now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.seenAt, func(_ string, seenAt time.Time) bool { return now.Sub(seenAt) > queryTimeout })
	if _, isSeen := t.seenAt[id]; isSeen || t.running[id] != nil || len(t.seenAt) >= maxQueryCount {
		return false
	}
	t.seenAt[id] = now
	return true
}

// AnswerQueries answers the queries of the node at the other end of conn, as the node self, until ctx or conn ends.
func (s *Server) AnswerQueries(ctx context.Context, conn *Conn, self credentials.Identity) {
	channel, err := conn.OpenChannel(ctx, queryPath, s.Control)
	if err != nil {
		return // The watch reports a broken connection, and an earlier release has no queries.
	}
	defer channel.Close()
	var sendMu sync.Mutex
	send := func(reply answer) bool {
		encoded, _ := json.Marshal(reply) // Its raw members were valid JSON when they arrived.
		sendMu.Lock()
		defer sendMu.Unlock()
		return channel.Send(encoded) == nil
	}
	receiveMessages(channel, func(request query) {
		own, isAsked := s.prepareAnswer(request, self)
		if isAsked == nil || !s.queries.markSeen(request.ID, time.Now()) {
			own.ID, own.IsLast = request.ID, true
			send(own)
			return
		}
		go func() {
			ctx, cancel := context.WithTimeout(ctx, queryTimeout)
			defer cancel()
			for batch := range s.queries.run(ctx, request, own, isAsked) {
				if !send(batch) || batch.IsLast {
					return
				}
			}
			send(answer{ID: request.ID, IsLast: true})
		}()
	})
}

// prepareAnswer returns this node's own part of the answer to request. isAsked selects the watchers to forward it to, or is nil.
func (s *Server) prepareAnswer(request query, self credentials.Identity) (own answer, isAsked func(credentials.Identity) bool) {
	if request.Heads == nil {
		return answer{Summaries: s.listStatusSummaries(false)}, s.selectSummaryRelays(false)
	}
	own.Groups = []HeadsGroup{s.readHeadsGroup(*request.Heads, self)}
	if isLowerTier(request.Heads.LowestTier, self.Role) {
		isAsked = request.Heads.isAsked
	}
	return own, isAsked
}

func newQuery(heads *headsQuery) query { return query{ID: rand.Text()[:16], Heads: heads} }
