package replica

import (
	"container/list"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/budget"
	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/priorityqueue"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/segment"
)

// MaxStreams bounds the streams that an origin remembers.
const MaxStreams = 1024

// The refusals of a claim or an upload at MaxStreams and replication.MaxRenditions.
var (
	streamLimitRefusal    = fmt.Sprintf("the origin holds its limit of %d streams", MaxStreams)
	renditionLimitRefusal = fmt.Sprintf("the origin holds its limit of %d renditions of the stream", replication.MaxRenditions)
)

// Options configure a Replica.
type Options struct {
	// Cache receives the segments once recovery has finished. Its limits decide what the disk retains.
	Cache *cache.Store
	Disk  replication.Disk
	// SaveState schedules a durable write of the value that RestoreState receives at the next start.
	SaveState func(State)
	// Incarnation differs at every start.
	Incarnation string
	// IdleTimeout is the time after a rendition's last new segment at which its segments are deleted.
	IdleTimeout time.Duration
}

// State is what an origin persists besides segments, by stream name.
type State map[string]StreamState

// StreamState keeps a stream's fence and numbering across restarts and after its segments have expired.
type StreamState struct {
	Progress replication.Progress `json:"progress"`
	// Floors keeps expired renditions from being copied back from other nodes.
	Floors map[string]uint64 `json:"floors,omitempty"`
	// Receipts is the stream's receiptTable.
	Receipts map[string]*replication.Position `json:"receipts,omitempty"`
}

// Replica is one origin's state. It starts in recovery: it collects segments from its disk and its
// neighbors, and lists, accepts and grants nothing until IsRecovered.
type Replica struct {
	// presenceCounts holds the number of open presence requests.
	presenceCounts map[Presence]int

	options Options
	streams map[string]*replicaStream
	// changeOrder holds the name of each stream that has a version, the highest last.
	changeOrder list.List
	// timers holds the time from which Tick visits each stream.
	timers  *priorityqueue.Queue[string, time.Time]
	ledger  *budget.Ledger
	repairs map[repairKey]*pendingRepair
	// dueRepairs holds the repairs that had no free holder at the last scan, by rank. repairScanAt is the time of the next.
	dueRepairs   []*pendingRepair
	repairScanAt time.Time
	// fetchCounts holds the number of repairs in flight from each neighbor.
	fetchCounts map[string]int

	version  uint64
	tickedAt time.Time
	// contactedAt is the time of the last claim, report or peer update. It is zero until a peer has answered.
	contactedAt time.Time
	// peerUpdatedAt holds the time of each peer's last update. observingSince is the end of the last pause or isolation.
	peerUpdatedAt  map[string]time.Time
	observingSince time.Time
	// isolationEndedAt is the time of the first message after the last isolation.
	isolationEndedAt time.Time
	// connectedPauseEndedAt is the end of the last pause at whose start no peer was overdue.
	connectedPauseEndedAt time.Time
	// currentAt is the time of the last CheckLag that found none.
	currentAt time.Time
	recovery
}

type replicaStream struct {
	progress   replication.Progress
	renditions map[string]*replicaRendition
	// peerInventories holds the latest inventory of each other origin.
	peerInventories map[string]replication.Inventory
	// activeAt is when this origin last learned of a new epoch or of a new record of the highest epoch.
	activeAt time.Time
	// deliveredAt is when this origin last learned of a new part or segment of the writer of that time.
	deliveredAt time.Time
	// uploadedAt is when a writer last uploaded a segment that this origin lacked, whatever its MSN.
	// reportedAt is when the writer's process was last heard.
	uploadedAt, reportedAt time.Time
	// endReportedAt is when the writer reported that its encoder has ended. It is zero if its last report did not say so.
	endReportedAt time.Time
	// uploader is the segment.Epoch.Publisher of that upload's request.
	uploader string
	// liveAt is the last uploadedAt after which the process named uploader was heard, or zero. A restarted
	// publisher that flushes its spool is not that process.
	liveAt time.Time
	// writerEncoder is the replication.ClaimResponse.WriterEncoder.
	writerEncoder lease.Condition
	// lacksParts is true if the writer last reported that it has sent the peer parts that this origin lacks.
	lacksParts bool
	// unconsentedAt is when an expired lease was first kept for lack of the peer's consent. It is zero otherwise.
	unconsentedAt time.Time
	// isSoleOrigin is the replication.UploadHeader.IsSoleOrigin of the present writer's latest upload.
	isSoleOrigin bool
	// wasSoleOrigin is the last isSoleOrigin of the previous writer, if this process saw that writer live.
	wasSoleOrigin bool
	// relayAnsweredAt is when a relay last answered this origin with records of the stream. relaysAnswerSince is the first
	// of those answers that followed each other within maxRelayAnswerInterval.
	relayAnsweredAt, relaysAnswerSince time.Time
	skip                               skip
	witnessed                          witnessedEnds
	// surveyedAt is the last time at which NeedsEarlySurvey was true.
	surveyedAt time.Time
	// lease belongs to the writer of progress.Epoch. receivedLease counts only the records that this origin has stored.
	lease, receivedLease lease.Lease
	link                 writerLink
	// pendingGrantCount is the number of claims for progress.Epoch between BeginGrant and EndGrant.
	pendingGrantCount int
	// lateEpoch is the replication.ClaimResponse.LateEpoch.
	lateEpoch segment.Epoch
	version   uint64
	// changeElement is in Replica.changeOrder, or nil while version is 0.
	changeElement *list.Element
	receipts      receiptTable
	confirmation
}

