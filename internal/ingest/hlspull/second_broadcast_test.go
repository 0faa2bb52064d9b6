package hlspull

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
	"github.com/segrelay/segrelay/internal/testutil"
)

// The first encoder lists 100 to 105, and stops at 5 s. The second lists its first segment at 10 s. The grace period is 8 s.
func TestPullPublishesASecondBroadcastWithHigherNumbers(t *testing.T) {
	for name, test := range map[string]struct {
		firstListedMSN, firstNewMSN  int
		hasEndList, isEndedByCommand bool
	}{
		"numbers from the clock":                    {111, 111, true, false},
		"numbers from the clock, after the command": {111, 111, true, true},
		"numbers from the clock, after a crash":     {111, 111, false, true},
		"continued numbers, after the command":      {106, 106, true, true},
		"an appended playlist":                      {100, 106, true, false},
		"an appended playlist, after the command":   {100, 106, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			output := recordPull(t, "/a.m3u8", nil, 20500*time.Millisecond, func(request *http.Request, elapsed time.Duration) string {
				if request.URL.Path != "/a.m3u8" {
					return "media " + request.URL.Path
				}
				firstMSN, lastMSN, seconds := 100, 100+min(int(elapsed/time.Second), 5), int(elapsed/time.Second)
				if seconds >= 10 {
					firstMSN, lastMSN = test.firstListedMSN, test.firstNewMSN+seconds-10
				}
				text := fmt.Sprintf("%s#EXT-X-MEDIA-SEQUENCE:%d\n", mediaHeader, firstMSN)
				for msn := firstMSN; msn <= lastMSN; msn++ {
					text += fmt.Sprintf("#EXTINF:1,\n%d.ts\n", msn)
				}
				if test.hasEndList && 5 <= seconds && seconds < 10 {
					text += "#EXT-X-ENDLIST\n"
				}
				return text
			})
			now, isEndDue := output.startedAt, test.isEndedByCommand
			timeline := sequencer.New("final", sequencer.Snapshot{}, now)
			timeline.EndGracePeriod = 8 * time.Second
			adapter, numbers := hlspush.New(timeline), []uint64{}
			for _, call := range output.calls {
				for ; !now.After(call.at); now = now.Add(25 * time.Millisecond) {
					if isEndDue && now.Sub(output.startedAt) > 6*time.Second {
						timeline.RequestEnd(now)
						isEndDue = false
					}
					adapter.Tick(now)
					if timeline.Tick(now); !timeline.NeedsEpoch(now) {
						continue
					}
					for _, draft := range timeline.Seal(sequencer.Grant{Epoch: segment.Epoch{Counter: 1, Publisher: "p"}, MinimumMSN: 1000}, now) {
						if draft.Record.Kind == segment.KindMedia {
							numbers = append(numbers, draft.Record.Source.Number)
						} else if now.Sub(output.startedAt) > 10*time.Second {
							t.Errorf("expected only media during the second broadcast, got a record of kind %s", draft.Record.Kind)
						}
					}
				}
				testutil.Must(t, adapter.AppendSegments(call.path, call.runID, call.described, call.segments, now))
			}
			expected := []uint64{100, 101, 102, 103, 104, 105}
			for index := range 10 {
				expected = append(expected, uint64(test.firstNewMSN+index))
			}
			if fmt.Sprint(numbers) != fmt.Sprint(expected) || len(output.problems) > 0 {
				t.Errorf("expected the segments %v and no problem, got %v and %q", expected, numbers, output.problems)
			}
		})
	}
}
