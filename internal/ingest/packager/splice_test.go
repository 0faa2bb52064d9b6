package packager_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/ingest/packager"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/sequencer"
	"github.com/segrelay/segrelay/internal/testutil"
)

// publishedStream holds, by rendition, the segments that the origins list. The last may be open.
type publishedStream map[string][]segment.OpenSegment

// modelPublisher is a packager with a real sequencer.
type modelPublisher struct {
	timeline *sequencer.Sequencer
	frames   []arrival
}

func newModelPublisher(settings encoder) *modelPublisher {
	timeline := sequencer.New("final", sequencer.Snapshot{}, startTime)
	created := packager.New(timeline.NewInput())
	created.PartDuration, created.MaxSegmentSize = 200*time.Millisecond, segment.MaxBodySize
	return &modelPublisher{timeline, mergeArrivals(settings.generateFrames(created.AddSource("", "connection")))}
}

// runUntil writes the frames that arrive before end. With a grant, it seals after each, and publishes the drafts for which isDelivered is true.
func (p *modelPublisher) runUntil(t *rapid.T, end time.Duration, grant *sequencer.Grant, published publishedStream, isDelivered func(string, time.Duration) bool) {
	for ; len(p.frames) > 0 && p.frames[0].at < end; p.frames = p.frames[1:] {
		next, now := p.frames[0], startTime.Add(p.frames[0].at)
		if err := next.source.WriteFrame(next.Frame, now); err != nil {
			t.Fatal(err)
		}
		if grant == nil || !p.timeline.NeedsEpoch(now) {
			continue
		}
		for _, draft := range p.timeline.Seal(*grant, now) {
			name := draft.Record.Rendition
			if !draft.IsPart() { // A gap gives a variant the MSN of the others at a discontinuity.
				published[name] = append(published[name], published[name][len(published[name])-1])
				continue
			}
			part, err := draft.SealPart()
			if err != nil {
				t.Fatalf("%s: seal %+v of kind %s: %v", name, draft.Position, draft.Record.Kind, err)
			}
			if !isDelivered(name, next.at) {
				continue
			}
			if part.Index == 0 {
				published[name] = append(published[name], nil)
			}
			open := &published[name][len(published[name])-1]
			if !open.Accepts(part) {
				t.Fatalf("%s: part %s does not follow %q", name, part.FileName(), open.GetLastName())
			}
			*open = open.Append(part)
		}
	}
}

// takeOver publishes the media of writer until it fails at failedAt, and then that of standby. A rendition loses its uploads from up to 150 ms earlier.
func takeOver(t *rapid.T, writer, standby encoder, failedAt time.Duration) publishedStream {
	return takeOverFrom(t, newModelPublisher(writer), standby, failedAt)
}

func takeOverFrom(t *rapid.T, writer *modelPublisher, standby encoder, failedAt time.Duration) publishedStream {
	published, lossTimes := publishedStream{}, map[string]time.Duration{}
	grant := sequencer.Grant{Epoch: segment.Epoch{Counter: 1, Publisher: "writer"}, MinimumMSN: 100}
	writer.runUntil(t, failedAt, &grant, published, func(name string, at time.Duration) bool {
		if _, isDrawn := lossTimes[name]; !isDrawn {
			lossTimes[name] = failedAt - time.Duration(rapid.IntRange(0, 150).Draw(t, "lossMilliseconds"))*time.Millisecond
		}
		return at < lossTimes[name]
	})
	grant = sequencer.Grant{
		Epoch: segment.Epoch{Counter: 2, Publisher: "standby"}, Heads: map[string]segment.Record{}, MinimumMSNs: map[string]uint64{},
		MinimumDiscontinuitySequence: 1, SilentSince: startTime.Add(failedAt),
	}
	for name, segments := range published {
		grant.Heads[name] = segments[len(segments)-1].BuildRecord()
		grant.MinimumMSNs[name] = grant.Heads[name].MSN + 1
	}
	successor := newModelPublisher(standby)
	successor.runUntil(t, failedAt+time.Duration(rapid.IntRange(0, 2000).Draw(t, "leaseMilliseconds"))*time.Millisecond, nil, nil, nil)
	successor.runUntil(t, failedAt+4*time.Second, &grant, published, func(string, time.Duration) bool { return true })
	return published
}

// checkTrack returns an error unless a decoder gets each frame of the track once, at its time. It may decode copies that take no time.
func checkTrack(segments []segment.OpenSegment, trackID int, timescale int64, frameDuration time.Duration) error {
	const tolerance = 1100 * time.Microsecond
	var shown []storedSample
	for _, open := range segments {
		var parts []sequencer.Media
		for _, part := range open {
			parts = append(parts, sequencer.Media{Body: part.Body})
		}
		samples, err := readSamples(parts, trackID, timescale)
		if err != nil {
			return err
		}
		for _, next := range samples {
			if len(shown) == 0 || next.dts > shown[len(shown)-1].dts {
				shown = append(shown, next)
			} else if timescale != 90000 || shown[len(shown)-1].dts-next.dts > 5*time.Millisecond {
				return fmt.Errorf("MSN %d: %+v goes back from %+v", open[0].MSN, next, shown[len(shown)-1])
			}
		}
	}
	getCaptureTime := func(sample storedSample) (at time.Duration) {
		var codec string
		var id int
		_, _ = fmt.Sscanf(sample.text, "%s %d %d", &codec, &id, &at) // generateFrames has written it.
		return at
	}
	for index := 1; index < len(shown); index++ {
		previous, next := shown[index-1], shown[index]
		if (next.dts-previous.dts-frameDuration).Abs() > tolerance || (getCaptureTime(next)-getCaptureTime(previous)-frameDuration).Abs() > tolerance {
			return fmt.Errorf("%+v follows %+v", next, previous)
		}
	}
	return nil
}

