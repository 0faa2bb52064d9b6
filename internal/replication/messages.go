// Package replication defines the messages between publishers and origins, and the order of a stream's
// records. Package writer decides for a publisher, and package replica for an origin.
//
// These packages do no I/O, start no goroutine and read no clock, and their results do not depend on map
// order, so a seeded simulation can drive them. Their types are not safe for concurrent use.
package replication

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// TickInterval is the period at which the owner of a replica or writer runs its timers.
	TickInterval = 50 * time.Millisecond
	// ClaimTimeout bounds a claim, as the publisher sees it. It exceeds the sum of the timeouts of an origin's steps,
	// or a claim would be cancelled and repeated for as long as one node per tier hangs.
	ClaimTimeout = 8 * time.Second
	// RetryDelay is the least time between a refusal or failure and the next request to that origin.
	RetryDelay = 100 * time.Millisecond
	// PartSilenceTimeout is the time without a part, upload or report after which a writer of parts counts as stopped,
	// whatever the duration of its segments. It is the silence timeout of 1 s segments.
	PartSilenceTimeout = 2 * time.Second
	// SavedCopyCount is the number of origins on which a segment must be durable to count as saved.
	SavedCopyCount = 2
)

// Disk is a background writer of segments. No method blocks on the device.
type Disk interface {
	// Put schedules a write and an fsync, and retries them until Remove.
	Put(*segment.Segment)
	Remove(*segment.Segment)
	// IsDurable reports whether the segment has been fsynced.
	IsDurable(*segment.Segment) bool
}

// Entry describes one record that a node holds.
type Entry struct {
	MSN                   uint64        `json:"msn"`
	Epoch                 segment.Epoch `json:"epoch"`
	DiscontinuitySequence uint64        `json:"discontinuity_sequence,omitempty"`
	// FileName contains a prefix of the digest, so it identifies the record.
	FileName  string `json:"file_name"`
	IsDurable bool   `json:"durable,omitempty"`
}

// RenditionInventory lists a rendition's records in MSN order.
type RenditionInventory struct {
	// Floor is the lowest MSN that the node still accepts.
	Floor uint64 `json:"floor,omitempty"`
	// Entries holds the records that no higher epoch has superseded.
	Entries []Entry `json:"entries,omitempty"`
	// Superseded holds all others. No writer continues them, but nodes may list them, so they are replicated too.
	Superseded []Entry `json:"superseded,omitempty"`
	// Unchanged stands for entries of the receiver's previous inventory that precede Entries. Inventory.Expand resolves it.
	Unchanged EntryRange `json:"unchanged,omitzero"`
}

// EntryRange identifies Count consecutive entries of an inventory.
type EntryRange struct {
	FirstMSN uint64 `json:"first_msn"`
	LastMSN  uint64 `json:"last_msn"`
	Count    int    `json:"count"`
}

// Inventory is what one node knows and holds of one stream.
type Inventory struct {
	Progress
	Renditions map[string]RenditionInventory `json:"renditions,omitempty"`
	// IsReleased is true if the writer's encoder or process has disconnected, so that a claim may succeed now.
	IsReleased bool `json:"released,omitempty"`
	// HeldDuration is the peer.Heads.HeldDuration of a relay.
	HeldDuration time.Duration `json:"-"`
}

// AddEntry builds the inventory of a node of the tier below, which reports only its records.
func (i *Inventory) AddEntry(rendition string, entry Entry) {
	if i.Renditions == nil {
		i.Renditions = map[string]RenditionInventory{}
	}
	i.Renditions[rendition] = RenditionInventory{Entries: append(i.Renditions[rendition].Entries, entry)}
	i.ObservePosition(entry.Epoch, *entry.GetPosition(rendition))
}

// HasEntries reports whether any rendition has an entry.
func (i *Inventory) HasEntries() bool {
	for _, rendition := range i.Renditions {
		if len(rendition.Entries) > 0 {
			return true
		}
	}
	return false
}

