package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/failover"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/writer"
	"github.com/segrelay/segrelay/internal/segment"
)

// invariant names one check.
type invariant string

// These hold under every fault.
const (
	invariantAppendOnly    invariant = "a playlist only slides forward, and what it lists is fetchable"
	invariantDiscontinuity invariant = "a discontinuity separates the media of two epochs"
	invariantWriteOnce     invariant = "an epoch has one writer, which uses each MSN once"
	invariantFence         invariant = "an origin refuses a writer after it has accepted a later one"
	invariantSavedIsTrue   invariant = "a segment reported as saved was durable on both origins"
	invariantSavedSurvives invariant = "a saved segment stays fetchable on an origin whose disk is intact"
	invariantSavedIsFinal  invariant = "no new epoch reuses a saved MSN while both disks are intact"
	invariantIncrement     invariant = "an expanded incremental inventory equals the complete one"
	invariantCatchUp       invariant = "an origin holds what its healthy peer held before it is ready"
	invariantTimer         invariant = "a writer that needs no tick does nothing at one"
	invariantConvergence   invariant = "after the faults, one writer's segments reach every node and are saved"
)

// These hold in the scenarios that enable them.
const (
	invariantNoFork     invariant = "all shields list the same record for each MSN, and skip none"
	invariantNoTakeover invariant = "a healthy writer keeps its epoch"
	invariantNoFailover invariant = "no shield leaves a healthy origin"
	invariantNoDenial   invariant = "a recovering origin denies no saved segment that its peer holds"
	invariantFreshness  invariant = "every shield lists a recent segment"
	invariantTakeover   invariant = "the standby replaces a writer that does not keep up"
	invariantNoFlapping invariant = "two slow publishers replace each other at most once"
)

type violation struct {
	invariant invariant
	detail    string
}

type recordKey struct {
	rendition string
	msn       uint64
}

// checks holds the history against which the invariants are checked.
type checks struct {
	violation *violation
	isEnabled map[invariant]bool
	// onlyInvariant, if set, keeps a violation of another invariant from ending the run.
	onlyInvariant invariant

	sealed       map[recordKey][]*segment.Segment
	sealedAt     map[*segment.Segment]time.Duration
	saved        []*segment.Segment
	isSaved      map[*segment.Segment]bool
	listed       map[recordKey]*segment.Segment
	writers      map[segment.Epoch]*publisherProcess
	storedEpochs map[*originProcess]segment.Epoch
	hasFork      bool
	// comparesOrigins extends invariantNoFork to the origins' playlists.
	comparesOrigins bool
	// takeoverCount counts the grants while invariantNoFlapping is enabled.
	takeoverCount int
	// maySpoolOverflow permits skipped MSNs, in scenarios in which no standby can replace a late writer.
	maySpoolOverflow bool
}

func newChecks() checks {
	return checks{
		isEnabled: map[invariant]bool{}, sealed: map[recordKey][]*segment.Segment{}, sealedAt: map[*segment.Segment]time.Duration{},
		isSaved: map[*segment.Segment]bool{}, listed: map[recordKey]*segment.Segment{},
		writers: map[segment.Epoch]*publisherProcess{}, storedEpochs: map[*originProcess]segment.Epoch{},
	}
}

func (c *cluster) reportViolation(broken invariant, format string, arguments ...any) {
	if c.violation == nil && (c.onlyInvariant == "" || c.onlyInvariant == broken) {
		c.violation = &violation{broken, fmt.Sprintf("at %v: ", c.elapsed) + fmt.Sprintf(format, arguments...)}
	}
}

func (c *cluster) recordSealed(sealed *segment.Segment) {
	key := recordKey{sealed.Rendition, sealed.MSN}
	for _, other := range c.sealed[key] {
		if other.Epoch == sealed.Epoch {
			c.reportViolation(invariantWriteOnce, "%s was sealed twice", describeSegment(sealed))
		}
	}
	c.sealed[key], c.sealedAt[sealed] = append(c.sealed[key], sealed), c.elapsed
}

