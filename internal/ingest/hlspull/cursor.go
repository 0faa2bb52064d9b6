package hlspull

import (
	"maps"
	"path"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
)

const (
	// initialSegmentCount is the number of listed segments with which a new stream starts, as a player would.
	initialSegmentCount = 3
	// maxResumedCount bounds the segments with which a resumed stream starts. It is the default length of a playlist.
	maxResumedCount = 30
	// maxStaleCount is how many segments a playlist may lack before it is checked for a restart.
	maxStaleCount = 2
	// maxInitialCount bounds the entries of the first playlist that a poll finds after an encoder's restart.
	maxInitialCount = 2
	// maxIdentityCount and maxChecksumCount are the numbers of newest segments whose listings and bytes a cursor remembers.
	maxIdentityCount, maxChecksumCount = 16, 1024
)

// progress tells how a playlist relates to the previous ones.
type progress int

const (
	progressContinues progress = iota
	progressIsStale
	progressRestarts
	// progressRepeats is a playlist that is either from a cache, or from an encoder that restarted with the same file names.
	progressRepeats
)

// identity distinguishes two segments with one MSN. It omits what a session or a signature adds to a URI.
type identity struct {
	// fileName is "" if it belongs to an earlier session.
	fileName string
	duration time.Duration
	date     time.Time
}

func getIdentity(entry playlist.Entry) identity {
	name, _, _ := strings.Cut(entry.URI, "?")
	return identity{strings.Clone(path.Base(name)), entry.Duration, entry.ProgramDateTime}
}

func (i identity) conflictsWith(other identity) bool {
	return i.fileName != "" && i.fileName != other.fileName || !i.date.IsZero() && !other.date.IsZero() && i.date.Sub(other.date).Abs() > i.duration/2
}

// cursor is the position up to which one media playlist has been relayed. It does no I/O.
type cursor struct {
	// isResumed is true until the first playlist if an earlier process published nextMSN. That segment is fetched again,
	// and the sequencer drops it unless its bytes show that the origin has restarted.
	isResumed bool
	// nextMSN is the first segment that is not complete, and partCount the number of its parts that are.
	nextMSN   uint64
	partCount int
	// restartCount numbers the runs from 1.
	restartCount int
	hasEnded     bool
	// entryCount is the length of the last playlist.
	entryCount int
	// identities is keyed by MSN. It is nil before the first playlist.
	identities map[uint64]identity
	// checksums holds those of the segments that were fetched whole, by MSN.
	checksums map[uint64]uint64
	// rangeMSNs and newestRange describe the newest segments of a playlist for which listByteRanges has a result.
	rangeMSNs   map[byteRange]uint64
	newestRange byteRange
}

// forgetFileNames lets the next playlist name the known segments differently.
func (c *cursor) forgetFileNames() {
	for msn, known := range c.identities {
		known.fileName = ""
		c.identities[msn] = known
	}
}

func getEndMSN(media *playlist.Media) uint64 { return media.Entries[len(media.Entries)-1].MSN + 1 }

func (c *cursor) moveInto(media *playlist.Media, hasRestarted bool) {
	firstMSN, endMSN := media.Entries[0].MSN, getEndMSN(media)
	if c.identities == nil || hasRestarted {
		nextMSN := endMSN - min(endMSN, initialSegmentCount)
		if c.isResumed && !hasRestarted {
			nextMSN = max(c.nextMSN, endMSN-min(endMSN, maxResumedCount))
		} else if !hasRestarted {
			nextMSN = max(c.nextMSN, nextMSN) // See follower.awaitsProgress.
		}
		*c = cursor{
			nextMSN: nextMSN, restartCount: c.restartCount + 1,
			identities: map[uint64]identity{}, checksums: map[uint64]uint64{}, rangeMSNs: map[byteRange]uint64{},
		}
	}
	if c.nextMSN < firstMSN {
		c.nextMSN, c.partCount = firstMSN, 0
	}
	for _, entry := range media.Entries[max(0, len(media.Entries)-maxIdentityCount):] {
		c.identities[entry.MSN] = getIdentity(entry)
	}
	maps.DeleteFunc(c.identities, func(msn uint64, _ identity) bool { return msn+maxIdentityCount < endMSN })
	maps.DeleteFunc(c.checksums, func(msn, _ uint64) bool { return msn+maxChecksumCount < endMSN })
	c.hasEnded, c.entryCount = media.EndList, len(media.Entries)
}

func (c *cursor) classifyPlaylist(media *playlist.Media) progress {
	endMSN := getEndMSN(media)
	for _, entry := range media.Entries {
		if knownIdentity, isKnown := c.identities[entry.MSN]; isKnown && !entry.Gap && knownIdentity.conflictsWith(getIdentity(entry)) {
			return progressRestarts
		}
	}
	_, regresses := c.identities[endMSN]
	newestDate, isFarBehind := c.identities[c.nextMSN-1].date, endMSN+maxStaleCount < c.nextMSN
	// Only a new encoder process reopens a playlist or starts with a short one. Its numbers may come from the clock.
	isNewPlaylist := c.hasEnded && !media.EndList || len(media.Entries) <= maxInitialCount && len(media.Entries)+1 < c.entryCount
	switch {
	case isNewPlaylist && media.Entries[0].MSN >= c.nextMSN:
		return progressRestarts
	case isFarBehind && (c.isResumed || !newestDate.IsZero() && media.Entries[len(media.Entries)-1].ProgramDateTime.After(newestDate)):
		return progressRestarts
	case isFarBehind, regresses && len(media.Entries) <= maxInitialCount:
		return progressRepeats
	case regresses, c.isResumed && endMSN <= c.nextMSN, c.hasEnded && !media.EndList && endMSN == c.nextMSN:
		return progressIsStale
	}
	return progressContinues
}

func (c *cursor) getPosition() position { return position{c.nextMSN, c.partCount} }