// Expand replaces each Unchanged range of i with those entries of previous.
func (i *Inventory) Expand(previous Inventory) error {
	for name, rendition := range i.Renditions {
		unchanged, knownEntries := rendition.Unchanged, previous.Renditions[name].Entries
		if unchanged.Count <= 0 {
			continue
		}
		start := slices.IndexFunc(knownEntries, func(entry Entry) bool { return entry.MSN == unchanged.FirstMSN })
		if start < 0 || unchanged.Count > len(knownEntries)-start || knownEntries[start+unchanged.Count-1].MSN != unchanged.LastMSN {
			return fmt.Errorf("expand inventory of rendition %s: the previous one lacks the range %+v", name, unchanged)
		}
		rendition.Entries, rendition.Unchanged = slices.Concat(knownEntries[start:start+unchanged.Count], rendition.Entries), EntryRange{}
		i.Renditions[name] = rendition
	}
	return nil
}

// Claim asks for a stream's next epoch. The publisher proposes the epoch, so one claim can go to every
// origin at once and can be repeated.
type Claim struct {
	Epoch segment.Epoch `json:"epoch"`
	// IsFirstOfProcess is true until this process has held the stream. It permits taking over at once from
	// an earlier process with the same publisher ID. Two live copies of one ID therefore cannot alternate.
	IsFirstOfProcess bool `json:"first_of_process,omitempty"`
	// IsContested is true if another origin has just told the publisher that the present writer is active.
	// The claim then needs a peer's consent, so an origin that is cut off cannot depose a healthy writer.
	IsContested bool `json:"contested,omitempty"`
	// IsForced is an operator's order to take over from a live writer.
	IsForced bool `json:"forced,omitempty"`
	// IsCorroborated is true if every other origin has just told the publisher that the lease has expired.
	// It replaces the consent of a peer that only the publisher reaches.
	IsCorroborated bool `json:"corroborated,omitempty"`
	// AcceptsOpenRecords permits ClaimResponse.OpenRecords.
	AcceptsOpenRecords bool `json:"accepts_open_records,omitempty"`
	// AcceptsSkips permits ClaimResponse.Skipped. Without it, the origin waits for the records that it would skip.
	AcceptsSkips bool `json:"accepts_skips,omitempty"`
	// IsSoleOrigin is true if no other origin answers the publisher.
	IsSoleOrigin bool `json:"sole,omitempty"`
	// IsWriterLate is set in an origin's request for consent if it finds the present writer late, rather than silent.
	IsWriterLate bool `json:"writer_late,omitempty"`
	// IsWriterUnreachable is set by an origin that has found that the present writer's segments do not reach the tier below
	// in time, although another origin receives them. That origin's lease is then no objection.
	IsWriterUnreachable bool `json:"writer_unreachable,omitempty"`
	// LastDelivery is set in an origin's request for consent if it finds the present writer's next segment or part overdue.
	LastDelivery *Delivery `json:"last_delivery,omitempty"`
	// Progress is what the claimant has learned from all origins.
	Progress Progress `json:"progress,omitzero"`
	// Deficit is that of the claimant's encoder.
	Deficit lease.Deficit `json:"deficit,omitzero"`
	// SentAt is on the claimant's clock.
	SentAt time.Time `json:"sent_at,omitzero"`
}

// Delivery is the end of what an origin holds of each rendition, while Epoch is its present one.
type Delivery struct {
	Epoch segment.Epoch           `json:"epoch"`
	Ends  map[string]RenditionEnd `json:"ends"`
}

// RenditionEnd is the MSN of a rendition's newest segment, and the number of parts after it.
type RenditionEnd struct {
	MSN       uint64 `json:"msn"`
	PartCount int    `json:"part_count,omitempty"`
}

// Covers reports whether d, which may be nil, has the epoch of other and ends no earlier in any rendition.
func (d *Delivery) Covers(other *Delivery) bool {
	if d == nil || d.Epoch != other.Epoch {
		return false
	}
	for name, end := range other.Ends {
		if cmp.Or(cmp.Compare(end.MSN, d.Ends[name].MSN), cmp.Compare(end.PartCount, d.Ends[name].PartCount)) > 0 {
			return false
		}
	}
	return true
}