type replicaRendition struct {
	segments replication.History
	// newest is segments.GetNewest(), for the scans of all streams.
	newest   *segment.Segment
	floor    uint64
	storedAt time.Time
	// createdAt is when the first of the present segments arrived.
	createdAt time.Time
	isListed  bool
	hole      hole
	changes   changeLog
}

// New returns a replica that has begun its recovery.
func New(options Options) *Replica {
	limits := options.Cache.Limits()
	return &Replica{
		ledger:        budget.NewLedger(limits.MaxBytes, cache.CountReservedSegments(limits.ListedSegments)),
		options:       options,
		timers:        priorityqueue.New[string](time.Time.Compare),
		streams:       map[string]*replicaStream{},
		repairs:       map[repairKey]*pendingRepair{},
		fetchCounts:   map[string]int{},
		peerUpdatedAt: map[string]time.Time{},
	}
}

// RestoreState merges the state that the previous process saved.
func (r *Replica) RestoreState(state State, now time.Time) {
	for name, saved := range replication.IterateSorted(state) {
		if stream := r.ensureStream(name, now); stream != nil {
			if !stream.progress.IsPlausible(saved.Progress) {
				saved.Progress = replication.Progress{Earlier: saved.Progress.Earlier}
			}
			if stream.progress.IsPlausible(saved.Progress) {
				stream.progress.Merge(saved.Progress)
			}
			for renditionName, floor := range saved.Floors {
				stream.renditions[renditionName] = &replicaRendition{floor: floor}
			}
			for publisherID, stored := range replication.IterateSorted(saved.Receipts) {
				stream.receipts.addReceipt(publisherID, stored)
			}
			r.markChanged(name)
		}
	}
}

// RestoreSegment adds a segment that was read from this origin's disk.
func (r *Replica) RestoreSegment(restored *segment.Segment, now time.Time) {
	if r.storeSegment(restored, now) != replication.OutcomeStored {
		r.options.Disk.Remove(restored)
	}
}

// AcceptUpload stores a publisher's segment unless header.Epoch is fenced. The record itself may be of a
// lower epoch, because a restarted publisher flushes its spool. The budget is no reason for a refusal: the segment
// has its MSN, and the other origin may have listed it, so neither a hole nor a gap may replace it.
func (r *Replica) AcceptUpload(header replication.UploadHeader, uploaded *segment.Segment, now time.Time) replication.UploadResponse {
	response := replication.UploadResponse{Outcome: replication.OutcomeUnavailable, Incarnation: r.options.Incarnation}
	stream := r.ensureStream(uploaded.Stream, now)
	if !r.IsRecovered() {
		return response
	}
	if stream == nil { // A grant reserves no slot, so another stream may have taken the last one since.
		response.LimitRefusal, response.IsAtStreamLimit = streamLimitRefusal, true
		return response
	}
	r.mergeProgress(uploaded.Stream, stream, replication.Progress{Epoch: header.Epoch}, now)
	response.Epoch = stream.progress.Epoch
	rendition := stream.renditions[uploaded.Rendition]
	switch {
	case header.Epoch != stream.progress.Epoch || uploaded.Epoch.Compare(header.Epoch) > 0:
		response.Outcome = replication.OutcomeFenced
	case rendition != nil && rendition.segments.Supersedes(replication.DescribeSegment(uploaded)):
		response.Outcome = replication.OutcomeObsolete
	default:
		stream.isConfirmed, stream.isSoleOrigin = true, header.IsSoleOrigin
		if rendition.needs(replication.DescribeSegment(uploaded)) {
			stream.uploadedAt, stream.uploader = now, header.Epoch.Publisher
		}
		if response.Outcome = r.storeSegment(uploaded, now); response.Outcome == replication.OutcomeUnavailable {
			response.LimitRefusal = renditionLimitRefusal
		}
		if response.Outcome == replication.OutcomeStored && r.ledger.Check(budget.Describe(uploaded)) != nil {
			response.Reservations = r.ledger.ListReservations()
		}
	}
	return response
}

