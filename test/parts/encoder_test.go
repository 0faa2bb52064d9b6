package parts

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/segrelay/segrelay/internal/testutil/hlsclient"
)

const (
	streamName      = "final"
	partDuration    = 200 * time.Millisecond
	partsPerSegment = 5
	partSize        = 32 << 10
)

var renditions = []string{"high", "low"}

// buildPart returns the body of the part at position, which counts from the encoder's start.
func buildPart(encoderName, rendition string, position int) []byte {
	line := fmt.Appendf(nil, "%s %s %d\n", encoderName, rendition, position)
	return bytes.Repeat(line, partSize/len(line)+1)[:partSize]
}

// parsePart returns the arguments of buildPart, or an error if body is not one of its results.
func parsePart(body []byte) (encoderName, rendition string, position int, err error) {
	_, err = fmt.Fscan(bytes.NewReader(body), &encoderName, &rendition, &position)
	if err != nil || !bytes.Equal(body, buildPart(encoderName, rendition, position)) {
		return "", "", 0, fmt.Errorf("the %d bytes that start with %.30q are not a part", len(body), body)
	}
	return encoderName, rendition, position, nil
}

// startEncoder pushes every rendition to ingestURL in real time, and ignores errors, until the test ends.
func startEncoder(t *testing.T, name, ingestURL string) {
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	startedAt := time.Now()
	for _, rendition := range renditions {
		group.Go(func() {
			var segmentBody []byte
			for position := 0; t.Context().Err() == nil; position++ {
				time.Sleep(time.Until(startedAt.Add(time.Duration(position+1) * partDuration)))
				body := buildPart(name, rendition, position)
				putFile(t.Context(), fmt.Sprintf("%s/%s/p%d.ts", ingestURL, rendition, position), body)
				putFile(t.Context(), ingestURL+"/"+rendition+"/index.m3u8", formatPlaylist(position))
				if segmentBody = slices.Concat(segmentBody, body); (position+1)%partsPerSegment == 0 {
					putFile(t.Context(), fmt.Sprintf("%s/%s/s%d.ts", ingestURL, rendition, position/partsPerSegment), segmentBody)
					segmentBody = nil
				}
			}
		})
	}
	putFile(t.Context(), ingestURL+"/master.m3u8",
		[]byte("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1400000\nhigh/index.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=1350000\nlow/index.m3u8\n"))
}

func formatPlaylist(lastPosition int) []byte {
	firstNumber := max(0, (lastPosition+1)/partsPerSegment-4)
	text := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-PART-INF:PART-TARGET=0.2\n#EXT-X-MEDIA-SEQUENCE:%d\n", firstNumber)
	for position := firstNumber * partsPerSegment; position <= lastPosition; position++ {
		text = fmt.Appendf(text, "#EXT-X-PART:DURATION=0.2,URI=\"p%d.ts\"%s\n", position, map[int]string{0: ",INDEPENDENT=YES"}[position%partsPerSegment])
		if (position+1)%partsPerSegment == 0 {
			text = fmt.Appendf(text, "#EXTINF:1,\ns%d.ts\n", position/partsPerSegment)
		}
	}
	return text
}

func putFile(ctx context.Context, url string, body []byte) {
	_, _ = hlsclient.Client{Context: ctx}.SendRequest(http.MethodPut, url, body) // The publisher may be down.
}
