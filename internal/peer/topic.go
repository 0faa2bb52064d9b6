package peer

import (
	"bytes"
	"encoding/json"
	"maps"
	"net/url"
	"slices"
	"strings"
)

// Topics are named JSON values that a watch carries for other packages, in either direction. The newest
// value of a topic replaces the previous one. A value is sent when it has changed and on every new
// connection, and travels one hop. A Topics is immutable once it has been handed over.
type Topics map[string]json.RawMessage

// CompletenessTopic is false while a node's other topics may lack state that it is still collecting. A link passes it
// on after the other topics of its message, and as true if the first message lacks it.
const CompletenessTopic = "complete"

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

// TopicDigester returns a digest of the node's state for each group of topics, which is the first element of their names. A new
// watch omits the groups in which both ends are equal, because a probe would otherwise transfer them again. It may be nil.
type TopicDigester func() url.Values

func (d TopicDigester) computeDigests() url.Values {
	if d == nil {
		return nil
	}
	return d()
}

func (t Topics) omitEqualGroups(ownDigests, otherDigests url.Values) Topics {
	remaining := maps.Clone(t)
	maps.DeleteFunc(remaining, func(name string, _ json.RawMessage) bool {
		group, _, _ := strings.Cut(name, "/")
		return ownDigests.Has(group) && ownDigests.Get(group) == otherDigests.Get(group)
	})
	return remaining
}

// notify passes each topic that has a value to receive, which may be nil: by name, and CompletenessTopic last.
func (t Topics) notify(receive func(topic string, value json.RawMessage)) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(t)), func(name string) bool { return name == CompletenessTopic })
	for _, name := range append(names, CompletenessTopic) {
		if value := t[name]; receive != nil && value != nil && !bytes.Equal(value, removedTopic) {
			receive(name, value)
		}
	}
}

// Publish sets the value of a topic for all watchers and sends it at once. value
// must be valid JSON, or nil to remove the topic.
func (s *Server) Publish(topic string, value json.RawMessage) { s.PublishAll(Topics{topic: value}) }

// PublishAll is Publish for several topics, which watchers receive in one message.
func (s *Server) PublishAll(changes Topics) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.topics = s.topics.apply(changes)
	s.Refresh()
}