// ObservePublisher records that the process named publisher, as in segment.Epoch, runs and reaches this origin.
// encoders holds the condition of its encoders by stream. lackingStreams is protocol.Report.StreamsLackingParts.
func (r *Replica) ObservePublisher(publisher string, encoders map[string]lease.Condition, lackingStreams []string, now time.Time) {
	r.detectIsolation(now)
	for name, stream := range r.streams {
		if stream.uploader == publisher {
			stream.liveAt = stream.uploadedAt
		}
		if stream.progress.Epoch.Publisher == publisher {
			stream.reportedAt, stream.writerEncoder, stream.lacksParts = now, encoders[name], slices.Contains(lackingStreams, name)
			_, isSupplying := encoders[name]
			stream.link.isEncoderFailing = !isSupplying || stream.writerEncoder.IsBehind()
			stream.observeRunningWriter(r.isPeerOverdue(now), now)
		}
	}
}

// FindSegment returns the held segment with the given public file name, superseded or not, or nil.
func (r *Replica) FindSegment(streamName, renditionName, fileName string) *segment.Segment {
	if rendition := r.getRendition(streamName, renditionName); rendition != nil {
		for _, record := range rendition.segments {
			if record.FileName() == fileName {
				return record
			}
		}
	}
	return nil
}

// ListReservations returns the bytes of the cache's limit that each stream has reserved.
func (r *Replica) ListReservations() map[string]int64 { return r.ledger.ListReservations() }

// storeSegment adds a verified segment from any source. It enters the cache at once and reaches the disk
// in the background, so the disk's state never delays delivery.
func (r *Replica) storeSegment(added *segment.Segment, now time.Time) replication.Outcome {
	stream := r.ensureStream(added.Stream, now)
	if stream == nil {
		return replication.OutcomeUnavailable
	}
	rendition := stream.ensureRendition(added.Rendition)
	if rendition == nil {
		return replication.OutcomeUnavailable
	}
	delete(r.repairs, repairKey{added.Stream, added.Rendition, added.FileName()})
	if record := rendition.segments.Find(replication.DescribeSegment(added)); record != nil {
		if record.Digest != added.Digest {
			return replication.OutcomeConflict
		}
		return replication.OutcomeStored
	}
	if added.MSN < rendition.floor {
		return replication.OutcomeObsolete
	}
	if len(rendition.segments) == 0 {
		rendition.createdAt = now
	}
	rendition.segments, rendition.storedAt = rendition.segments.Insert(added), now
	position := replication.DescribeSegment(added).GetPosition(added.Rendition)
	stream.receipts.addReceipt(added.Epoch.GetPublisherID(), position)
	if rendition.newest = rendition.segments.GetNewest(); rendition.newest == added {
		stream.deliveredAt = now // mergeProgress misses a record that is copied after its writer was fenced.
	}
	// The record renews the lease with its exact duration before its position would with an estimate.
	r.mergeProgress(added.Stream, stream, replication.Progress{Epoch: added.Epoch}, now)
	stream.renewLease(added, r.isPeerOverdue(now), now)
	r.mergeProgress(added.Stream, stream, replication.Progress{Epoch: added.Epoch, Current: position}, now)
	isReserved := rendition.segments[len(rendition.segments)-1].MSN-added.MSN <= uint64(r.options.Cache.Limits().ListedSegments)
	// The streams of the previous process keep their reservations, even if window.max_bytes was lowered.
	if added.Kind == segment.KindMedia && isReserved && (!r.IsRecovered() || r.ledger.Check(budget.Describe(added)) == nil) {
		r.ledger.Record(budget.Describe(added))
	}
	r.options.Disk.Put(added)
	r.MarkSegmentChanged(added)
	if r.IsRecovered() {
		r.options.Cache.Insert(added)
		r.skipToLiveEdge(added)
		r.dropEvicted(added.Stream, added.Rendition, rendition)
		if !rendition.isListed && !r.isRepairing(added.Stream, added.Rendition, segment.MaxMSN) {
			r.startListing(added.Stream, added.Rendition, rendition)
		}
	}
	return replication.OutcomeStored
}

