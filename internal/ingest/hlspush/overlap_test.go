package hlspush

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// putRound uploads the next segment of each rendition without waiting.
func (e *encoder) putRound() {
	for _, rendition := range e.renditions {
		e.putBoth(rendition, e.next)
	}
	e.next++
}

func TestOverlappingEncodersKeepTheirOwnSectionsAndKeys(t *testing.T) {
	for _, leadCount := range []int{2, 4, 12} {
		for _, overlapCount := range []int{1, 3, 20} {
			for _, phase := range []time.Duration{50 * time.Millisecond, 400 * time.Millisecond, 900 * time.Millisecond} {
				t.Run(fmt.Sprintf("lead=%d,overlap=%d,phase=%s", leadCount, overlapCount, phase), func(t *testing.T) {
					f := newFixture(t)
					main := f.startProtectedEncoder("x", 0)
					main.run(leadCount)
					f.advance(phase - 100*time.Millisecond)
					second := f.startProtectedEncoder("y", 0)
					for range overlapCount {
						f.advance(time.Second - phase)
						main.putRound()
						f.advance(phase)
						if second.putRound(); second.next == 1 {
							f.put("master.m3u8", strings.ReplaceAll(second.formatMultivariant(), "1000", "2000"))
						}
					}
					second.putEndList()
					f.advance(time.Second - phase)
					main.putRound()
					main.run(5)
					f.restartPublisher()
					main.run(3)
					f.expectMatchingResources()
					f.expect("")
					expected := strings.ReplaceAll(formatBodies("x", leadCount+overlapCount+1, main.next-3)+" | "+formatBodies("x", main.next-3, main.next), "%", "a")
					if actual := f.describe("a"); !strings.HasSuffix(actual, expected) {
						t.Errorf("expected the suffix %s, got %s", expected, actual)
					}
					if last := f.published["a"][len(f.published["a"])-1]; last.Multivariant.Entries[0].Attributes != "BANDWIDTH=1000" {
						t.Errorf("segment %s has the other encoder's multivariant playlist", last.Body)
					}
				})
			}
		}
	}
}
