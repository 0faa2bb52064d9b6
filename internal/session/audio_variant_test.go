package session

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// describeLadderWithAudioVariant returns video of 4 Mbit/s in segments of 4 s, and its audio, which is also a variant, in segments of 1 s.
func describeLadderWithAudioVariant(t *testing.T) (video, audio Media) {
	multivariant := &segment.Multivariant{Entries: []segment.MultivariantEntry{
		{Tag: playlist.TagMedia, Attributes: `TYPE=AUDIO,GROUP-ID="a",NAME="en"`, Rendition: "audio"},
		{Tag: playlist.TagStreamInf, Attributes: `BANDWIDTH=4000000,RESOLUTION=1280x720,AUDIO="a"`, Rendition: "video"},
		{Tag: playlist.TagStreamInf, Attributes: `BANDWIDTH=128000,AUDIO="a"`, Rendition: "audio"},
	}}
	store := cache.NewStore(cache.Limits{ListedSegments: 30, RetainedSegments: 61})
	for name, duration := range map[string]time.Duration{"video": 4 * time.Second, "audio": time.Second} {
		sealed, err := segment.Seal(segment.Record{
			Stream: "final", Rendition: name, MSN: 100, Kind: segment.KindMedia, Duration: duration, TargetDuration: 4, Extension: "ts", Multivariant: multivariant,
		}, make([]byte, 100))
		if err != nil {
			t.Fatal(err)
		}
		store.Insert(sealed)
	}
	renditions := store.Stream("final").Renditions
	return DescribeMedia(&renditions["video"].Head().Record, renditions), DescribeMedia(&renditions["audio"].Head().Record, renditions)
}

func TestAudioOnlyVariantReplacesTheReservationOnlyWithoutVideo(t *testing.T) {
	d := newDriver(admission.Limits{})
	video, audio := describeLadderWithAudioVariant(t)
	session := d.joinStream(&video)
	for second := range 60 {
		d.fetchSegment(session, &audio, 100)
		audio.MSN++
		if actual := d.GetStatus().DemandBitsPerSecond; second <= 32 && actual != 4e6 || second >= 50 && actual != 128e3 {
			t.Fatalf("second %d: expected the video's demand until second 32 and the audio's from second 50, got %d", second, actual)
		}
		if second%4 == 0 && second < 30 {
			d.fetchSegment(session, &video, 100)
			video.MSN++
		}
		d.advance(time.Second)
	}
}
