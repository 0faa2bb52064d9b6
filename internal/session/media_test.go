package session

import (
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/admission"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

func TestDemandIsTheGreaterOfDeclaredAndMeasured(t *testing.T) {
	multivariant := &segment.Multivariant{Entries: []segment.MultivariantEntry{
		{Tag: "EXT-X-MEDIA", Attributes: `TYPE=AUDIO,GROUP-ID="a",NAME="en"`, Rendition: "audio"},
		{Tag: playlist.TagStreamInf, Attributes: `BANDWIDTH=8000,CODECS="mp4a.40.2"`, Rendition: "radio"},
		{Tag: playlist.TagStreamInf, Attributes: `BANDWIDTH=16000,CODECS="hvc1.1.6,mp4a.40.2"`, Rendition: "hevc"},
		{Tag: playlist.TagStreamInf, Attributes: `BANDWIDTH=8000,CODECS="avc1.42e01e,mp4a.40.2",AUDIO="a"`, Rendition: "understated"},
		{Tag: playlist.TagStreamInf, Attributes: `BANDWIDTH=800000,CODECS="mp4a.40.2,avc1.640028",AUDIO="a"`, Rendition: "still"},
	}}
	store := cache.NewStore(cache.Limits{ListedSegments: 30, RetainedSegments: 61})
	for msn := range uint64(30) {
		for name, size := range map[string]int{"audio": 500, "radio": 500, "hevc": 500, "understated": 4000, "still": 4000} {
			if msn >= 15 {
				size /= 2
			}
			sealed, err := segment.Seal(segment.Record{
				Stream: "final", Rendition: name, MSN: 100 + msn, Kind: segment.KindMedia, Duration: time.Second, TargetDuration: 1, Extension: "ts", Multivariant: multivariant,
			}, make([]byte, size))
			if err != nil {
				t.Fatal(err)
			}
			store.Insert(sealed)
		}
	}
	for name, expected := range map[string]struct {
		byteRate, requestRate, minByteRate float64
		isVariant                          bool
	}{
		"audio": {500, 2, 500, false}, "radio": {1000, 2, 1000, true}, "hevc": {2000, 2, 2000, true},
		"understated": {4500, 4, 4500, true}, "still": {100_000, 4, 4500, true},
	} {
		actual := DescribeMedia(&store.Rendition("final", name).Head().Record, store.Stream("final").Renditions)
		expectedDemand := admission.Demand{ByteRate: expected.byteRate, RequestRate: expected.requestRate}
		if actual.Demand != expectedDemand || actual.MinDemand.ByteRate != expected.minByteRate || actual.IsVariant != expected.isVariant {
			t.Errorf("%s: expected %+v, got %+v", name, expected, actual)
		}
	}
}
