package promise

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// mutableRecord is a private copy of a history that has no violation.
type mutableRecord struct {
	*history.History
	t *testing.T
}

func copyRecord(t *testing.T, original *history.History) mutableRecord {
	path := filepath.Join(t.TempDir(), "history.json.gz")
	if err := original.Write(path); err != nil {
		t.Fatal(err)
	}
	copied, err := history.Read(path)
	if err != nil {
		t.Fatal(err)
	}
	return mutableRecord{copied, t}
}

// findExchange returns the first successful video exchange of role and resource after 7 s.
func (r mutableRecord) findExchange(role history.Role, resource history.Resource) *history.Exchange {
	index := slices.IndexFunc(r.Exchanges, func(e history.Exchange) bool {
		return e.Role == role && e.Resource == resource && e.GetKind() == history.KindVideo && e.Succeeded() && e.Start > 7*time.Second
	})
	if index < 0 {
		r.t.Fatalf("the record has no %s exchange of a %s after 7 s", resource, role)
	}
	return &r.Exchanges[index]
}

// changeUploads applies change to the media segments from index 5 on.
func (r mutableRecord) changeUploads(change func(*history.Upload)) {
	for index := range r.Uploads {
		if r.Uploads[index].Index >= 5 {
			change(&r.Uploads[index])
		}
	}
}

// changeAudioUploads applies change to the audio segments from index 5 on.
func (r mutableRecord) changeAudioUploads(change func(*history.Upload)) {
	r.changeUploads(func(upload *history.Upload) {
		if upload.GetKind() == history.KindAudio {
			change(upload)
		}
	})
}

// changeEdgeSamples replaces the node samples with regular ones whose counters are
// 0, and applies change to the edge's after 7 s. The recorded samples of a busy
// machine may hold no consistent snapshot.
func (r mutableRecord) changeEdgeSamples(change func(*history.NodeSample)) {
	r.NodeSamples = nil
	for round := range 24 {
		at := time.Duration(round+1) * history.SegmentDuration / 2
		for _, node := range r.Nodes {
			sample := history.NodeSample{Interval: history.Interval{Start: at, End: at}, Node: node.Name, Round: round}
			if node.Tier == history.TierEdge && at > 7*time.Second {
				change(&sample)
			}
			r.NodeSamples = append(r.NodeSamples, sample)
		}
	}
}

func (r mutableRecord) replaceInPlaylist(old, replacement string) {
	text := &r.Playlists[r.findExchange(history.RoleViewer, history.ResourcePlaylist).PlaylistIndex]
	*text = strings.Replace(*text, old, replacement, 1)
}

// delayViewers makes every segment arrive later at the viewers.
func (r mutableRecord) delayViewers(delay time.Duration) {
	for index := range r.Exchanges {
		if exchange := &r.Exchanges[index]; exchange.Role == history.RoleViewer && exchange.Resource == history.ResourceSegment {
			exchange.End += delay
		}
	}
}

// addFault claims a fault from 4 s to 11 s.
func (r mutableRecord) addFault(kind history.FaultKind, target string) {
	interval := history.Interval{Start: 4 * time.Second, End: 11 * time.Second}
	r.Faults = append(r.Faults, history.Fault{Interval: interval, Stopped: interval, Kind: kind, Target: target})
}

// delayDuringFault returns a bug that adds delay to every segment, beside a fault of kind on target.
func delayDuringFault(kind history.FaultKind, target string, delay time.Duration) func(mutableRecord) {
	return func(r mutableRecord) {
		r.addFault(kind, target)
		r.delayViewers(delay)
	}
}

// addOtherStreamFault claims that a publisher that carries only another stream failed throughout the run.
func (r mutableRecord) addOtherStreamFault() {
	r.Uploads = append(r.Uploads, history.Upload{Track: history.Track{Stream: "other"}, Publisher: "publisher-2"})
	r.Faults = append(r.Faults, history.Fault{Interval: history.Interval{End: r.IngestEnd}, Kind: history.FaultKill, Target: "publisher-2"})
}

// recordBug is a defect that is planted in a recorded history.
type recordBug struct {
	name, promise, rule string
	apply               func(mutableRecord)
}