// Validate returns an error if the claimed epoch is one that no origin adopts.
func (c Claim) Validate() error {
	if c.Epoch.Counter == 0 || c.Epoch.Counter > maxNumber || c.Epoch.Publisher == "" {
		return fmt.Errorf("epoch %.80q: expected a counter from 1 to %d and a publisher", c.Epoch, uint64(maxNumber))
	}
	return nil
}

// ClaimResponse answers a publisher's claim, or an origin's request for consent to one.
type ClaimResponse struct {
	// Refusal is empty if the origin has adopted the claimed epoch.
	Refusal string `json:"refusal,omitempty"`
	// RetryAfter is the time for which the present writer's lease lasts without a renewal.
	RetryAfter time.Duration `json:"retry_after,omitempty"`
	// SilentAfter accompanies RetryAfter. It is the time after which that writer counts as silent without a renewal.
	SilentAfter time.Duration `json:"silent_after,omitempty"`
	// IsAtStreamLimit is true in a refusal by an origin that has no room for another stream.
	IsAtStreamLimit bool `json:"stream_limit,omitempty"`
	// IsExpired is true in a refusal for which only the peer's consent was missing.
	IsExpired bool `json:"expired,omitempty"`
	// IsWriterBehind is true if the present writer does not keep up.
	IsWriterBehind bool `json:"writer_behind,omitempty"`
	// WriterEncoder is the condition that the present writer last reported of its encoder.
	WriterEncoder lease.Condition `json:"writer_encoder,omitzero"`
	// LateEpoch is the previous epoch, if its writer was behind but still delivering when it was replaced.
	LateEpoch segment.Epoch `json:"late_epoch,omitzero"`
	// Inventory has no renditions in a refusal.
	Inventory Inventory `json:"inventory"`
	// Heads holds each rendition's newest record. Only a grant has it.
	Heads map[string]segment.Record `json:"heads,omitempty"`
	// Arrivals holds each rendition's History.ListArrivals. Only a grant has it.
	Arrivals map[string][]Arrival `json:"arrivals,omitempty"`
	// OpenSegments holds the parts that follow Heads. The new writer closes those segments.
	OpenSegments map[string]segment.OpenSegment `json:"open_segments,omitempty"`
	// OpenRecords replaces OpenSegments with the results of their BuildRecord. The new writer answers with a Closure.
	OpenRecords map[string]segment.Record `json:"open_records,omitempty"`
	// ClosedDigests holds the digest of each of those segments, assembled for the claimed epoch, which the new writer signs.
	ClosedDigests map[string]segment.Digest `json:"closed_digests,omitempty"`
	// Skipped, if not nil, covers the MSNs after Heads that the previous writer may have used on nodes from which the origin
	// cannot copy. The new writer continues above them, and leaves no gap records in between.
	Skipped *Position `json:"skipped,omitempty"`
	// IsWriterUnreachable is that of the Claim, and is also true if neither origin has the records. Skipped then applies even if the publisher reaches the other origin.
	IsWriterUnreachable bool `json:"writer_unreachable,omitempty"`
	// IsTreeFenced is true in a grant after which no relay lists more of the previous writer, whatever another origin receives.
	IsTreeFenced bool `json:"tree_fenced,omitempty"`
	// HasSeenLiveWriter is true if the origin has run since a writer was live, and so holds everything that it has relayed
	// of the newest records. Only a consent has it.
	HasSeenLiveWriter bool `json:"seen_live_writer,omitempty"`
	// Silence is the time since the previous writer's last delivery, as far as the origin knows. Only a grant has it.
	Silence time.Duration `json:"silence,omitempty"`
	// ClockOffsets holds, by segment.Epoch.Publisher, how far each known clock is ahead of the origin's. Only a grant has it.
	ClockOffsets map[string]time.Duration `json:"clock_offsets,omitempty"`
	// PublishedMSNs holds, by rendition, the newest MSN that the origin has stored from any process of the claimant. Only a grant has it.
	PublishedMSNs map[string]uint64 `json:"published_msns,omitempty"`
	// IsUnconfirmed is true if the origin knows the stream only from the origins' disks, which may be old.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
	// IsRestored is true if no node has held the stream since before the restart of the origins. Unlike for IsUnconfirmed, the
	// other origin's disk does not count. A consent tells that of the answering origin alone.
	IsRestored bool `json:"restored,omitempty"`
}

