package hls

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/delivery/inbound"
	"github.com/segrelay/segrelay/internal/delivery/ladder"
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

// A browser's script shows its first frame sooner if its playlists offer nothing that it would load first.
// See journal/design/players/startup.md.

// shakaStartSeconds is the distance from the live edge at which Shaka Player outlasts a hung edge, although it waits up to 1.5 s before
// a retry. It starts where its playlist begins. The other scripts choose their own start if steering tells them from it.
const shakaStartSeconds = 4

// captionIdentifier begins the user data that carries closed captions in H.264 and H.265 (ATSC A/53).
var captionIdentifier = []byte("GA94")

// emptyCaptionGroup keeps Shaka Player from searching segments for captions. Unlike CLOSED-CAPTIONS=NONE, it
// changes no variant's attributes, and hides no captions that begin later.
var emptyCaptionGroup = segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: `TYPE=CLOSED-CAPTIONS,GROUP-ID="segrelay-cc",NAME="CC1",INSTREAM-ID="CC1"`}

// prepareScriptStart returns the source of a script's multivariant playlist, and the query of its variants' URIs.
func (r *Renderer) prepareScriptStart(offer *ladder.Offer, listsParts, hasBackup bool, now time.Time) (source *segment.Multivariant, variantQuery string) {
	source, fromMSN, mayHaveCaptions := offer.Multivariant, uint64(segment.MaxMSN), false
	for _, entry := range source.Entries {
		mayHaveCaptions = mayHaveCaptions || strings.Contains(entry.Attributes, "CLOSED-CAPTIONS")
		window := offer.Windows[entry.Rendition]
		if window == nil || entry.Tag != playlist.TagStreamInf {
			continue
		}
		rendition := offer.Stream.Renditions[entry.Rendition]
		prepared := r.PrepareWindow(rendition, window, now)
		mayHaveCaptions = mayHaveCaptions || prepared.mayHaveCaptions()
		if !listsParts {
			if fromMSN = min(fromMSN, prepared.startMSN); hasBackup && prepared.TargetDuration == time.Second {
				fromMSN = min(fromMSN, window.Segments[playlist.CountSegmentsBefore(window.Segments, shakaStartSeconds)].MSN)
			}
		} else if listed := rendition.PartWindow(); listed != nil && r.PreparePartWindow(rendition, listed, now).Parts.startsInWholeSegment() {
			fromMSN = min(fromMSN, window.Last().MSN+1)
		} else {
			fromMSN = 0
		}
	}
	if !mayHaveCaptions {
		source = &segment.Multivariant{Tags: source.Tags, Entries: append([]segment.MultivariantEntry{emptyCaptionGroup}, source.Entries...)}
	}
	// video.js takes the first entries of all playlists for one media time. Audio and subtitles have their own cuts and numbers,
	// so FromMSN cannot shorten their playlists equally.
	if fromMSN == 0 || !listsParts && ladder.HasAlternatePlaylist(source) {
		return source, ""
	}
	return source, "?" + inbound.FromParameter + "=" + strconv.FormatUint(fromMSN, 10)
}

// mayHaveCaptions reports whether newest has closed captions, or is encrypted or a gap so that it may hide them.
func mayHaveCaptions(newest *segment.Segment) bool {
	return newest.Kind != segment.KindMedia || len(newest.Keys) > 0 || bytes.Contains(newest.Body, captionIdentifier)
}

// findStartMSN returns the first MSN that a new script needs: where it starts, or an earlier one with a tag such as an ad marker.
// A window that is longer than the default is meant for rewinding, so it needs all of that.
func findStartMSN(segments []*segment.Segment) uint64 {
	if len(segments) > config.DefaultListedSegments {
		return segments[0].MSN
	}
	startIndex := ladder.FindStartIndex(segments)
	if index := slices.IndexFunc(segments[:startIndex], func(listed *segment.Segment) bool { return len(listed.Tags) > 0 }); index >= 0 {
		return segments[index].MSN
	}
	return segments[startIndex].MSN
}

// prepareSuffixes returns a function that returns the forms of window from FromMSN on, or nil if those are all of it.
func (r *Renderer) prepareSuffixes(window *cache.Window) func(fromMSN uint64) *playlistForms {
	listSuffixes := sync.OnceValue(func() (suffixes []func() *playlistForms) {
		for index := range ladder.FindStartIndex(window.Segments) + 1 {
			suffixes = append(suffixes, sync.OnceValue(func() *playlistForms {
				return r.prepareForms(&cache.Window{Segments: window.Segments[index:], Ended: window.Ended}, playlist.PartOptions{})
			}))
		}
		return suffixes
	})
	return func(fromMSN uint64) *playlistForms {
		firstMSN := window.Segments[0].MSN
		if fromMSN <= firstMSN {
			return nil
		}
		suffixes := listSuffixes()
		return suffixes[min(fromMSN-firstMSN, uint64(len(suffixes)-1))]()
	}
}

const (
	// maxUnseekedRange is the seek range of shakaStartSeconds and one segment that was listed since the join, with a margin for rounding.
	maxUnseekedRange = 2100 * time.Millisecond
	// startMargin exceeds the time from Shaka Player's first playlist to its choice of a position.
	startMargin = 500 * time.Millisecond
)

// renderShakaStart returns a script's first playlist of whole segments, with a HOLD-BACK that makes Shaka Player start where the
// variant's playlist begins, or nil if it needs none. In a short playlist that is time 0: in a seek range of 1 s or less, the browser
// ignores the player's first seek. The player then never learns its position, and later stops loading or jumps back.
func (r *Renderer) renderShakaStart(reload *Reload, hasBackup bool) *transport.Response {
	segments := reload.Prepared.Segments
	if firstMSN := segments[0].MSN; reload.FromMSN > firstMSN {
		segments = segments[min(reload.FromMSN-firstMSN, uint64(ladder.FindStartIndex(segments))):]
	}
	last := segments[len(segments)-1]
	seekRange := ladder.SumDurations(segments) - cmp.Or(last.HoldBack, ladder.SumDurations(segments[max(len(segments)-playlist.MinHoldBackMultiple, 0):]))
	holdBack, needsHoldBack := ladder.SumDurations(segments)+startMargin, seekRange <= maxUnseekedRange
	if ladder.HasAlternatePlaylist(last.Multivariant) { // The playlists are complete.
		holdBack, needsHoldBack = max(shakaStartSeconds*time.Second, last.HoldBack), hasBackup && reload.Prepared.TargetDuration == time.Second
	}
	if !needsHoldBack || reload.HasEnded {
		return nil
	}
	return r.renderForm(&cache.Window{Segments: segments}, playlist.PartOptions{SegmentHoldBack: holdBack}, 0).whole
}
