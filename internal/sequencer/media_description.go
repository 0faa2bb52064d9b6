package sequencer

import (
	"cmp"
	"maps"

	"github.com/segrelay/segrelay/internal/segment"
)

// intervals is the part of epochState from which records get their broadcast and period.
type intervals struct {
	// broadcast is zero before the stream's first record and after its end.
	broadcast segment.Interval
	// periodsBySequence holds the periods of the newest historyLength discontinuity sequence numbers.
	periodsBySequence map[uint64]segment.Period
}

// restoreIntervals continues the broadcast and the period of head, which an earlier epoch sealed. newest is the newest of those heads.
func (i *intervals) restoreIntervals(head, newest *segment.Record) {
	if newest.Kind != segment.KindEnd {
		i.broadcast = newest.Media.Broadcast
	}
	if head.Media.Period.ID != "" {
		i.addPeriod(head.DiscontinuitySequence, head.Media.Period)
	}
}

func (i *intervals) addPeriod(sequence uint64, added segment.Period) {
	if i.periodsBySequence == nil {
		i.periodsBySequence = map[uint64]segment.Period{}
	}
	i.periodsBySequence[sequence] = added
	maps.DeleteFunc(i.periodsBySequence, func(other uint64, _ segment.Period) bool { return other+historyLength < sequence })
}

// describeMedia sets record.Media, except for the tracks. The first record of a broadcast or period, in any rendition, defines it.
func (i *intervals) describeMedia(record *segment.Record) {
	started := segment.Interval{ID: segment.FormatIntervalID(record.Epoch, record.DiscontinuitySequence), Start: record.ProgramDateTime}
	current, isKnown := i.periodsBySequence[record.DiscontinuitySequence]
	if !isKnown {
		current = segment.Period{Interval: started}
		if main, isPresent := record.Media.GetMainTrack(); isPresent {
			current.DecodeTime = new(main.GetStart())
		}
		i.addPeriod(record.DiscontinuitySequence, current)
	}
	i.broadcast = cmp.Or(i.broadcast, started)
	record.Media.Broadcast, record.Media.Period = i.broadcast, current
}