// UploadHeader accompanies an uploaded segment.
type UploadHeader struct {
	// Epoch is the request's epoch, which may be higher than the segment's.
	Epoch segment.Epoch
	// IsSoleOrigin is true if no other origin answers the writer, which has sent to none a record that this one lacks.
	// This origin can then replace the writer without its peer, and supersedes nothing.
	IsSoleOrigin bool
}

// Outcome is an origin's answer to an upload.
type Outcome string

const (
	// OutcomeStored means that the origin holds the record. Its inventory tells when the record is durable.
	OutcomeStored Outcome = "stored"
	// OutcomeObsolete means that the record is below the retained range or a higher epoch superseded it.
	OutcomeObsolete Outcome = "obsolete"
	// OutcomeConflict means that the origin holds other bytes under the same MSN and epoch.
	OutcomeConflict Outcome = "conflict"
	// OutcomeMissingParts means that the upload continues parts or a segment that the origin does not hold.
	OutcomeMissingParts Outcome = "missing_parts"
	// OutcomeFenced means that the origin knows a higher epoch than the request's.
	OutcomeFenced Outcome = "fenced"
	// OutcomeUnavailable means that the origin is recovering or at its limit of streams or renditions.
	OutcomeUnavailable Outcome = "unavailable"
)

// IsFinal reports whether repeating the upload would change nothing.
func (o Outcome) IsFinal() bool {
	return o == OutcomeStored || o == OutcomeObsolete || o == OutcomeConflict
}

// UploadResponse answers an upload.
type UploadResponse struct {
	Outcome Outcome `json:"outcome"`
	// Incarnation identifies the origin's process.
	Incarnation string `json:"incarnation"`
	// Epoch is the highest that the origin knows.
	Epoch segment.Epoch `json:"epoch"`
	// Reservations is set if the origin has stored a segment whose window does not fit in window.max_bytes. It holds
	// the bytes that each stream has reserved, by which the publisher refuses the encoder's next segment of that size.
	Reservations map[string]int64 `json:"reservations,omitzero"`
	// LimitRefusal names the limit of streams or renditions that caused OutcomeUnavailable, if any. IsAtStreamLimit is true for the former.
	LimitRefusal    string `json:"limit_refusal,omitempty"`
	IsAtStreamLimit bool   `json:"stream_limit,omitempty"`
}

// IsOverBudget reports whether the origin has stored the segment without a reservation for it.
func (r UploadResponse) IsOverBudget() bool { return r.Reservations != nil }

// GetLabel returns the value of the label "outcome" in the metrics of uploads.
func (r UploadResponse) GetLabel() string {
	if r.IsOverBudget() {
		return "over_budget"
	}
	return string(r.Outcome)
}

// compareSegments orders by ascending MSN, then by descending epoch.
func compareSegments(a, b *segment.Segment) int {
	return cmp.Or(cmp.Compare(a.MSN, b.MSN), b.Epoch.Compare(a.Epoch))
}

// Supersedes reports whether e replaces other in the stream's history: a writer's first record replaces
// every record of a lower epoch from that MSN on.
func (e Entry) Supersedes(other Entry) bool {
	return e.MSN <= other.MSN && e.Epoch.Compare(other.Epoch) > 0
}

// IsPlaylistAhead reports whether e is of a later epoch than head, and more than listedSegments above it. A node with that head
// gets the newest record first and continues there: after a split network, the others repeat what it has listed.
func (e Entry) IsPlaylistAhead(head Entry, listedSegments int) bool {
	return e.Epoch.Compare(head.Epoch) > 0 && e.MSN > head.MSN+uint64(listedSegments)
}

// DescribeSegment returns the entry of record, without its durability.
func DescribeSegment(record *segment.Segment) Entry {
	return Entry{MSN: record.MSN, Epoch: record.Epoch, DiscontinuitySequence: record.DiscontinuitySequence, FileName: record.FileName()}
}
