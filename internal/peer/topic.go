package peer

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"
)

// Topics are named JSON values that a watch carries for other packages, in either direction. The newest
// value of a topic replaces the previous one. A value is sent when it has changed and on every new
// connection, and travels one hop. A Topics is immutable once it has been handed over.
type Topics map[string]json.RawMessage

// removedTopic is the value on the wire of a topic that no longer exists.
var removedTopic = json.RawMessage("null")

// diff returns the changes that turn previous into t, or nil.
func (t Topics) diff(previous Topics) (changes Topics) {
	set := func(name string, value json.RawMessage) {
		if changes == nil {
			changes = Topics{}
		}
		changes[name] = value
	}
	for name, value := range t {
		if !bytes.Equal(value, previous[name]) {
			set(name, value)
		}
	}
	for name := range previous {
		if _, exists := t[name]; !exists {
			set(name, removedTopic)
		}
	}
	return changes
}

// apply returns t with changes applied. A nil or null value removes its topic.
func (t Topics) apply(changes Topics) Topics {
	if len(changes) == 0 {
		return t
	}
	merged := Topics{}
	maps.Copy(merged, t)
	maps.Copy(merged, changes)
	maps.DeleteFunc(merged, func(_ string, value json.RawMessage) bool { return value == nil || bytes.Equal(value, removedTopic) })
	return merged
}

// notify passes each topic that has a value to receive, which may be nil.
func (t Topics) notify(receive func(topic string, value json.RawMessage)) {
	for name, value := range t {
		if receive != nil && !bytes.Equal(value, removedTopic) {
			receive(name, value)
		}
	}
}

// Reported is one watcher's value of a topic.
type Reported struct {
	// Name is the watcher's name, from its certificate.
	Name string
	// IsParent is true if the watcher uses this node as its parent. It reports to its fallback too.
	IsParent bool
	// Age is the time since the watcher's last report.
	Age   time.Duration
	Value json.RawMessage
}

// Publish sets the value of a topic for all watchers and sends it at once. value
// must be valid JSON, or nil to remove the topic.
func (s *Server) Publish(topic string, value json.RawMessage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.topics = s.topics.apply(Topics{topic: value})
	s.Refresh()
}

// GetReported returns the values of topic from the watchers that reported in the last siblingTimeout, sorted by name.
func (s *Server) GetReported(topic string) (values []Reported) {
	s.forEachWatcher(func(w *watcher) {
		if value, age := w.report.Topics[topic], time.Since(w.reportedAt); value != nil && age < siblingTimeout {
			values = append(values, Reported{Name: w.identity.Name, IsParent: w.report.IsParent, Age: age, Value: value})
		}
	})
	slices.SortFunc(values, func(a, b Reported) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Age, b.Age)) })
	return slices.CompactFunc(values, func(a, b Reported) bool { return a.Name == b.Name })
}
