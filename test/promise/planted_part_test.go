package promise

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// changeParts applies change to the parts of the segments from index 5 on.
func (r mutableRecord) changeParts(change func(*history.Upload)) {
	for index := range r.Parts {
		if r.Parts[index].Index >= 5 {
			change(&r.Parts[index])
		}
	}
}

// findPartPlaylist returns the index of the last playlist that lists the part of exchange.
func (r mutableRecord) findPartPlaylist(exchange *history.Exchange) int {
	for index, text := range slices.Backward(r.Playlists) {
		if strings.Contains(text, exchange.URI) {
			return index
		}
	}
	r.t.Fatalf("no playlist lists %s", exchange.URI)
	return 0
}

// listPartBugs returns the defects for the record of a stream with parts.
func listPartBugs() []recordBug {
	const probe, part = history.RoleProbe, history.ResourcePart
	return []recordBug{
		{"damaged part", "P1", "uploaded-bytes", func(r mutableRecord) { r.findExchange(probe, part).Digest++ }},
		{"hint answered with another part", "P1", "one-body-per-url", func(r mutableRecord) {
			hint := *r.findExchange(probe, part)
			hint.Resource, hint.Content = history.ResourceHint, r.Parts[0].Content
			r.Exchanges = append(r.Exchanges, hint)
		}},
		{"playlist drops its newest parts", "P3", "append-only", func(r mutableRecord) {
			listing := *r.findExchange(probe, history.ResourcePlaylist)
			listing.Client = "probe"
			longer := listing
			longer.PlaylistIndex = len(r.Playlists)
			r.Playlists = append(r.Playlists, r.Playlists[listing.PlaylistIndex]+"#EXT-X-PART:DURATION=0.3,URI=\"part.m4s\"\n")
			r.Exchanges = append(r.Exchanges, longer, listing)
		}},
		{"viewer of parts skips a segment", "P3", "viewer-sequence", func(r mutableRecord) {
			first := *r.findExchange(probe, part)
			first.Client, first.Role = "viewer", history.RoleViewer
			second := first
			second.MSN += 2
			r.Exchanges = append(r.Exchanges, first, second)
		}},
		{"viewer's part refused", "P6", "watching-not-refused", func(r mutableRecord) {
			exchange := r.findExchange(probe, part)
			exchange.Role, exchange.Status = history.RoleViewer, http.StatusTooManyRequests
		}},
		{"interrupted segment repeated", "P3", "content-order", func(r mutableRecord) {
			r.changeUploads(func(u *history.Upload) { u.IsPrefix, u.Captured.Start = true, 5*history.TickDuration })
		}},
		{"part renamed", "P3", "stable-part", func(r mutableRecord) {
			exchange := r.findExchange(probe, part)
			text := &r.Playlists[r.findPartPlaylist(exchange)]
			*text = strings.Replace(*text, exchange.URI, "other.m4s", 1)
		}},
		{"parts out of order", "P3", "true-part", func(r mutableRecord) { r.changeParts(func(u *history.Upload) { u.PartCount = 4 - u.PartCount }) }},
		{"segment closed before a listed part", "P3", "part-never-withdrawn", func(r mutableRecord) { r.changeUploads(func(u *history.Upload) { u.PartCount-- }) }},
		{"segment of another encoder than its parts", "P3", "part-never-withdrawn", func(r mutableRecord) { r.changeParts(func(u *history.Upload) { u.Run++ }) }},
		{"part above its target", "P3", "part-target", func(r mutableRecord) {
			text := &r.Playlists[r.findPartPlaylist(r.findExchange(probe, part))]
			*text = strings.Replace(*text, "PART-TARGET=0.3", "PART-TARGET=0.2", 1)
		}},
		{"wrong hint", "P3", "hint-is-listed", func(r mutableRecord) {
			for index, text := range r.Playlists {
				r.Playlists[index] = strings.Replace(text, `TYPE=PART,URI="`, `TYPE=PART,URI="other-`, 1)
			}
		}},
		{"hint gets 404", "P3", "hint-served", func(r mutableRecord) {
			exchange := r.findExchange(probe, part)
			exchange.Resource, exchange.Status = history.ResourceHint, http.StatusNotFound
		}},
		{"part listed prematurely", "P4", "deliverable", func(r mutableRecord) { r.findExchange(probe, part).Status = http.StatusServiceUnavailable }},
		{"parts arrive late", "P5", "six-seconds", func(r mutableRecord) {
			exchange := r.findExchange(probe, part)
			r.Sessions = []history.Session{{
				Interval: history.Interval{Start: 5 * time.Second, End: r.IngestEnd}, Client: exchange.Client, Stream: exchange.Stream, Kind: history.KindVideo, UsesParts: true,
			}}
			exchange.End += 6 * time.Second
		}},
		{"segments fetched after their parts", "P7", "bytes-on-the-wire", func(r mutableRecord) {
			r.Exclusive = true
			r.changeEdgeSamples(func(s *history.NodeSample) {
				for _, upload := range r.Parts {
					if upload.Accepted && upload.Start < s.End {
						s.ReceivedBytes += 2 * upload.Size
					}
				}
			})
		}},
	}
}
