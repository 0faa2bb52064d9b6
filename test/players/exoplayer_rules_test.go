package players

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// checkPathways returns the error with which ExoPlayer 1.11 rejects a multivariant playlist that has
// content steering. A group belongs to one pathway. Tags that differ only in their location are copies
// of one track, and each track has exactly one URL in each pathway.
func checkPathways(variants, renditions []playlistTag) error {
	groupPathways, pathways := map[[2]string]string{}, map[string]bool{}
	trackURLs := map[string]map[string]string{}
	var failures []error
	addCopy := func(track, pathway, playlistURL string) {
		if trackURLs[track] == nil {
			trackURLs[track] = map[string]string{}
		}
		if previous, exists := trackURLs[track][pathway]; exists && previous != playlistURL {
			failures = append(failures, fmt.Errorf("track %s has two URLs in pathway %s", track, pathway))
		}
		trackURLs[track][pathway] = playlistURL
	}
	for _, variant := range variants {
		pathway := variant["PATHWAY-ID"]
		pathways[pathway] = true
		addCopy(formatAttributes(variant, "BANDWIDTH AVERAGE-BANDWIDTH CODECS RESOLUTION FRAME-RATE STABLE-VARIANT-ID"), pathway, variant["URI"])
		for _, mediaType := range []string{"AUDIO", "VIDEO", "SUBTITLES"} {
			group := [2]string{mediaType, variant[mediaType]}
			if previous, exists := groupPathways[group]; exists && previous != pathway && variant[mediaType] != "" {
				failures = append(failures, fmt.Errorf("group %v is in two pathways", group))
			}
			groupPathways[group] = pathway
		}
	}
	for _, rendition := range renditions {
		if pathway, exists := groupPathways[[2]string{rendition["TYPE"], rendition["GROUP-ID"]}]; exists && rendition["URI"] != "" {
			addCopy(formatAttributes(rendition, "TYPE NAME LANGUAGE CHANNELS STABLE-RENDITION-ID"), pathway, rendition["URI"])
		}
	}
	for track := range maps.Keys(trackURLs) {
		if len(trackURLs[track]) != len(pathways) {
			failures = append(failures, fmt.Errorf("track %s is missing from a pathway", track))
		}
	}
	return errors.Join(failures...)
}

func formatAttributes(tag playlistTag, names string) string {
	var values []string
	for name := range strings.FieldsSeq(names) {
		values = append(values, tag[name])
	}
	return fmt.Sprintf("%q", values)
}

func TestPathwayCheckDetectsPlantedFaults(t *testing.T) {
	const home = "#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\",PATHWAY-ID=\"home\"\n1.m3u8\n"
	for expected, text := range map[string]string{
		"in two pathways": "#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO=\"a\",PATHWAY-ID=\"backup\"\n2.m3u8",
		"missing":         "#EXT-X-STREAM-INF:BANDWIDTH=2,PATHWAY-ID=\"backup\"\n2.m3u8",
		"two URLs": "#EXT-X-STREAM-INF:BANDWIDTH=2,AUDIO=\"b\",PATHWAY-ID=\"home\"\n2.m3u8\n" +
			"#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"en\",URI=\"a.m3u8\"\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"b\",NAME=\"en\",URI=\"b.m3u8\"",
	} {
		if err := checkPathways(parseMultivariant(home+text, &url.URL{})); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, got %v", expected, err)
		}
	}
}

func TestExoPlayerModelDetectsPlantedFaults(t *testing.T) {
	t.Parallel()
	// The lower variant's playlist never changes, so errPlaylistStuck shows that the model fell back to it.
	for status, expected := range map[int]error{http.StatusGone: errPlaylistStuck, http.StatusTooManyRequests: statusError(429)} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			t.Parallel()
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				switch request.URL.Path {
				case "/":
					fmt.Fprint(writer, "#EXT-X-STREAM-INF:BANDWIDTH=1\nlow\n#EXT-X-STREAM-INF:BANDWIDTH=2\nhigh\n")
				case "/low":
					fmt.Fprint(writer, "#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:7\n#EXTINF:1,\n7.ts\n")
				case "/high":
					writer.WriteHeader(status)
				}
			}))
			defer server.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			model := &exoPlayerModel{client: server.Client(), observed: &recording{}}
			if actual := model.play(ctx, server.URL); !errors.Is(actual, expected) {
				t.Errorf("expected playback to end with %v, got %v", expected, actual)
			}
		})
	}
}

func TestSteeredPlaylistsStartInExoPlayer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		source := &segment.Multivariant{}
		digit, mediaType := rapid.IntRange(1, 2), rapid.SampledFrom([]string{"AUDIO", "VIDEO", "SUBTITLES"})
		for index := range rapid.IntRange(0, 4).Draw(t, "renditionCount") {
			source.Entries = append(source.Entries, segment.MultivariantEntry{
				Tag:        playlist.TagMedia,
				Attributes: fmt.Sprintf(`TYPE=%s,GROUP-ID="%d",NAME="%d"`, mediaType.Draw(t, "type"), digit.Draw(t, "group"), digit.Draw(t, "name")),
				Rendition:  rapid.SampledFrom([]string{"", fmt.Sprint("media", index)}).Draw(t, "rendition"),
			})
		}
		for index := range rapid.IntRange(1, 3).Draw(t, "variantCount") {
			source.Entries = append(source.Entries, segment.MultivariantEntry{
				Tag:        playlist.TagStreamInf,
				Attributes: fmt.Sprintf(`BANDWIDTH=%d,%s="%d"`, digit.Draw(t, "bandwidth"), mediaType.Draw(t, "type"), digit.Draw(t, "group")),
				Rendition:  fmt.Sprint("variant", index),
			})
		}
		text := playlist.RenderMultivariant(source, playlist.MultivariantOptions{
			Pathways:    []playlist.Pathway{{ID: "home", Prefix: "./"}, {ID: "backup", Prefix: "/backup/"}},
			SteeringURI: "steering.json", IsAvailable: func(string) bool { return true },
		})
		if err := checkPathways(parseMultivariant(string(text), &url.URL{})); err != nil {
			t.Fatalf("%v in\n%s", err, text)
		}
	})
}
