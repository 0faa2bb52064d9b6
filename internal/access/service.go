package access

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segrelay/segrelay/internal/atomicfile"
	"github.com/segrelay/segrelay/internal/diskstore"
	"github.com/segrelay/segrelay/internal/wakeup"
)

// topicPrefix precedes a stream's name in the watch topic that carries its entry.
const topicPrefix = "access/"

// Options configure a Service.
type Options struct {
	// StatePath is the file in which an origin keeps the rules. It is empty on other nodes, which get them from their parents
	// before any media.
	StatePath string
	// Publish sets a watch topic, or removes it if value is nil. It must not block.
	Publish func(topic string, value json.RawMessage)
	Logger  *slog.Logger
}

// Status describes what a node enforces.
type Status struct {
	// StreamsDigest identifies the set of restricted streams.
	StreamsDigest string
	// Problem names a stream whose rules the node cannot enforce as the origins define them, or is empty.
	Problem string
	// IsBlocking is true if the node can admit no viewer of that stream.
	IsBlocking bool
}

// savedState is the content of Options.StatePath.
type savedState struct {
	Entries register `json:"entries"`
	// FileDigests are those of the rules in the origin's file, so that it notices an edit while it was stopped.
	FileDigests map[string]string `json:"file_digests"`
}

// Service keeps one node's policies current.
type Service struct {
	options  Options
	policies atomic.Pointer[map[string]*Policy]
	saveDue  chan struct{}

	mu      sync.Mutex
	file    File
	entries register
	// startChanges holds the edits that an origin found at its start, until ConfirmStart.
	startChanges map[string]change
}

// NewService publishes the saved rules and those of file, so it precedes the peer port and the viewer port.
func NewService(options Options, file File) *Service {
	s := &Service{options: options, file: file, entries: register{}, saveDue: make(chan struct{}, 1)}
	s.resolveAll()
	if s.isOrigin() {
		saved := s.load()
		for stream, stored := range saved.Entries {
			s.merge(stream, stored)
		}
		s.startChanges = listChanges(saved.FileDigests, file)
		for stream, found := range s.startChanges {
			found.isUnordered = saved.Entries == nil
			s.startChanges[stream] = found
		}
		s.applyChanges(s.startChanges, 0) // The low version yields to any change that the origin has missed.
	}
	return s
}

func (s *Service) isOrigin() bool { return s.options.StatePath != "" }

// ConfirmStart applies the edits that an origin found at its start to the other origin's entries. Call it once those have arrived,
// or at once if there is no other origin.
func (s *Service) ConfirmStart(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.applyChanges(s.startChanges, now.UnixMilli())
	s.startChanges = nil
}

// Reload replaces the node's own rules. An origin passes its edits on to every node.
func (s *Service) Reload(file File, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	changes := listChanges(s.file.computeDigests(), file)
	if s.file = file; s.isOrigin() {
		maps.DeleteFunc(s.startChanges, func(stream string, _ change) bool { _, isEdited := changes[stream]; return isEdited })
		s.applyChanges(changes, now.UnixMilli())
	}
	s.resolveAll()
}

// ReceiveTopic applies a topic of a parent, or of the other origin. The policy has changed when it returns.
func (s *Service) ReceiveTopic(topic string, value json.RawMessage) {
	stream, isEntry := strings.CutPrefix(topic, topicPrefix)
	if !isEntry {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	var received entry
	if err := json.Unmarshal(value, &received); err != nil {
		s.options.Logger.Error("cannot read a stream's access rules", "stream", stream, "error", err)
		received = entry{Version: s.entries[stream].Version + 1, Rules: encodedRules(`"unreadable"`)}
	}
	s.merge(stream, received)
}

// GetPolicy returns the policy of stream, or nil if anyone may play it. It does not block or allocate.
func (s *Service) GetPolicy(stream string) *Policy { return (*s.policies.Load())[stream] }

// GetStatus returns the present state. It reports a blocking problem before any other.
func (s *Service) GetStatus() Status {
	policies := *s.policies.Load()
	streams := slices.Sorted(maps.Keys(policies))
	status := Status{StreamsDigest: computeNamesDigest(streams)}
	for _, stream := range streams {
		problem, isBlocking := policies[stream].findProblem()
		if problem != "" && (status.Problem == "" || isBlocking && !status.IsBlocking) {
			status.Problem, status.IsBlocking = fmt.Sprintf("stream %s: this node %s", stream, problem), isBlocking
		}
	}
	return status
}

// applyChanges, merge and resolveAll require s.mu.
func (s *Service) applyChanges(changes map[string]change, minVersion int64) {
	for stream, edit := range changes {
		s.merge(stream, s.entries[stream].apply(edit, minVersion))
		wakeup.Send(s.saveDue)
	}
}

func (s *Service) merge(stream string, received entry) {
	previousDigest := computeDigest(s.entries[stream].Rules)
	changedStreams := s.entries.merge(stream, received)
	if changedStreams == nil {
		return
	}
	policies := maps.Clone(*s.policies.Load())
	s.resolve(policies, stream)
	s.policies.Store(&policies)
	for _, name := range changedStreams {
		var value json.RawMessage
		if present, exists := s.entries[name]; exists {
			value, _ = json.Marshal(present) // Its rules are valid JSON.
		}
		s.options.Publish(topicPrefix+name, value)
	}
	if digest := computeDigest(received.Rules); digest != previousDigest {
		s.options.Logger.Info("the origins' access rules changed", "stream", stream, "is_restricted", digest != "", "version", received.Version)
	}
	wakeup.Send(s.saveDue)
}

func (s *Service) resolveAll() {
	policies := map[string]*Policy{}
	for _, stream := range slices.AppendSeq(slices.Collect(maps.Keys(s.file)), maps.Keys(s.entries)) {
		s.resolve(policies, stream)
	}
	s.policies.Store(&policies)
}

func (s *Service) resolve(policies map[string]*Policy, stream string) {
	if policies[stream] = resolvePolicy(s.file[stream], s.entries[stream]); policies[stream] == nil {
		delete(policies, stream)
	}
}

// load treats a damaged file like an empty disk: the other origin and the cluster file have the rules too.
func (s *Service) load() (saved savedState) {
	content, err := os.ReadFile(s.options.StatePath)
	if err == nil {
		err = diskstore.DecodeChecksummed(content, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.options.Logger.Warn("ignoring an unreadable state file", "file", s.options.StatePath, "error", err)
		return savedState{}
	}
	return saved
}

// Run saves an origin's rules after each change, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	const retryInterval = 5 * time.Second
	var retryDue <-chan time.Time
	for s.isOrigin() && (ctx.Err() == nil || len(s.saveDue) > 0) {
		select {
		case <-ctx.Done():
			continue
		case <-s.saveDue:
		case <-retryDue:
		}
		retryDue = nil
		if err := s.save(); err != nil {
			s.options.Logger.Error("cannot save a state file", "file", s.options.StatePath, "error", err)
			retryDue = time.After(retryInterval)
		}
	}
}

func (s *Service) save() error {
	s.mu.Lock()
	content, err := diskstore.EncodeChecksummed(savedState{Entries: s.entries, FileDigests: s.file.computeDigests()})
	s.mu.Unlock()
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(filepath.Dir(s.options.StatePath), 0o700), atomicfile.WriteFile(s.options.StatePath, content, 0o600))
}
