package delivery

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
	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
	"github.com/segrelay/segrelay/internal/transport"
)

// A browser's script shows its first frame sooner if its playlists offer nothing that it would load first. See journal/design/players/startup.md.

// fromParameter, in the URI of a variant's playlist, is the first MSN that the playlist lists, or in a playlist with
// parts the first MSN whose parts it lists. It is in the URI so that every edge continues the same playlist.
const fromParameter = "from"

// shakaStartSeconds is the distance from the live edge at which Shaka Player outlasts a hung edge, although it waits up to 1.5 s before
// a retry. It starts where its playlist begins. The other scripts choose their own start if steering tells them from it.
const shakaStartSeconds = 4

// captionIdentifier begins the user data that carries closed captions in H.264 and H.265 (ATSC A/53).
var captionIdentifier = []byte("GA94")

// emptyCaptionGroup keeps Shaka Player from searching segments for captions. Unlike CLOSED-CAPTIONS=NONE, it
// changes no variant's attributes, and hides no captions that begin later.
var emptyCaptionGroup = segment.MultivariantEntry{Tag: playlist.TagMedia, Attributes: `TYPE=CLOSED-CAPTIONS,GROUP-ID="segrelay-cc",NAME="CC1",INSTREAM-ID="CC1"`}

// prepareScriptStart returns the source of a script's multivariant playlist, and the query of its variants' URIs.
func (h *Handler) prepareScriptStart(offer *streamOffer, listsParts, hasBackup bool, now time.Time) (source *segment.Multivariant, variantQuery string) {
	source, fromMSN, mayHaveCaptions := offer.multivariant, uint64(segment.MaxMSN), false
	for _, entry := range source.Entries {
		mayHaveCaptions = mayHaveCaptions || strings.Contains(entry.Attributes, "CLOSED-CAPTIONS")
		window := offer.windows[entry.Rendition]
		if window == nil || entry.Tag != playlist.TagStreamInf {
			continue
		}
		rendition := offer.stream.Renditions[entry.Rendition]
		prepared := h.prepareWindow(rendition, window, now)
		mayHaveCaptions = mayHaveCaptions || prepared.mayHaveCaptions()
		if !listsParts {
			if fromMSN = min(fromMSN, prepared.startMSN); hasBackup && prepared.targetDuration == time.Second {
				fromMSN = min(fromMSN, window.Segments[playlist.CountSegmentsBefore(window.Segments, shakaStartSeconds)].MSN)
			}
		} else if listed := rendition.PartWindow(); listed != nil && h.preparePartWindow(rendition, listed, now).parts.startsInWholeSegment() {
			fromMSN = min(fromMSN, window.Last().MSN+1)
		} else {
			fromMSN = 0
		}
	}
	if !mayHaveCaptions {
		source = &segment.Multivariant{Tags: source.Tags, Entries: append([]segment.MultivariantEntry{emptyCaptionGroup}, source.Entries...)}
	}
	// video.js takes the first entries of all playlists for one media time. Audio and subtitles have their own cuts and numbers,
	// so fromMSN cannot shorten their playlists equally.
	if fromMSN == 0 || !listsParts && hasAlternatePlaylist(source) {
		return source, ""
	}
	return source, "?" + fromParameter + "=" + strconv.FormatUint(fromMSN, 10)
}

// hasAlternatePlaylist reports whether multivariant, which may be nil, has a playlist that a player loads beside its variant's.
func hasAlternatePlaylist(multivariant *segment.Multivariant) bool {
	return multivariant != nil && slices.ContainsFunc(multivariant.Entries, func(entry segment.MultivariantEntry) bool {
		return entry.Tag == playlist.TagMedia && entry.Rendition != ""
	})
}

// mayHaveCaptions reports whether newest has closed captions, or is encrypted or a gap so that it may hide them.
func mayHaveCaptions(newest *segment.Segment) bool {
	return newest.Kind != segment.KindMedia || len(newest.Keys) > 0 || bytes.Contains(newest.Body, captionIdentifier)
}

// findStartIndex returns the index of the segment at which a player starts.
func findStartIndex(segments []*segment.Segment) int {
	targetDuration := time.Duration(playlist.GetTargetDuration(segments)) * time.Second
	holdBack := segments[len(segments)-1].HoldBack
	return playlist.CountSegmentsBefore(segments, max(playlist.MinHoldBackMultiple, int((holdBack+targetDuration-1)/targetDuration)))
}

// findStartMSN returns the first MSN that a new script needs: where it starts, or an earlier one with a tag such as an ad marker.
// A window that is longer than the default is meant for rewinding, so it needs all of that.
func findStartMSN(segments []*segment.Segment) uint64 {
	if len(segments) > config.DefaultListedSegments {
		return segments[0].MSN
	}
	startIndex := findStartIndex(segments)
	if index := slices.IndexFunc(segments[:startIndex], func(listed *segment.Segment) bool { return len(listed.Tags) > 0 }); index >= 0 {
		return segments[index].MSN
	}
	return segments[startIndex].MSN
}

// prepareSuffixes returns a function that returns the forms of window from fromMSN on, or nil if those are all of it.
func (h *Handler) prepareSuffixes(window *cache.Window) func(fromMSN uint64) *playlistForms {
	listSuffixes := sync.OnceValue(func() (suffixes []func() *playlistForms) {
		for index := range findStartIndex(window.Segments) + 1 {
			suffixes = append(suffixes, sync.OnceValue(func() *playlistForms {
				return h.prepareForms(&cache.Window{Segments: window.Segments[index:], Ended: window.Ended}, playlist.PartOptions{})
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

// setIsNotShaka tells the other scripts from Shaka Player, whose first steering request names no pathway and
// precedes its first playlist. A join with steering sets the value, and such a request clears it.
func (h *Handler) setIsNotShaka(token string, isNotShaka bool) {
	if viewer := h.sessions.Find(token); viewer != nil {
		viewer.Script.IsNotShaka.Store(isNotShaka)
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
func (h *Handler) renderShakaStart(reload *reload, hasBackup bool) *transport.Response {
	segments := reload.prepared.segments
	if firstMSN := segments[0].MSN; reload.fromMSN > firstMSN {
		segments = segments[min(reload.fromMSN-firstMSN, uint64(findStartIndex(segments))):]
	}
	last := segments[len(segments)-1]
	seekRange := sumDurations(segments) - cmp.Or(last.HoldBack, sumDurations(segments[max(len(segments)-playlist.MinHoldBackMultiple, 0):]))
	holdBack, needsHoldBack := sumDurations(segments)+startMargin, seekRange <= maxUnseekedRange
	if hasAlternatePlaylist(last.Multivariant) { // The playlists are complete.
		holdBack, needsHoldBack = max(shakaStartSeconds*time.Second, last.HoldBack), hasBackup && reload.prepared.targetDuration == time.Second
	}
	if !needsHoldBack || reload.hasEnded {
		return nil
	}
	return h.renderForm(&cache.Window{Segments: segments}, playlist.PartOptions{SegmentHoldBack: holdBack}, 0).whole
}

func sumDurations(segments []*segment.Segment) (duration time.Duration) {
	for _, listed := range segments {
		duration += playlist.CapDuration(listed)
	}
	return duration
}