func (c *cluster) checkGrant(p *publisherProcess, grant writer.Grant) {
	if c.writers[grant.Epoch] != nil {
		c.reportViolation(invariantWriteOnce, "epoch %s was granted twice", grant.Epoch)
	}
	c.writers[grant.Epoch] = p
	if c.isEnabled[invariantNoFlapping] {
		if c.takeoverCount++; c.takeoverCount > 1 {
			c.reportViolation(invariantNoFlapping, "%s received epoch %s", p.host.name, grant.Epoch)
		}
	}
	if c.isEnabled[invariantNoTakeover] {
		c.reportViolation(invariantNoTakeover, "%s received epoch %s", p.host.name, grant.Epoch)
	}
}

func (c *cluster) checkUpload(o *originProcess, uploaded *segment.Segment, response replication.UploadResponse, sender *publisherProcess) {
	if response.Outcome == replication.OutcomeFenced || response.Outcome == replication.OutcomeUnavailable {
		return
	}
	// A restarted publisher without a grant uploads in the epoch of its spool.
	if sender.grantedEpoch.Compare(c.storedEpochs[o]) < 0 && uploaded.Epoch.Compare(c.storedEpochs[o]) < 0 && sender.grantedEpoch.Counter != 0 {
		c.reportViolation(invariantFence, "%s did not fence %s after a record of epoch %s", o.host.name, describeSegment(uploaded), c.storedEpochs[o])
	}
	if response.Outcome != replication.OutcomeStored {
		return
	}
	if uploaded.Epoch.Compare(c.storedEpochs[o]) > 0 {
		c.storedEpochs[o] = uploaded.Epoch
	}
	if c.originHosts[0].disk.hasLostData || c.originHosts[1].disk.hasLostData {
		return
	}
	for _, other := range c.sealed[recordKey{uploaded.Rendition, uploaded.MSN}] {
		if c.isSaved[other] && other.Epoch.Compare(uploaded.Epoch) < 0 {
			c.reportViolation(invariantSavedIsFinal, "%s replaces the saved %s", describeSegment(uploaded), describeSegment(other))
		}
	}
}

// checkSavedStatus checks the writer's own records in the window that ends at each new saved MSN.
func (c *cluster) checkSavedStatus(p *publisherProcess) {
	statuses := p.writer.BuildStatus().Renditions
	for _, name := range c.renditionNames {
		status := statuses[name]
		savedMSN := status.SavedMSN
		if status.PublishedMSN != nil && *status.PublishedMSN > *status.SealedMSN || savedMSN != nil && (status.PublishedMSN == nil || *savedMSN > *status.PublishedMSN) {
			c.reportViolation(invariantSavedIsTrue, "%s: expected saved <= published <= sealed for %s", p.host.name, name)
		}
		if savedMSN == nil || *savedMSN == p.savedMSNs[name] {
			continue
		}
		p.savedMSNs[name] = *savedMSN
		for msn := *savedMSN + 1 - listedSegments; msn <= *savedMSN; msn++ {
			for _, sealed := range c.sealed[recordKey{name, msn}] {
				// The end of a window that is older than the spool is checked no further than the spool.
				if _, isSpooled := p.disk.isSynced[sealed]; sealed.Epoch != p.grantedEpoch || !isSpooled || c.isSaved[sealed] {
					continue
				}
				c.saved, c.isSaved[sealed] = append(c.saved, sealed), true
				for _, origin := range c.originHosts {
					if !origin.disk.everDurable[sealed] {
						c.reportViolation(invariantSavedIsTrue, "%s reports MSN %d as saved, but %s is not durable on %s", p.host.name, *savedMSN, describeSegment(sealed), origin.name)
					}
				}
			}
		}
	}
}

