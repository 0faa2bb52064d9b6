package delivery

import (
	"bytes"
	"strings"
	"testing"

	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/testutil"
	"github.com/segrelay/segrelay/internal/transport"
)

const (
	chromeUserAgent = "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 Safari/537.36"
	safariUserAgent = "Mozilla/5.0 (Macintosh; Intel Mac OS X 10_15_7) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/17.4 Safari/605.1.15"
	tizenUserAgent  = "Mozilla/5.0 (SMART-TV; Linux; Tizen 8.0) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/108.0.5359.1 TV Safari/537.36"
)

var (
	uncompressedScriptRequest = transport.Request{UserAgent: chromeUserAgent, FetchDestination: "empty"}
	chromiumRequest           = transport.Request{UserAgent: chromeUserAgent, FetchDestination: "video", Range: "bytes=0-", AcceptEncoding: "identity;q=1, *;q=0"}

	unidentifiedRequests = map[string]transport.Request{
		"Safari":                   {UserAgent: safariUserAgent, FetchDestination: "video"},
		"Safari with Range":        {UserAgent: safariUserAgent, Range: "bytes=0-1"},
		"AVPlayer":                 {UserAgent: "AppleCoreMedia/1.0.0.21E236 (iPhone; U; CPU OS 17_4 like Mac OS X; en_us)"},
		"television":               {UserAgent: tizenUserAgent},
		"television with Range":    {UserAgent: tizenUserAgent, Range: "bytes=0-", AcceptEncoding: "identity"},
		"ExoPlayer":                {UserAgent: "Dalvik/2.1.0 (Linux; U; Android 14)"},
		"application with Range":   {UserAgent: "Kodi/20", Range: "bytes=0-"},
		"client without any field": {},
	}
)

func TestUnidentifiedClientGetsTheStandardPlaylists(t *testing.T) {
	const dateRange, cue = `#EXT-X-DATERANGE:ID="break"`, "#EXT-X-CUE-OUT:30"
	for name, request := range unidentifiedRequests {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			record := f.seal("low", 110, segment.KindMedia).Record
			record.ProgramDateTime, record.Tags = f.now, []string{dateRange, cue}
			marked, err := segment.Seal(record, []byte("media"))
			testutil.Must(t, err)
			f.store.Insert(marked)
			joined := f.start(joinPath, request).finish(200)
			requireContains(t, joined, "#EXT-X-CONTENT-STEERING:", "\nhttp://edge-", "/low/index.m3u8\n")
			response := f.start("/live/final/s/"+joined.HeaderValue("Segrelay-Session")+"/low/index.m3u8", request).finishAfter(0, 200)
			requireContains(t, response, "#EXT-X-MEDIA-SEQUENCE:100\n", "#EXT-X-PROGRAM-DATE-TIME:", dateRange, cue)

			f, request.AcceptEncoding = newPartFixture(t), "gzip"
			expected := f.start(f.join("?latency=low")+"low/parts.m3u8", transport.Request{AcceptEncoding: "gzip"}).finish(200).Body()
			if actual := f.start(f.join("?latency=low")+"low/parts.m3u8", request).finishAfter(0, 200).Body(); !bytes.Equal(actual, expected) {
				t.Error("expected the standard playlist with parts")
			}
		})
	}
}

func TestNoClientGetsARefusedVariant(t *testing.T) {
	for name, testCase := range map[string]struct {
		request  transport.Request
		status   int
		location string
	}{
		"script":    {uncompressedScriptRequest, 410, ""},
		"ffmpeg":    {transport.Request{UserAgent: "Lavf/59.27.100"}, 410, ""},
		"Chromium":  {chromiumRequest, 302, "../low/index.m3u8"},
		"GStreamer": {transport.Request{UserAgent: "GStreamer souphttpsrc"}, 302, "../low/index.m3u8"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			directory := f.join("")
			f.get(directory+"low/index.m3u8", 200)
			f.get(f.getSegmentPath(directory, "low", 109), 200)
			f.configure(func(settings *Settings) { settings.Limits.MaxBitsPerSecond = 2e6 })
			requireHeader(t, f.start(directory+"high/index.m3u8", testCase.request).finish(testCase.status), "Location", testCase.location)
			f.start(directory+"low/index.m3u8", testCase.request).finish(200)
		})
	}
}

func TestLowerVariantHasTheSameKindsOfTracks(t *testing.T) {
	var multivariant segment.Multivariant
	for _, line := range []string{
		"mid BANDWIDTH=2000,RESOLUTION=2x2", "high BANDWIDTH=4000,RESOLUTION=4x4", "audio BANDWIDTH=100",
		"low BANDWIDTH=1000,RESOLUTION=1x1", "low BANDWIDTH=3000,RESOLUTION=1x1", `silent BANDWIDTH=3500,RESOLUTION=3x3,AUDIO="a"`,
	} {
		rendition, attributes, _ := strings.Cut(line, " ")
		multivariant.Entries = append(multivariant.Entries, segment.MultivariantEntry{Tag: playlist.TagStreamInf, Attributes: attributes, Rendition: rendition})
	}
	for rendition, expected := range map[string]string{"high": "low", "mid": "low", "low": "", "silent": "", "unknown": ""} {
		if actual := ladder.FindLowerVariant(&multivariant, rendition); actual != expected {
			t.Errorf("%s: expected %q, got %q", rendition, expected, actual)
		}
	}
}
