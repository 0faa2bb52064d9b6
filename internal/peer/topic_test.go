package peer

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"strconv"
	"testing"
)

func TestTopicChangesReproduceTheSendersTopics(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	sent, received := Topics{}, Topics{}
	for range 200 {
		next := Topics{}
		for range random.IntN(4) {
			next[strconv.Itoa(random.IntN(3))] = json.RawMessage(strconv.Itoa(random.IntN(2)))
		}
		var changes Topics
		if encoded, err := json.Marshal(next.diff(sent)); err != nil || json.Unmarshal(encoded, &changes) != nil {
			t.Fatalf("encode the changes from %s to %s: %v", sent, next, err)
		}
		if sent, received = next, received.apply(changes); !reflect.DeepEqual(received, sent) || sent.diff(sent) != nil {
			t.Fatalf("received %s, expected %s", received, sent)
		}
	}
}

func TestOnlySubscribersReceiveATopicAndOnlyWhenItChanges(t *testing.T) {
	server, subscriber, other := &Server{}, &watcher{}, &watcher{}
	server.recordReport(subscriber, Report{Topics: Topics{SubscriptionTopic: json.RawMessage(`["a"]`)}})
	server.recordReport(subscriber, Report{}) // A later report omits the unchanged subscriptions.
	server.PublishToSubscribers("b", json.RawMessage("1"))
	for _, step := range [][2]string{{"1", `{"topics":{"a":1}}` + "\n"}, {"1", ""}, {"2", `{"topics":{"a":2}}` + "\n"}} {
		server.PublishToSubscribers("a", json.RawMessage(step[0]))
		if actual := string(server.encodeSubscribedTopics(subscriber)); actual != step[1] || server.encodeSubscribedTopics(other) != nil {
			t.Errorf("value %s: expected the line %q for the subscriber alone, got %q", step[0], step[1], actual)
		}
	}
}
