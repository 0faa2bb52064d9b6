package mediatime

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	tscodecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
)

var audioConfig = mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 48000, ChannelConfig: 2}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func buildSection(t testing.TB) []byte {
	var buffer seekablebuffer.Buffer
	requireNoError(t, (&fmp4.Init{Tracks: []*fmp4.InitTrack{
		{ID: 1, TimeScale: 90000, Codec: &codecs.MJPEG{Width: 16, Height: 16}},
		{ID: 2, TimeScale: 48000, Codec: &codecs.MPEG4Audio{Config: audioConfig}},
	}}).Marshal(&buffer))
	return buffer.Bytes()
}

// buildFragment returns the fragment with the given index: two pictures of 3,000 ticks, and one audio frame of 1,024.
func buildFragment(t testing.TB, index uint64) []byte {
	var buffer seekablebuffer.Buffer
	picture, audio := &fmp4.Sample{Duration: 3000, Payload: []byte("picture")}, &fmp4.Sample{Duration: 1024, Payload: []byte("audio")}
	requireNoError(t, (&fmp4.Part{Tracks: []*fmp4.PartTrack{
		{ID: 1, BaseTime: 1<<40 + index*6000, Samples: []*fmp4.Sample{picture, picture}},
		{ID: 2, BaseTime: 48000 + index*1024, Samples: []*fmp4.Sample{audio}},
	}}).Marshal(&buffer))
	return buffer.Bytes()
}

// buildTransportStream returns four pictures and two audio frames from the tick start.
func buildTransportStream(t testing.TB, start int64) []byte {
	var buffer bytes.Buffer
	video, audio := &mpegts.Track{PID: 256, Codec: &tscodecs.H264{}}, &mpegts.Track{PID: 257, Codec: &tscodecs.MPEG4Audio{Config: audioConfig}}
	writer := &mpegts.Writer{W: &buffer, Tracks: []*mpegts.Track{video, audio}}
	requireNoError(t, writer.Initialize())
	for index := range int64(4) {
		dts := start + index*3000
		requireNoError(t, writer.WriteH264(video, (dts+6000)%TransportClockPeriod, dts%TransportClockPeriod, [][]byte{bytes.Repeat([]byte{5}, 400)}))
	}
	for index := range int64(2) {
		requireNoError(t, writer.WriteMPEG4Audio(audio, (start+100+index*1920)%TransportClockPeriod, [][]byte{{1, 2}}))
	}
	return buffer.Bytes()
}

func buildPackedAudio(ticks uint64) []byte {
	frame := binary.BigEndian.AppendUint64([]byte("PRIV\x00\x00\x00\x35\x00\x00"+packedAudioOwner), ticks)
	return slices.Concat([]byte("ID3\x04\x00\x00\x00\x00\x00"), []byte{byte(len(frame))}, frame, []byte{0xff, 0xf1})
}

func TestFragmentsGiveTimesAndSampleBytes(t *testing.T) {
	first, second := buildFragment(t, 0), buildFragment(t, 1)
	body := slices.Concat(first, second)
	tracks, err := Read(buildSection(t), body)
	requireNoError(t, err)
	expectedTracks := []Track{{1, KindVideo, 90000, 1 << 40, 12000, nil}, {2, KindAudio, 48000, 48000, 2048, nil}}
	for index, expectedSamples := range []string{"picturepicturepicturepicture", "audioaudio"} {
		actual, samples := tracks[index], ""
		for _, next := range actual.Ranges {
			samples += string(body[next[0]:][:next[1]])
		}
		if actual.Ranges = nil; !reflect.DeepEqual(actual, expectedTracks[index]) || samples != expectedSamples {
			t.Errorf("expected %+v with %q, got %+v with %q", expectedTracks[index], expectedSamples, actual, samples)
		}
	}
	if start, end := tracks[1].GetStart(), tracks[1].GetEnd(); start != time.Second || end != time.Second+2048*time.Second/48000 {
		t.Errorf("the audio runs from %s to %s", start, end)
	}
	firstTracks, _ := Read(buildSection(t), first)
	secondTracks, _ := Read(buildSection(t), second)
	if joined := Append(firstTracks, len(first), secondTracks); !reflect.DeepEqual(joined, tracks) {
		t.Errorf("Append: expected %+v, got %+v", tracks, joined)
	}
	undeclared, err := Read(nil, body)
	if err != nil || undeclared[0].DecodeTime != 1<<40 || undeclared[0].Duration != 12000 || undeclared[0].Timescale != 0 {
		t.Errorf("without the section: got %+v, %v", undeclared, err)
	}
}