// checkSavedSegments requires each saved segment from o until its host has received a record one window later.
func (c *cluster) checkSavedSegments(o *originProcess) {
	if o.isDead || !o.replica.IsRecovered() || o.host.disk.hasLostData {
		return
	}
	for _, saved := range c.saved {
		if o.host.disk.highestMSNs[saved.Rendition] >= saved.MSN+listedSegments {
			continue
		}
		if findCached(o.store, saved.Rendition, saved.MSN, saved.FileName()) == nil {
			c.reportViolation(invariantSavedSurvives, "%s lacks %s", o.host.name, describeSegment(saved))
		}
	}
}

// expectRecovery notes what the peer lists as o starts, and returns the check to run when o is ready.
func (c *cluster) expectRecovery(o *originProcess) (check func()) {
	startedAt := c.elapsed
	var expected []*segment.Segment
	if other := c.origins[o.peer]; other != nil && !other.isDead {
		for _, name := range c.renditionNames {
			entries := other.replica.BuildInventory(streamName).Renditions[name].Entries
			for _, entry := range entries[max(0, len(entries)-listedSegments):] {
				expected = append(expected, other.replica.FindSegment(streamName, name, entry.FileName))
			}
		}
	}
	return func() {
		c.checkSavedSegments(o)
		for _, involved := range c.originHosts {
			if involved.faultCount > 0 || involved.disturbedAt > startedAt {
				return
			}
		}
		for _, held := range expected {
			own := o.store.Rendition(streamName, held.Rendition)
			isOutdated := own != nil && (own.Head().Epoch.Compare(held.Epoch) > 0 || own.Head().MSN >= held.MSN+listedSegments)
			if !isOutdated && findCached(o.store, held.Rendition, held.MSN, held.FileName()) == nil {
				c.reportViolation(invariantCatchUp, "%s is ready without %s", o.host.name, describeSegment(held))
			}
		}
	}
}

func (c *cluster) checkFailover(s *shieldProcess, change *failover.Switch) {
	// A writer that fails between its two uploads of a part leaves one origin behind, and only the other can supply it.
	lacksPart := slices.ContainsFunc(c.renditionNames, func(name string) bool {
		open, other := getOpenSegment(c.getStore(c.hosts[change.From]), name), c.getStore(c.hosts[change.To])
		// The last part travels with its segment, which closes it on the other origin.
		held := other.Rendition(streamName, name)
		lacksLastPart := len(open) > 0 && held != nil && held.Head().MSN == open[0].MSN && held.Head().Epoch == open[0].Epoch && len(held.Head().Parts) > len(open)
		return lacksLastPart || len(open) < len(getOpenSegment(other, name))
	})
	if c.isEnabled[invariantNoFailover] && !lacksPart {
		c.reportViolation(invariantNoFailover, "%s left %s: %s", s.host.name, change.From, change.Reason)
	}
}

// checkFreshness requires from store a newest segment that was sealed at most maxAge ago.
func (c *cluster) checkFreshness(broken invariant, owner *host, store *cache.Store, maxAge time.Duration) {
	for _, name := range c.audioVideoNames {
		held := store.Rendition(streamName, name)
		if held == nil || held.Window() == nil {
			c.reportViolation(broken, "%s has no playlist for %s", owner.name, name)
		} else if age := c.elapsed - c.sealedAt[held.Window().Last()]; age > maxAge {
			c.reportViolation(broken, "the newest segment of %s is %s, sealed %v ago", owner.name, describeSegment(held.Window().Last()), age)
		}
	}
}

