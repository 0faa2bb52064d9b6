package broadcast

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

const (
	secondEncoderName = "second"
	// bodyFormat names the broadcast, encoder, rendition and index of a file. An initialization section has the index -1.
	bodyFormat = "broadcast %d encoder %s rendition %s index %d"
	// listedCount is the number of segments in an encoder's playlist.
	listedCount = 5
)

var uploadClient = &http.Client{Timeout: 15 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// encoder pushes one broadcast to one publisher. Like ffmpeg it repeats no upload, and numbers its files from 0.
type encoder struct {
	*run
	name, publisherURL string
	ladder             []string
}

// pushSegments uploads the broadcast's segments from firstIndex on, until ctx ends.
func (e *encoder) pushSegments(ctx context.Context, firstIndex int) {
	var uploads sync.WaitGroup
	for _, rendition := range e.ladder {
		uploads.Go(func() {
			time.Sleep(time.Until(e.getUploadTime(firstIndex)))
			e.putFile(rendition+"/init.mp4", fmt.Sprintf(bodyFormat, e.number, e.name, rendition, -1))
			if rendition == e.ladder[0] {
				e.putFile("master.m3u8", e.formatMultivariantPlaylist())
			}
			for index := firstIndex; ; index++ {
				e.putFile(fmt.Sprintf("%s/%d.m4s", rendition, index-firstIndex), fmt.Sprintf(bodyFormat, e.number, e.name, rendition, index))
				playlist := e.formatMediaPlaylist(firstIndex, index)
				e.putFile(rendition+"/index.m3u8", playlist)
				select {
				case <-time.After(time.Until(e.getUploadTime(index + 1))):
				case <-ctx.Done():
					if !e.EndsByCommand && e.name != secondEncoderName {
						e.putFile(rendition+"/index.m3u8", playlist+"#EXT-X-ENDLIST\n")
					}
					return
				}
			}
		})
	}
	uploads.Wait()
}

// putFile ignores the result, because the publisher may have a fault. Viewers notice a segment that is missing.
func (e *encoder) putFile(path, body string) {
	request, _ := http.NewRequest(http.MethodPut, e.publisherURL+"/ingest/"+streamName+"/"+path, strings.NewReader(body)) // The URL is valid.
	if response, err := uploadClient.Do(request); err == nil {
		response.Body.Close()
	}
}

func (e *encoder) formatMultivariantPlaylist() string {
	text, group, audio := "#EXTM3U\n#EXT-X-VERSION:7\n", "", string(history.KindAudio)
	if slices.Contains(e.ladder, audio) {
		text, group = text+`#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio",NAME="audio",URI="audio/index.m3u8"`+"\n", `,AUDIO="audio"`
	}
	for index, rendition := range e.ladder {
		if rendition != audio {
			text += fmt.Sprintf("#EXT-X-STREAM-INF:BANDWIDTH=%d%s\n%s/index.m3u8\n", 100_000*(index+1), group, rendition)
		}
	}
	return text
}

func (e *encoder) formatMediaPlaylist(firstIndex, lastIndex int) string {
	firstListed := max(firstIndex, lastIndex-listedCount+1)
	text := fmt.Sprintf("#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:%.0f\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-MAP:URI=\"init.mp4\"\n",
		max(1, e.SegmentDuration.Seconds()), firstListed-firstIndex)
	for index := firstListed; index <= lastIndex; index++ {
		text += fmt.Sprintf("#EXT-X-PROGRAM-DATE-TIME:%s\n#EXTINF:%f,\n%d.m4s\n",
			e.getUploadTime(index-1).UTC().Format("2006-01-02T15:04:05.000Z"), e.SegmentDuration.Seconds(), index-firstIndex)
	}
	return text
}
