package players

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil/hlsclient"
)

const pushedPartsPerSegment = 5

// startCameraWithPushedParts is startCamera for an encoder that pushes low-latency HLS to ingestURL. Each part is
// one fragment of ffmpeg's MP4 muxer. stop waits for the end of a segment, where the preload hint names a keyframe.
func startCameraWithPushedParts(t *testing.T, ladder []cameraRendition, ingestURL string) (stop func(os.Signal)) {
	putFile := func(name string, body []byte) {
		_, _ = hlsclient.Client{Context: t.Context()}.SendRequest(http.MethodPut, ingestURL+name, body) // The publisher may be down.
	}
	segmentEnded := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		pushFragments(request.Body, segmentEnded, func(name string, body []byte) { putFile(request.URL.Path+"/"+name, body) })
	}))
	t.Cleanup(server.Close)
	multivariant, outputs := []byte("#EXTM3U\n"), []string{}
	for index, rendition := range ladder {
		multivariant = fmt.Appendf(multivariant, "#EXT-X-STREAM-INF:BANDWIDTH=%d,RESOLUTION=%dx%d,CODECS=\"avc1.42c01e,mp4a.40.2\"\n%[3]dp/index.m3u8\n",
			1200*(rendition.kbps+64), rendition.height*16/9, rendition.height)
		outputs = append(outputs, fmt.Sprintf(`[f=mp4:movflags=empty_moov+default_base_moof+frag_keyframe:frag_duration=199000:flush_packets=1:select=\'v:%d,a\']%s/%dp`,
			index, server.URL, rendition.height))
	}
	putFile("/master.m3u8", multivariant)
	signalCamera := startCameraWithOutputs(t, ladder, 1, outputs)
	return func(signal os.Signal) {
		for range ladder {
			select {
			case <-segmentEnded:
			case <-time.After(1100 * time.Millisecond):
			}
		}
		signalCamera(signal)
	}
}

// pushFragments uploads the fMP4 stream input as parts, segments and a playlist. It returns at the end of input, or once
// segmentEnded has had a receiver after a segment.
func pushFragments(input io.Reader, segmentEnded chan<- struct{}, putFile func(name string, body []byte)) {
	putFile("init.mp4", readBoxesThrough(input, "moov"))
	text := []byte("#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-PART-INF:PART-TARGET=0.2\n#EXT-X-MEDIA-SEQUENCE:0\n#EXT-X-MAP:URI=\"init.mp4\"\n")
	for number := 0; ; number++ {
		var segmentBody []byte
		for index := range pushedPartsPerSegment {
			name, body := fmt.Sprintf("%d.%d.m4s", number, index), readBoxesThrough(input, "mdat")
			if body == nil {
				return
			}
			segmentBody = append(segmentBody, body...)
			text = fmt.Appendf(text, "#EXT-X-PART:DURATION=0.2,URI=%q%s\n", name, strings.Repeat(",INDEPENDENT=YES", 1-min(index, 1)))
			if putFile(name, body); index == pushedPartsPerSegment-1 {
				putFile(fmt.Sprint(number, ".m4s"), segmentBody)
				text = fmt.Appendf(text, "#EXTINF:1,\n%d.m4s\n", number)
			}
			putFile("index.m3u8", text)
		}
		select {
		case segmentEnded <- struct{}{}:
			return
		default:
		}
	}
}

// readBoxesThrough returns the MP4 boxes of input up to and including the next of boxType, or nil if input ends first.
func readBoxesThrough(input io.Reader, boxType string) (boxes []byte) {
	for header := make([]byte, 8); string(header[4:]) != boxType; {
		if _, err := io.ReadFull(input, header); err != nil {
			return nil
		}
		payload := make([]byte, binary.BigEndian.Uint32(header)-8)
		if _, err := io.ReadFull(input, payload); err != nil {
			return nil
		}
		boxes = append(append(boxes, header...), payload...)
	}
	return boxes
}
