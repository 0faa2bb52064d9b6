package budget

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestAcceptedWindowsFitAndASteadyRenditionIsNeverRefused(t *testing.T) {
	const maxBytes, windowSegments = 1000, 4
	rapid.Check(t, func(t *rapid.T) {
		ledger, windows := NewLedger(maxBytes, windowSegments), map[[2]string][]int64{}
		names := rapid.SampledFrom([]string{"a", "b", "c"})
		for range 200 {
			key := [2]string{names.Draw(t, "stream"), names.Draw(t, "rendition")}
			if rapid.IntRange(0, 20).Draw(t, "action") == 20 {
				ledger.ReleaseRendition(key[0], key[1])
				delete(windows, key)
			}
			next := Segment{key[0], key[1], rapid.Int64Range(1, 150).Draw(t, "size"), rapid.Int64Range(0, 300).Draw(t, "declaredSize")}
			if err := ledger.Check(next); err != nil {
				if !errors.Is(err, ErrExceeded) || slices.ContainsFunc(windows[key], func(size int64) bool { return size >= next.Size }) {
					t.Fatalf("refused %v after sizes %v: %v", next, windows[key], err)
				}
				continue
			}
			if err := ledger.CheckAnyRendition(next.Stream, next.Size); err != nil {
				t.Fatalf("CheckAnyRendition refused what Check accepts: %v", err)
			}
			ledger.Record(next)
			windows[key] = append(windows[key][max(0, len(windows[key])+1-windowSegments):], next.Size)
			var peakBytes int64
			for _, sizes := range windows {
				peakBytes += slices.Max(sizes) * windowSegments
			}
			if peakBytes > maxBytes {
				t.Fatalf("the windows need %d bytes at their peaks", peakBytes)
			}
		}
	})
}

func requireLargestSize(t *testing.T, ledger *Ledger, stream string, expected int64) {
	t.Helper()
	if ledger.Check(Segment{Stream: stream, Size: expected}) != nil || ledger.Check(Segment{Stream: stream, Size: expected + 1}) == nil {
		t.Errorf("expected room for segments of exactly %d bytes in stream %s, with reservations %v", expected, stream, ledger.ListReservations())
	}
}

func TestStillPictureKeepsItsDeclaredRate(t *testing.T) {
	ledger := NewLedger(1000, 10)
	ledger.Record(Segment{Stream: "final", Size: 1, DeclaredSize: 70})
	ledger.Record(Segment{Stream: "overstated", Size: 10, DeclaredSize: 5000})
	requireLargestSize(t, ledger, "other", 20)
	ledger.Record(Segment{Stream: "other", Size: 20})
	requireLargestSize(t, ledger, "final", 70)
	// A slightly longer segment declares more than fits, which must not cost the reservation.
	ledger.Record(Segment{Stream: "final", Size: 1, DeclaredSize: 71})
	requireLargestSize(t, ledger, "other", 20)
}

func TestPublisherCountsTheOriginsReservationsOnce(t *testing.T) {
	ledger := NewLedger(1000, 10)
	ledger.SetReported(map[string]int64{"final": 600, "other": 300})
	requireLargestSize(t, ledger, "final", 70)
	ledger.Record(Segment{Stream: "final", Size: 60})
	requireLargestSize(t, ledger, "new", 10)
	ledger.SetReported(nil)
	requireLargestSize(t, ledger, "new", 40)
	ledger.ReleaseRendition("final", "")
	requireLargestSize(t, ledger, "new", 100)
}

func TestSavedStreamsContinueAboveALoweredLimit(t *testing.T) {
	ledger := NewLedger(1000, 10)
	ledger.Record(Segment{Stream: "final", Size: 200})
	requireLargestSize(t, ledger, "final", 200)
	requireLargestSize(t, ledger, "new", 0)
}