// drawEncoders returns two encoders of one event. The standby's connects later, and its timestamps are timestampError ahead.
func drawEncoders(t *rapid.T, firstDTS, timestampError time.Duration) (writer, standby encoder) {
	writer = newEncoder(0, 9*time.Second)
	writer.videoCount, writer.audioCount = rapid.IntRange(1, 3).Draw(t, "videoCount"), rapid.IntRange(1, 2).Draw(t, "audioCount")
	writer.hasBFrames, writer.isRTMP, writer.firstDTS = rapid.Bool().Draw(t, "hasBFrames"), rapid.Bool().Draw(t, "isRTMP"), firstDTS
	standby = writer
	// Both have the same frames after a multiple of 320 ms, but not the same keyframes.
	standby.startsAt = time.Duration(rapid.IntRange(0, 6).Draw(t, "standbyStart")) * 320 * time.Millisecond
	standby.firstDTS += standby.startsAt + timestampError
	return writer, standby
}

func drawFailureTime(t *rapid.T) time.Duration {
	return 4*time.Second + time.Duration(rapid.IntRange(0, 1000).Draw(t, "failureMilliseconds"))*time.Millisecond
}

func TestTakeoverBetweenLockedEncodersHasEveryFrameOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		unixTime := time.Duration(startTime.UnixNano())
		writer, standby := drawEncoders(t, rapid.SampledFrom([]time.Duration{0, unixTime, unixTime % (1 << 31 * time.Millisecond)}).Draw(t, "firstDTS"), 0)
		var lastVariants []segment.Record
		for name, segments := range takeOver(t, writer, standby, drawFailureTime(t)) {
			previous := segments[0].BuildRecord()
			for _, open := range segments[1:] {
				next := open.BuildRecord()
				dateStep := next.ProgramDateTime.Sub(previous.ProgramDateTime) - previous.Duration
				if next.DiscontinuitySequence > 0 || !next.Continues(&previous) || !open[0].IsIndependent || dateStep.Abs() > 3*time.Millisecond {
					t.Fatalf("%s: MSN %d does not continue: sequence %d, date step %s", name, next.MSN, next.DiscontinuitySequence, dateStep)
				}
				if last := open[len(open)-1]; !last.Continues(&previous) {
					t.Fatalf("%s: a relay would refuse part %s", name, last.FileName())
				}
				previous = next
			}
			if previous.Epoch.Publisher != "standby" {
				t.Fatalf("%s: the standby published nothing", name)
			}
			for _, described := range segments[0].BuildRecord().Media.Tracks {
				frameDuration := map[int64]time.Duration{90000: writer.frameDuration, sampleRate: 1024 * time.Second / sampleRate}[described.Timescale]
				if err := checkTrack(segments, int(described.ID), described.Timescale, frameDuration); err != nil {
					t.Fatalf("%s, track %d: %v", name, described.ID, err)
				}
				if described.Timescale == 90000 {
					lastVariants = append(lastVariants, previous)
				}
			}
		}
		for _, last := range lastVariants {
			distance := last.ProgramDateTime.Sub(lastVariants[0].ProgramDateTime).Round(time.Second)
			if expected := int64(lastVariants[0].MSN) + int64(distance/time.Second); int64(last.MSN) != expected {
				t.Fatalf("%s: expected the MSN %d of the other variants, got %d", last.Rendition, expected, last.MSN)
			}
		}
	})
}

func TestEqualTimestampsForOtherMomentsGetADiscontinuity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		timestampError := time.Duration(rapid.SampledFrom([]int{-2000, -1000, -360, 600, 1000, 2000}).Draw(t, "errorMilliseconds")) * time.Millisecond
		writer, standby := drawEncoders(t, 10*time.Second, timestampError)
		for name, segments := range takeOver(t, writer, standby, drawFailureTime(t)) {
			index := slices.IndexFunc(segments, func(open segment.OpenSegment) bool { return open[0].Epoch.Publisher == "standby" })
			if first := segments[max(index, 0)][0]; !first.Discontinuity {
				t.Fatalf("%s: expected a discontinuity before the standby's first segment, MSN %d", name, first.MSN)
			}
		}
	})
}

// An encoder that is stopped with SIGTERM outputs the frames of its lookahead at once.
func TestLockedEncoderThatFlushesALongLookaheadCausesNoDiscontinuity(t *testing.T) {
	const failedAt, lookahead = 4 * time.Second, 3200 * time.Millisecond
	var violation error
	rapid.Check(t, func(t *rapid.T) {
		writer, standby := drawEncoders(t, time.Duration(startTime.UnixNano()), 0)
		flushing := newModelPublisher(writer)
		for index, next := range flushing.frames {
			if next.at < failedAt+lookahead {
				flushing.frames[index].at = min(next.at, failedAt-200*time.Millisecond)
			}
		}
		for name, segments := range takeOverFrom(t, flushing, standby, failedAt) {
			if last := segments[len(segments)-1][0]; last.DiscontinuitySequence > 0 {
				violation = fmt.Errorf("%s: expected no discontinuity, got the sequence number %d at MSN %d", name, last.DiscontinuitySequence, last.MSN)
			}
		}
	})
	testutil.ExpectFailure(t, "N437", violation)
}
