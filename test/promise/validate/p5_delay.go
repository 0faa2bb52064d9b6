package validate

import (
	"cmp"
	"slices"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// maximumDelay is the limit of P5.
const maximumDelay = 6 * time.Second

// delivery says how far one viewer was behind one round of uploads.
type delivery struct {
	session *history.Session
	round
	// delay ends when the viewer has received media captured after capturedAt. If it
	// never did, it ends with the session and receipt is nil.
	delay   time.Duration
	receipt *history.Exchange
}

func (d delivery) getEnd() time.Duration { return d.ingestedAt + d.delay }

func (d delivery) usesCDN() bool {
	return d.session.Home == history.CDNNode || d.receipt != nil && d.receipt.Node == history.CDNNode
}

// getPollDelay returns what polling adds to the delay, in the viewer and in a cache.
func (d delivery) getPollDelay() time.Duration {
	if d.session.PollInterval > 0 && d.usesCDN() {
		return d.session.PollInterval + polledPlaylistLifetime
	}
	return d.session.PollInterval
}

// listDeliveries measures against what the encoders sent, not against what the
// cluster published, so that a stream that freezes anywhere counts as late.
func (x *index) listDeliveries() []delivery {
	rounds := map[bool][]round{false: x.listRounds(x.Uploads), true: x.listRounds(x.Parts)}
	var deliveries []delivery
	for i := range x.Sessions {
		session := &x.Sessions[i]
		exchanges := x.exchangesByClient[session.Client]
		for _, round := range rounds[session.UsesParts] {
			if round.stream != session.Stream || round.kind != session.Kind || !session.Overlaps(round.ingestedAt, round.ingestedAt) {
				continue
			}
			d := delivery{session: session, round: round}
			for ; len(exchanges) > 0; exchanges = exchanges[1:] {
				if upload := x.getMediaUpload(exchanges[0]); upload != nil && upload.Captured.End > round.capturedAt {
					d.receipt = exchanges[0]
					break
				}
			}
			if d.delay = session.End - d.ingestedAt; d.receipt != nil {
				d.delay = d.receipt.End - d.ingestedAt
			}
			deliveries = append(deliveries, d)
		}
	}
	return deliveries
}

// position identifies the corresponding segments of all renditions of one kind.
type position struct {
	stream     string
	kind       history.Kind
	capturedAt time.Duration
}

// round is a position of which one publisher accepted every rendition.
type round struct {
	position
	// ingestedAt is the start of the first upload.
	ingestedAt time.Duration
}

// listRounds returns the rounds of uploads in order of capture. Subtitles count only if they
// were published, because the standby's batch may precede the writer's by seconds.
func (x *index) listRounds(uploads []history.Upload) []round {
	type source struct {
		position
		publisher string
	}
	starts, isCounted, renditionCounts := map[source][]time.Duration{}, map[history.Track]bool{}, map[position]int{}
	for i, upload := range uploads {
		kind := upload.GetKind()
		if !isCounted[upload.Track] {
			isCounted[upload.Track] = true
			renditionCounts[position{stream: upload.Stream, kind: kind}]++
		}
		if upload.Accepted && !upload.Initialization && (kind != history.KindSubtitles || x.isReceived[&uploads[i]]) {
			key := source{position{upload.Stream, kind, upload.Captured.Start}, upload.Publisher}
			starts[key] = append(starts[key], upload.Start)
		}
	}
	var rounds []round
	for key, instants := range starts {
		if len(instants) == renditionCounts[position{stream: key.stream, kind: key.kind}] {
			rounds = append(rounds, round{key.position, slices.Min(instants)})
		}
	}
	slices.SortFunc(rounds, func(a, b round) int {
		return cmp.Or(cmp.Compare(a.capturedAt, b.capturedAt), cmp.Compare(a.stream, b.stream), cmp.Compare(a.kind, b.kind), cmp.Compare(a.ingestedAt, b.ingestedAt))
	})
	return slices.CompactFunc(rounds, func(a, b round) bool { return a.position == b.position })
}

// isTolerated reports whether P5 covers d: there is no outage and, unless the
// stream has a standby, its only encoder and publisher work.
func (x *index) isTolerated(d delivery) bool {
	return !x.hasFault(d.ingestedAt-recoveryAllowance, d.ingestedAt+min(d.delay, maximumDelay), func(fault history.Fault) bool {
		return fault.IsOutage() || !x.hasStandby(d.stream) && fault.Kind != history.FaultUnknown && x.isIngestFault(fault, d.session.Stream)
	})
}

// validateDelay checks P5: every viewer is at most 6 s behind every round.
func validateDelay(x *index, result *Result) {
	for _, d := range x.deliveries {
		if x.isTolerated(d) {
			requireDelay(result, "six-seconds", d, maximumDelay)
		}
	}
	validateTakeovers(x, result, "standby-takes-over", replacementTimeout)
	result.require("viewers-played", len(x.deliveries) > 0, x.IngestEnd, "no viewer was admitted while an encoder's uploads were accepted")
}

// replacementTimeout is the duration of the longest fault of an encoder.
const replacementTimeout = 9 * history.TickDuration

// validateTakeovers checks, as rule, that a healthy standby replaces a failing encoder within
// timeout. A slow one would need longer than its fault lasts to fall maximumDelay behind.
func validateTakeovers(x *index, result *Result, rule string, timeout time.Duration) {
	for _, fault := range x.Faults {
		deadline := fault.Start + timeout
		if fault.Kind != history.FaultEncoder || fault.End < deadline {
			continue
		}
		for _, track := range x.listTracks() {
			isStandbyFailing := x.hasFault(fault.Start, deadline, func(other history.Fault) bool {
				return other.Target != fault.Target && x.isIngestFault(other, track.Stream)
			})
			// The lease counts renditions, so it outlasts the loss of audio that is within the variants.
			keepsRenditions := fault.Detail == history.DetailWithoutAudio && x.published[history.Track{Stream: track.Stream, Rendition: string(history.KindAudio)}] == nil
			if track.GetKind() != history.KindSubtitles && x.hasStandby(track.Stream) && !isStandbyFailing && !keepsRenditions {
				result.require(rule, x.findNewestPublisher(track, deadline) != fault.Target, deadline,
					"%s still comes from %s, %v after the start of: %v", track, fault.Target, timeout, fault)
			}
		}
	}
}

func requireDelay(result *Result, rule string, d delivery, limit time.Duration) {
	result.require(rule, d.delay <= limit, d.ingestedAt, "%s (home %s, poll interval %v) was %.2fs behind the %s captured from %.3fs of %s, limit %v; receipt: %v",
		d.session.Client, d.session.Home, d.session.PollInterval, d.delay.Seconds(), d.kind, d.capturedAt.Seconds(), d.session.Stream, limit, d.receipt)
}

// findWorstDelay returns the longest delay that P5 covers among the rounds of interval.
func (x *index) findWorstDelay(interval history.Interval) time.Duration {
	var worst time.Duration
	for _, d := range x.deliveries {
		if d.delay > worst && d.session.PollInterval == 0 && interval.Overlaps(d.ingestedAt, d.getEnd()) && x.isTolerated(d) {
			worst = d.delay
		}
	}
	return worst
}