func listRecordBugs() []recordBug {
	const viewer, segment = history.RoleViewer, history.ResourceSegment
	return []recordBug{
		{"bytes of another stream", "P1", "uploaded-bytes", func(r mutableRecord) { r.changeUploads(func(u *history.Upload) { u.Stream = "other" }) }},
		{"close-delimited body", "P1", "framed", func(r mutableRecord) { r.findExchange(viewer, segment).CloseDelimited = true }},
		{"number reused", "P1", "one-body-per-number", func(r mutableRecord) { r.findExchange(viewer, segment).MSN-- }},
		{"saved number reused after a split", "P3", "stable-entry", func(r mutableRecord) {
			r.Faults = []history.Fault{{Kind: history.FaultSplit, Interval: history.Interval{End: r.IngestEnd}}}
			r.replaceInPlaylist(".m4s", "-other.m4s")
		}},
		{"old initialization section", "P1", "matching-initialization", func(r mutableRecord) { r.changeUploads(func(u *history.Upload) { u.Run++ }) }},
		{"saved with one origin down", "P2", "saved-on-two", func(r mutableRecord) { r.addFault(history.FaultKill, "origin-2") }},
		{"never saved", "P2", "becomes-saved", func(r mutableRecord) {
			for index := range r.PublisherSamples {
				r.PublisherSamples[index].Saved = nil
			}
		}},
		{"saved segment lost", "P2", "survives-loss", func(r mutableRecord) {
			exchange := r.findExchange(history.RoleAudit, segment)
			exchange.Role, exchange.Status = history.RoleRecoveryAudit, 404
		}},
		{"winner's segment lost after a split", "P2", "survives-loss", func(r mutableRecord) {
			r.Faults = []history.Fault{{Kind: history.FaultSplit, Interval: history.Interval{End: r.IngestEnd}}}
			exchange := r.findExchange(history.RoleAudit, segment)
			exchange.Role, exchange.Status = history.RoleRecoveryAudit, 404
		}},
		{"saved segment gets 404 in an outage", "P2", "file-found", func(r mutableRecord) {
			r.Faults = []history.Fault{{Kind: history.FaultOutage, Interval: history.Interval{End: r.IngestEnd}}}
			r.findExchange(history.RoleAudit, segment).Status = 404
		}},
		{"playlist gets 404", "P4", "stream-found", func(r mutableRecord) { r.findExchange(viewer, history.ResourcePlaylist).Status = 404 }},
		{"segment dropped by another stream's fault", "P3", "nothing-dropped", func(r mutableRecord) {
			r.changeUploads(func(u *history.Upload) { u.Index++ })
			r.addOtherStreamFault()
		}},
		{"delayed by another stream's fault", "P5", "six-seconds", func(r mutableRecord) {
			r.delayViewers(6 * time.Second)
			r.addOtherStreamFault()
		}},
		{"viewer skips a number", "P3", "viewer-sequence", func(r mutableRecord) { r.findExchange(viewer, segment).MSN++ }},
		{"viewer skips a number before a split heals", "P3", "viewer-sequence", func(r mutableRecord) {
			r.Faults = []history.Fault{{Kind: history.FaultSplit, Interval: history.Interval{End: r.IngestEnd + time.Minute}}}
			r.findExchange(viewer, segment).MSN++
		}},
		{"early end", "P3", "never-ends", func(r mutableRecord) { r.replaceInPlaylist("#EXTINF", "#EXT-X-ENDLIST\n#EXTINF") }},
		{"entry changes", "P3", "stable-entry", func(r mutableRecord) { r.replaceInPlaylist("#EXTINF:", "#EXTINF:1") }},
		{"segments replayed", "P3", "content-order", func(r mutableRecord) {
			r.changeUploads(func(u *history.Upload) { u.Captured.Start -= 2 * history.TickDuration })
		}},
		{"restart without discontinuity", "P3", "one-discontinuity", func(r mutableRecord) {
			r.addFault(history.FaultEncoder, "publisher-1")
			r.changeUploads(func(u *history.Upload) { u.Run++ })
		}},
		{"segment dropped", "P3", "nothing-dropped", func(r mutableRecord) { r.changeUploads(func(u *history.Upload) { u.Index++ }) }},
		{"variants drift apart", "P3", "aligned-variants", func(r mutableRecord) {
			r.changeUploads(func(u *history.Upload) { u.Index += len(u.Rendition) - len("360p") })
		}},
		{"audio dated by its number", "P3", "aligned-dates", func(r mutableRecord) {
			r.changeAudioUploads(func(u *history.Upload) { u.MediaTime.Start += 41 * time.Millisecond })
		}},
		{"audio of another run", "P3", "aligned-discontinuities", func(r mutableRecord) { r.changeAudioUploads(func(u *history.Upload) { u.Run++ }) }},
		{"discontinuity in subtitles only", "P3", "aligned-discontinuities", func(r mutableRecord) {
			for index, text := range r.Playlists {
				if strings.Contains(text, ".vtt") {
					r.Playlists[index] = strings.Replace(text, "#EXTINF", "#EXT-X-DISCONTINUITY\n#EXTINF", 1)
				}
			}
		}},
		{"rounded duration", "P3", "true-duration", func(r mutableRecord) {
			r.changeAudioUploads(func(u *history.Upload) { u.MediaTime.End += 40 * time.Millisecond })
		}},
		{"subtitles of a batch dropped", "A", "published-or-reported", func(r mutableRecord) {
			dropped := r.Uploads[slices.IndexFunc(r.Uploads, func(u history.Upload) bool { return u.GetKind() == history.KindSubtitles })]
			dropped.Digest++
			r.Problems = nil // The other planted streams overflow the list.
			r.Uploads, r.IngestEnd = append(r.Uploads, dropped), max(r.IngestEnd, dropped.End+7*time.Second)
		}},
		{"audio freezes", "P5", "six-seconds", func(r mutableRecord) {
			r.Exchanges = slices.DeleteFunc(r.Exchanges, func(e history.Exchange) bool { return e.GetKind() == history.KindAudio })
			r.Sessions[0].Kind, r.Sessions[0].Start = history.KindAudio, 0
		}},
		{"join without subtitles", "P4", "subtitles-listed", func(r mutableRecord) {
			join := r.findExchange(viewer, history.ResourcePlaylist)
			join.Resource, join.Start = history.ResourceJoin, r.IngestEnd
		}},
		{"two discontinuities for one restart", "P3", "one-discontinuity", func(r mutableRecord) {
			uri := r.findExchange(viewer, segment).URI
			for index, text := range r.Playlists {
				r.Playlists[index] = strings.Replace(text, uri, "#EXT-X-DISCONTINUITY\n#EXT-X-DISCONTINUITY\n"+uri, 1)
			}
		}},
		{"malformed playlist", "P4", "well-formed", func(r mutableRecord) { r.replaceInPlaylist("#EXTM3U", "") }},
		{"connection reset", "P4", "deliverable", func(r mutableRecord) { r.findExchange(history.RoleProbe, segment).Error = "connection reset" }},
		{"just over six seconds", "P5", "six-seconds", delayDuringFault(history.FaultPause, "shield-1", 6*time.Second)},
		{"nobody admitted", "P5", "viewers-played", func(r mutableRecord) { r.Sessions = nil }},
		{"stall under overload", "P6", "no-stall", delayDuringFault(history.FaultOverload, "", 2500*time.Millisecond)},
		{"own rendition held back", "P6", "watching-not-refused", func(r mutableRecord) {
			exchange := r.findExchange(viewer, segment)
			exchange.Rendition, exchange.Status, exchange.Reason = "360p", 429, history.ReasonSwitchHeld
		}},
		{"join redirected by a paused edge", "P6", "refusal-form", func(r mutableRecord) {
			exchange := r.findExchange(viewer, segment)
			exchange.Resource, exchange.Status = history.ResourceJoin, 302
			r.addFault(history.FaultPause, exchange.Node)
		}},
		{"limit ignored", "P6", "join-limit", func(r mutableRecord) { r.JoinLimit = 2 }},
		{"one extra fetch", "P7", "fetched-once", func(r mutableRecord) { r.changeEdgeSamples(func(s *history.NodeSample) { s.Fetches++ }) }},
		{"fetch that only the parent counts", "P7", "both-ends-agree", func(r mutableRecord) { r.changeEdgeSamples(func(s *history.NodeSample) { s.Sent++ }) }},
		{"two extra bodies for one retry", "P7", "both-ends-agree", func(r mutableRecord) {
			r.changeEdgeSamples(func(s *history.NodeSample) { s.Sent, s.Retries = 2, 1 })
		}},
		{"retry without a failure", "P7", "retry-has-cause", func(r mutableRecord) { r.changeEdgeSamples(func(s *history.NodeSample) { s.Retries++ }) }},
		{"more fetches than segments", "P7", "no-more-than-published", func(r mutableRecord) {
			r.Exclusive = true
			r.changeEdgeSamples(func(s *history.NodeSample) { s.Fetches, s.Stored = len(r.Uploads), len(r.Uploads) })
		}},
		{"uncounted traffic", "P7", "bytes-on-the-wire", func(r mutableRecord) {
			r.Exclusive = true
			r.changeEdgeSamples(func(s *history.NodeSample) { s.ReceivedBytes = 10 << 20 })
		}},
		{"crash", "H", "no-incident", func(r mutableRecord) { r.Incidents = []history.Incident{{Process: "edge-1", Message: "exited"}} }},
		{"slow failover", "T", "parent-fault-delay", delayDuringFault(history.FaultKill, "shield-1", 2500*time.Millisecond)},
		{"slow without a fault", "T", "healthy-delay", func(r mutableRecord) { r.delayViewers(1600 * time.Millisecond) }},
		{"slow move from a crashed edge", "T", "edge-crash-delay", delayDuringFault(history.FaultKill, "edge-1", 2600*time.Millisecond)},
		{"slow move from a hung edge", "T", "edge-hang-delay", delayDuringFault(history.FaultPause, "edge-1", 3600*time.Millisecond)},
		{"slow takeover", "T", "takeover-delay", func(r mutableRecord) {
			r.Uploads = append(r.Uploads, history.Upload{Track: r.Uploads[0].Track, Publisher: "publisher-2"})
			delayDuringFault(history.FaultKill, "publisher-1", 4600*time.Millisecond)(r)
		}},
		{"slow without a fault log", "T", "unknown-fault-delay", delayDuringFault(history.FaultUnknown, "", 4600*time.Millisecond)},
		{"cascading failover", "T", "no-spurious-failover", func(r mutableRecord) {
			r.addFault(history.FaultKill, "origin-1")
			r.changeEdgeSamples(func(s *history.NodeSample) { s.Failovers++ })
		}},
	}
}
