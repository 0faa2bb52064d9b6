package validate

import (
	"math"
	"time"

	"github.com/segrelay/segrelay/test/promise/history"
)

// maximumDelay is the limit of P5.
const maximumDelay = 6 * time.Second

// delivery says how far one viewer was behind one tick of ingest.
type delivery struct {
	session *history.Session
	tick    int
	// ingestedAt is the start of the tick's first upload.
	ingestedAt time.Duration
	// delay ends when the viewer has received that tick or a later one. If it
	// never did, it ends with the session and receipt is nil.
	delay   time.Duration
	receipt *history.Exchange
	// hasStandby is true if the stream has a second encoder.
	hasStandby bool
}

func (d delivery) getEnd() time.Duration { return d.ingestedAt + d.delay }

// listDeliveries measures against what the encoders sent, not against what the
// cluster published, so that a stream that freezes anywhere counts as late.
func (x *index) listDeliveries() []delivery {
	ingest := x.indexIngest()
	var deliveries []delivery
	for i := range x.Sessions {
		session := &x.Sessions[i]
		stream, exchanges := ingest[session.Stream], x.exchangesByClient[session.Client]
		if stream == nil {
			continue
		}
		for _, tick := range stream.ticks {
			d := delivery{session: session, tick: tick, ingestedAt: stream.ingestedAt[tick], hasStandby: len(stream.publishers) > 1}
			if d.ingestedAt < session.Start || d.ingestedAt > session.End {
				continue
			}
			for ; len(exchanges) > 0; exchanges = exchanges[1:] {
				if upload := x.getSegmentUpload(exchanges[0]); upload != nil && upload.Tick >= tick {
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

// streamIngest lists the ticks of which a publisher accepted every rendition.
type streamIngest struct {
	ticks      []int
	ingestedAt map[int]time.Duration
	publishers map[string]bool
}

func (x *index) indexIngest() map[string]*streamIngest {
	type round struct {
		stream, publisher string
		tick              int
	}
	rounds, renditions := map[round][]time.Duration{}, map[string]map[string]bool{}
	ingest := map[string]*streamIngest{}
	for _, upload := range x.Uploads {
		if ingest[upload.Stream] == nil {
			ingest[upload.Stream] = &streamIngest{ingestedAt: map[int]time.Duration{}, publishers: map[string]bool{}}
			renditions[upload.Stream] = map[string]bool{}
		}
		ingest[upload.Stream].publishers[upload.Publisher], renditions[upload.Stream][upload.Rendition] = true, true
		if upload.Accepted && !upload.Initialization {
			key := round{upload.Stream, upload.Publisher, upload.Tick}
			rounds[key] = append(rounds[key], upload.Start)
		}
	}
	for key, starts := range rounds {
		if len(starts) < len(renditions[key.stream]) {
			continue
		}
		earliest, found := ingest[key.stream].ingestedAt[key.tick]
		if !found {
			earliest = math.MaxInt64
		}
		for _, start := range starts {
			earliest = min(earliest, start)
		}
		ingest[key.stream].ingestedAt[key.tick] = earliest
	}
	for _, stream := range ingest {
		stream.ticks = sortKeys(stream.ingestedAt)
	}
	return ingest
}

// isTolerated reports whether P5 covers d: there is no outage and, unless the
// stream has a standby, its only encoder and publisher work.
func (x *index) isTolerated(d delivery) bool {
	return !x.hasFault(d.ingestedAt-recoveryAllowance, d.ingestedAt+min(d.delay, maximumDelay), func(fault history.Fault) bool {
		return fault.IsOutage() || !d.hasStandby && fault.Kind != history.FaultUnknown && x.isIngestFault(fault, d.session.Stream)
	})
}

// validateDelay checks P5: every viewer is at most 6 s behind every tick.
func validateDelay(x *index, result *Result) {
	for _, d := range x.deliveries {
		if x.isTolerated(d) {
			requireDelay(result, "six-seconds", d, maximumDelay)
		}
	}
	result.require("viewers-played", len(x.deliveries) > 0, x.IngestEnd, "no viewer was admitted while an encoder's uploads were accepted")
}

func requireDelay(result *Result, rule string, d delivery, limit time.Duration) {
	result.require(rule, d.delay <= limit, d.ingestedAt, "%s (home %s, poll interval %v) was %.2fs behind tick %d of %s, limit %v; receipt: %v",
		d.session.Client, d.session.Home, d.session.PollInterval, d.delay.Seconds(), d.tick, d.session.Stream, limit, d.receipt)
}

// findWorstDelay returns the longest delay that P5 covers among the ticks of interval.
func (x *index) findWorstDelay(interval history.Interval) time.Duration {
	var worst time.Duration
	for _, d := range x.deliveries {
		if d.delay > worst && d.session.PollInterval == 0 && interval.Overlaps(d.ingestedAt, d.getEnd()) && x.isTolerated(d) {
			worst = d.delay
		}
	}
	return worst
}