func TestTransportStreamGivesDecodeTimesAcrossTheWrap(t *testing.T) {
	for _, start := range []int64{126000, TransportClockPeriod - 1000} {
		expected := []Track{{256, KindVideo, 90000, start, 12000, nil}, {257, KindAudio, 90000, start + 100, 3840, nil}}
		if actual, err := Read(nil, buildTransportStream(t, start)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("expected %+v, got %+v, %v", expected, actual, err)
		}
	}
}

func TestPackedAudioGivesItsStart(t *testing.T) {
	expected := []Track{{Kind: KindAudio, Timescale: 90000, DecodeTime: 1<<32 + 7}}
	if actual, err := Read(nil, buildPackedAudio(1<<32+7)); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %+v, got %+v, %v", expected, actual, err)
	}
}

func TestOtherBytesHaveNoTracks(t *testing.T) {
	fragment := buildFragment(t, 0)
	for _, body := range [][]byte{nil, []byte("WEBVTT\n\n"), []byte("ID3"), bytes.Repeat([]byte{syncByte}, 2*packetSize), fragment[:40]} {
		if tracks, err := Read(nil, body); err == nil || tracks != nil {
			t.Errorf("body %.20q: expected an error, got %+v", body, tracks)
		}
	}
}

func TestSectionsMayDifferOnlyInWhatNoDecoderReads(t *testing.T) {
	section := buildSection(t)
	for boxType, test := range map[string]struct {
		offset   int
		expected bool
	}{"btrt": {8, true}, "esds": {24, true}, "mvhd": {4, true}, "mdhd": {12, false}, "mp4a": {17, false}} {
		changed := bytes.Clone(section)
		changed[bytes.LastIndex(changed, []byte(boxType))+len(boxType)+test.offset] ^= 1
		if actual := HaveSameFormat(section, changed); actual != test.expected {
			t.Errorf("byte %d of %s: expected %t, got %t", test.offset, boxType, test.expected, actual)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(buildSection(f), slices.Concat(buildFragment(f, 0), buildFragment(f, 1)))
	f.Add([]byte{}, buildFragment(f, 0))
	f.Add([]byte{}, buildTransportStream(f, 0))
	f.Add([]byte{}, buildPackedAudio(1))
	f.Fuzz(func(t *testing.T, section, body []byte) {
		if len(section) == 0 {
			section = nil
		}
		HaveSameFormat(section, body)
		ShiftFragments(body, map[int64]int64{1: 1})
		tracks, err := Read(section, body)
		if (err == nil) == (len(tracks) == 0) || len(tracks) > MaxTrackCount {
			t.Fatalf("got %d tracks and the error %v", len(tracks), err)
		}
		for _, track := range tracks {
			if track.GetStart() < 0 || track.GetEnd() < track.GetStart() || len(track.Ranges) > MaxRangeCount {
				t.Fatalf("invalid track %+v", track)
			}
			for _, next := range track.Ranges {
				if next[0] < 0 || next[1] < 0 || next[0]+next[1] > int64(len(body)) {
					t.Fatalf("range %v exceeds the body of %d bytes", next, len(body))
				}
			}
		}
	})
}