// mergeProgress raises the stream's progress. A new record of the highest epoch renews the
// lease, whichever node reported it.
func (r *Replica) mergeProgress(name string, stream *replicaStream, observed replication.Progress, now time.Time) {
	previous := stream.progress
	stream.progress.Merge(observed)
	if stream.progress == previous {
		return
	}
	r.markChanged(name)
	if stream.progress.Epoch != previous.Epoch || stream.progress.Current != previous.Current {
		stream.activeAt = now
	}
	if stream.progress.Epoch != previous.Epoch {
		stream.transferLease(previous.Epoch, r.isPeerOverdue(now), now)
		r.saveState()
	}
	if current := stream.progress.Current; current != nil && current != previous.Current {
		stream.observeRunningWriter(r.isPeerOverdue(now), now)
		if stream.deliveredAt = now; !stream.lease.HasBegun() {
			stream.receivedLease.PostponeStart(now)
		}
		for renditionName, msn := range replication.IterateSorted(current.MSNs) {
			stream.lease.ObserveNumber(renditionName, msn, now)
		}
	}
}

func (r *Replica) saveState() {
	state := State{}
	for name, stream := range r.streams {
		floors := map[string]uint64{}
		for renditionName, rendition := range stream.renditions {
			if len(rendition.segments) == 0 {
				floors[renditionName] = rendition.floor
			}
		}
		state[name] = StreamState{Progress: stream.progress, Floors: floors, Receipts: maps.Clone(stream.receipts)}
	}
	r.options.SaveState(state)
}

func (r *Replica) getRendition(streamName, renditionName string) *replicaRendition {
	if stream := r.streams[streamName]; stream != nil {
		return stream.renditions[renditionName]
	}
	return nil
}

// ensureStream returns the named stream and creates it if necessary. A full table gives up the stream
// without segments that has been idle longest. The result is nil if every stream has segments.
func (r *Replica) ensureStream(name string, now time.Time) *replicaStream {
	if stream := r.streams[name]; stream != nil {
		return stream
	}
	if len(r.streams) >= MaxStreams {
		oldestName := ""
		for candidateName, candidate := range replication.IterateSorted(r.streams) {
			if !candidate.hasSegments() && (oldestName == "" || candidate.activeAt.Before(r.streams[oldestName].activeAt)) {
				oldestName = candidateName
			}
		}
		if oldestName == "" {
			return nil
		}
		r.removeStream(oldestName)
	}
	stream := &replicaStream{renditions: map[string]*replicaRendition{}, peerInventories: map[string]replication.Inventory{}, receipts: receiptTable{}, activeAt: now}
	r.streams[name] = stream
	r.scheduleTick(name)
	return stream
}

func (r *Replica) removeStream(name string) {
	if element := r.streams[name].changeElement; element != nil {
		r.changeOrder.Remove(element)
	}
	r.timers.Remove(name)
	delete(r.streams, name)
}

// ensureRendition returns the named rendition and creates it if necessary, or nil at MaxRenditions.
func (s *replicaStream) ensureRendition(name string) *replicaRendition {
	if s.renditions[name] == nil && len(s.renditions) >= replication.MaxRenditions {
		maps.DeleteFunc(s.renditions, func(_ string, rendition *replicaRendition) bool { return len(rendition.segments) == 0 })
	}
	if s.renditions[name] == nil && len(s.renditions) < replication.MaxRenditions {
		s.renditions[name] = &replicaRendition{}
	}
	return s.renditions[name]
}

func (s *replicaStream) hasSegments() bool {
	for _, rendition := range s.renditions {
		if len(rendition.segments) > 0 {
			return true
		}
	}
	return false
}