func (c *cluster) checkConvergence() {
	maxAge := c.getSegmentDuration() + 500*time.Millisecond
	writer := c.findWriter()
	if writer == nil || c.publishers[c.publisherHosts[0]].writer.IsActive() == c.publishers[c.publisherHosts[1]].writer.IsActive() {
		c.reportViolation(invariantConvergence, "expected one active publisher and one standby")
		return
	}
	for _, origin := range c.originHosts {
		c.checkFreshness(invariantConvergence, origin, c.origins[origin].store, maxAge)
	}
	for _, shield := range c.shieldHosts {
		c.checkFreshness(invariantConvergence, shield, c.shields[shield].store, maxAge)
	}
	for _, entry := range c.multivariant.Entries {
		if status := writer.writer.BuildStatus().Renditions[entry.Rendition]; status.SavedMSN == nil || *status.SavedMSN+1 < *status.SealedMSN {
			c.reportViolation(invariantConvergence, "the saved MSN of %s trails the sealed MSN", entry.Rendition)
		}
	}
}

// playlistChecker holds the windows that one process listed last.
type playlistChecker map[string]*cache.Window

func (previousWindows *playlistChecker) check(c *cluster, owner *host, store *cache.Store) {
	if *previousWindows == nil {
		*previousWindows = playlistChecker{}
	}
	for _, name := range c.renditionNames {
		held, previous := store.Rendition(streamName, name), (*previousWindows)[name]
		if c.hasParts && held != nil && held.Window() != nil {
			c.checkParts(owner, held)
		}
		if held == nil || held.Window() == nil || held.Window() == previous {
			continue
		}
		window := held.Window()
		(*previousWindows)[name] = window
		c.log("%s lists from MSN %d to %s", owner.name, window.First().MSN, describeSegment(window.Last()))
		c.checkWindow(owner, store, window)
		if previous != nil {
			c.checkSuccession(owner, previous, window)
		}
	}
}

func (c *cluster) checkWindow(owner *host, store *cache.Store, window *cache.Window) {
	var previousMedia *segment.Segment
	for index, listed := range window.Segments {
		if listed.MSN != window.First().MSN+uint64(index) || findCached(store, listed.Rendition, listed.MSN, listed.FileName()) == nil {
			c.reportViolation(invariantAppendOnly, "%s lists %s at index %d, out of sequence or without holding it", owner.name, describeSegment(listed), index)
		}
		if listed.Kind == segment.KindMedia {
			if previousMedia != nil && previousMedia.GetMediaEpoch() != listed.GetMediaEpoch() && previousMedia.DiscontinuitySequence >= listed.DiscontinuitySequence {
				c.reportViolation(invariantDiscontinuity, "%s lists %s after %s", owner.name, describeSegment(listed), describeSegment(previousMedia))
			}
			previousMedia = listed
		}
		if key := (recordKey{listed.Rendition, listed.MSN}); c.origins[owner] == nil || c.comparesOrigins {
			if other := c.listed[key]; other != nil && other != listed {
				c.hasFork = true
				if c.isEnabled[invariantNoFork] {
					c.reportViolation(invariantNoFork, "%s lists %s, and another shield listed %s", owner.name, describeSegment(listed), describeSegment(other))
				}
			}
			c.listed[key] = listed
		}
	}
}

func (c *cluster) checkSuccession(owner *host, previous, window *cache.Window) {
	first, last := window.First(), window.Last()
	if first.MSN < previous.First().MSN || last.MSN < previous.Last().MSN || last.DiscontinuitySequence < previous.Last().DiscontinuitySequence {
		c.reportViolation(invariantAppendOnly, "%s went back from %s to %s", owner.name, describeSegment(previous.Last()), describeSegment(last))
		return
	}
	for msn := first.MSN; msn <= previous.Last().MSN; msn++ {
		if expected, actual := previous.Segments[msn-previous.First().MSN], window.Segments[msn-first.MSN]; expected != actual {
			c.reportViolation(invariantAppendOnly, "%s replaced %s with %s", owner.name, describeSegment(expected), describeSegment(actual))
		}
	}
	if c.isEnabled[invariantNoFork] && !c.maySpoolOverflow && c.shields[owner] != nil && first.MSN > previous.Last().MSN+1 {
		c.reportViolation(invariantNoFork, "%s skipped from MSN %d to %d", owner.name, previous.Last().MSN, first.MSN)
	}
}
