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
	// maxStaleCount is how many segments a cached playlist may lack. One that goes back further is from a restart.
	maxStaleCount = 2
	// maxIdentityCount is the number of newest segments that a cursor remembers.
	maxIdentityCount = 16
)

// progress tells how a playlist relates to the previous ones.
type progress int

const (
	progressContinues progress = iota
	progressIsStale
	progressRestarts
)

// identity distinguishes two segments with one MSN. It omits what a session or a signature adds to a URI.
type identity struct {
	fileName string
	duration time.Duration
	date     time.Time
}

func getIdentity(entry playlist.Entry) identity {
	name, _, _ := strings.Cut(entry.URI, "?")
	return identity{strings.Clone(path.Base(name)), entry.Duration, entry.ProgramDateTime}
}

func (i identity) conflictsWith(other identity) bool {
	return i.fileName != other.fileName || !i.date.IsZero() && !other.date.IsZero() && i.date.Sub(other.date).Abs() > i.duration/2
}

// cursor is the position up to which one media playlist has been relayed. It does no I/O.
type cursor struct {
	// isResumed is true until the first playlist if an earlier process published nextMSN. That segment is fetched again,
	// and the sequencer drops it unless its bytes show that the origin has restarted.
	isResumed bool
	// nextMSN is the first segment that is not complete, and partCount the number of its parts that are.
	nextMSN   uint64
	partCount int
	// restartCount is part of the local paths, so that hlspush also sees each restart.
	restartCount int
	hasEnded     bool
	// identities is keyed by MSN. It is nil before the first playlist.
	identities map[uint64]identity
}

// applyPlaylist moves the cursor into media, which has an entry, unless media is stale.
func (c *cursor) applyPlaylist(media *playlist.Media) progress {
	firstMSN, endMSN := media.Entries[0].MSN, media.Entries[len(media.Entries)-1].MSN+1
	result := c.classifyPlaylist(media, endMSN)
	switch {
	case result == progressIsStale:
		return result
	case c.isResumed && result == progressContinues:
		*c = cursor{nextMSN: max(c.nextMSN, endMSN-min(endMSN, maxResumedCount)), restartCount: 1, identities: map[uint64]identity{}}
	case c.identities == nil, result == progressRestarts:
		*c = cursor{nextMSN: endMSN - min(endMSN, initialSegmentCount), restartCount: c.restartCount + 1, identities: map[uint64]identity{}}
	}
	if c.nextMSN < firstMSN {
		c.nextMSN, c.partCount = firstMSN, 0
	}
	for _, entry := range media.Entries[max(0, len(media.Entries)-maxIdentityCount):] {
		c.identities[entry.MSN] = getIdentity(entry)
	}
	maps.DeleteFunc(c.identities, func(msn uint64, _ identity) bool { return msn+maxIdentityCount < endMSN })
	c.hasEnded = media.EndList
	return result
}

func (c *cursor) classifyPlaylist(media *playlist.Media, endMSN uint64) progress {
	for _, entry := range media.Entries {
		if knownIdentity, isKnown := c.identities[entry.MSN]; isKnown && !entry.Gap && knownIdentity.conflictsWith(getIdentity(entry)) {
			return progressRestarts
		}
	}
	_, regresses := c.identities[endMSN]
	switch {
	case endMSN+maxStaleCount < c.nextMSN:
		return progressRestarts
	case regresses, c.isResumed && endMSN <= c.nextMSN, c.hasEnded && !media.EndList && endMSN == c.nextMSN:
		return progressIsStale
	}
	return progressContinues
}
