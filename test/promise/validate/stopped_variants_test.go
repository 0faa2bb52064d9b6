package validate

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

func TestOnlyAVariantThatTheWriterLacksMayBeOmitted(t *testing.T) {
	x := &index{History: &history.History{}}
	for _, stream := range []string{"final", "other"} {
		for _, rendition := range []string{"360p", "1080p", "audio"} {
			x.Uploads = append(x.Uploads, history.Upload{Track: history.Track{Stream: stream, Rendition: rendition}})
		}
	}
	addSample := func(stream, publisher, role string, at time.Duration) {
		x.PublisherSamples = append(x.PublisherSamples, history.PublisherSample{
			Interval: history.Interval{Start: at, End: at}, Track: history.Track{Stream: stream}, Publisher: publisher, Role: role,
		})
	}
	addSample("final", "publisher-1", "active", time.Second)
	addSample("other", "publisher-1", "standby", time.Second)
	addSample("other", "publisher-2", "active", time.Second)
	addSample("final", "publisher-1", "active", 44*time.Second)
	addSample("final", "publisher-1", "standby", 45*time.Second)
	for _, interval := range []history.Interval{{Start: 10 * time.Second, End: 20 * time.Second}, {Start: 40 * time.Second, End: 60 * time.Second}} {
		x.Faults = append(x.Faults, history.Fault{Interval: interval, Kind: history.FaultEncoder, Target: "publisher-1", Detail: history.DetailWithoutVariants})
	}
	for name, test := range map[string]struct {
		stream, rendition string
		at                time.Duration
		expected          bool
	}{
		"stopped variant":          {"final", "1080p", 15 * time.Second, true},
		"just resumed":             {"final", "1080p", 26 * time.Second, true},
		"just after a takeover":    {"final", "1080p", 50 * time.Second, true},
		"before the second gap":    {"final", "1080p", 11 * time.Second, false},
		"long after the fault":     {"final", "1080p", 27 * time.Second, false},
		"long after a takeover":    {"final", "1080p", 52 * time.Second, false},
		"lowest variant":           {"final", "360p", 15 * time.Second, false},
		"audio":                    {"final", "audio", 15 * time.Second, false},
		"stream of another writer": {"other", "1080p", 15 * time.Second, false},
	} {
		incident := history.Incident{At: test.at, Message: "multivariant playlist of " + test.stream + " lacks rendition " + test.rendition + ": body"}
		if actual := isOmissionOfStoppedVariant(x, incident); actual != test.expected {
			t.Errorf("%s: expected %v, got %v", name, test.expected, actual)
		}
	}
}
