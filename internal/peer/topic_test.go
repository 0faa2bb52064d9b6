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
