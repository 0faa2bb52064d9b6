package origin

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/segrelay/segrelay/internal/credentials"
	"github.com/segrelay/segrelay/internal/replication"
	"github.com/segrelay/segrelay/internal/replication/protocol"
	"github.com/segrelay/segrelay/internal/replication/replica"
	"github.com/segrelay/segrelay/internal/segment"
)

// The routes between origins. Unlike the routes of the peer server, they answer from the disk's content
// while the origin is still recovering.
const (
	// peerInventoriesPath is like protocol.InventoriesPath. An empty stream selects all streams.
	peerInventoriesPath = "/v1/origin/inventories"
	// peerConsentPath is like protocol.ClaimPath, but the receiver asks nobody else.
	peerConsentPath = "/v1/origin/consents/"
	// peerSegmentsPath is followed by "STREAM/RENDITION/FILE" and returns one frame.
	peerSegmentsPath = "/v1/origin/segments/"
)

const (
	// inventoryDelay lets the renditions of one segment and their fsyncs share an update, after the
	// segments have left for the tier below.
	inventoryDelay = 25 * time.Millisecond
	// statePersistenceTimeout bounds how long a slow disk delays a grant or a consent.
	statePersistenceTimeout = 200 * time.Millisecond
	// cancellationTimeout covers reading the cancellation that follows a queued request on its connection. It is half
	// of the least time for which a peer waits for consent.
	cancellationTimeout = 25 * time.Millisecond
	maxRequestBytes     = 1 << 20
)

func (o *Origin) mountRoutes() {
	publishers, origins := []credentials.Role{credentials.RolePublisher}, []credentials.Role{credentials.RoleOrigin}
	server := o.options.Server
	server.Handle("PUT "+protocol.UploadPath, publishers, o.requireRecovery(server.AnnounceUploads(o.serveUpload)))
	server.Handle("PUT "+protocol.PartsPath, publishers, o.requireRecovery(server.AnnounceUploads(o.servePartUpload)))
	server.Handle("POST "+protocol.ClaimPath+"{stream}", publishers, o.requireRecovery(o.serveClaim))
	server.Handle("POST "+protocol.ClosurePath+"{stream}", publishers, o.requireRecovery(o.serveClosure))
	server.Handle("GET "+protocol.InventoriesPath, publishers, o.requireRecovery(o.serveInventories))
	server.Handle("GET "+protocol.PresencePath+"{stream}", publishers, o.servePresence)
	server.Handle("PUT "+protocol.ProbePath, publishers, serveProbe)
	server.Handle("POST "+protocol.ReportPath, publishers, o.serveReport)
	server.Handle("GET "+peerInventoriesPath, origins, o.serveInventories)
	server.Handle("POST "+peerConsentPath+"{stream}", origins, o.serveConsent)
	server.Handle("GET "+peerSegmentsPath+"{stream}/{rendition}/{file}", origins, o.serveSegment)
}

func (o *Origin) requireRecovery(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if o.getStage() < replica.StageCatchingUp {
			http.Error(w, "the origin is recovering", http.StatusServiceUnavailable)
			return
		}
		handler(w, r)
	}
}

// serveUpload answers as soon as the segment is in the cache. The inventory reports the fsync.
func (o *Origin) serveUpload(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	counter, err := strconv.ParseUint(query.Get("counter"), 10, 64)
	if err != nil || counter == 0 {
		http.Error(w, fmt.Sprintf("epoch counter %.32q: expected a positive integer", query.Get("counter")), http.StatusBadRequest)
		return
	}
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(protocol.UploadTimeout))
	header := replication.UploadHeader{Epoch: segment.Epoch{Counter: counter, Publisher: query.Get("publisher")}, IsSoleOrigin: query.Get("sole") == "true"}
	uploaded, err := o.readUpload(r)
	if errors.Is(err, segment.ErrMissingParts) {
		o.metrics.uploads.WithLabelValues(string(replication.OutcomeMissingParts)).Inc()
		writeJSON(w, replication.UploadResponse{Outcome: replication.OutcomeMissingParts, Incarnation: o.incarnation})
		return
	}
	if err != nil {
		o.refuseInvalidUpload(w, err)
		return
	}
	var response replication.UploadResponse
	o.update(func(now time.Time) {
		response = o.replica.AcceptUpload(header, uploaded, now)
	})
	o.metrics.uploads.WithLabelValues(response.GetLabel()).Inc()
	if held := o.options.Store.Rendition(uploaded.Stream, uploaded.Rendition); held != nil && held.Head() == uploaded && !uploaded.IngestedAt.IsZero() {
		o.options.IngestDelay.Observe(time.Since(uploaded.IngestedAt).Seconds())
	}
	if response.Outcome == replication.OutcomeConflict {
		o.rejectedCount.Add(1)
		o.options.Logger.Error("rejected an upload", "outcome", response.Outcome, "stream", uploaded.Stream, "rendition", uploaded.Rendition, "msn", uploaded.MSN, "epoch", uploaded.Epoch)
	}
	writeJSON(w, response)
}

func (o *Origin) refuseInvalidUpload(w http.ResponseWriter, err error) {
	if errors.Is(err, segment.ErrCorrupt) {
		o.rejectedCount.Add(1)
		o.options.Logger.Warn("rejected a corrupt upload", "error", err)
	}
	o.metrics.uploads.WithLabelValues("invalid").Inc()
	http.Error(w, err.Error(), http.StatusBadRequest)
}

func (o *Origin) serveClaim(w http.ResponseWriter, r *http.Request) {
	if stream, claim, ok := readClaim(w, r); ok {
		writeJSON(w, o.decideClaim(r.Context(), stream, claim))
	}
}

func (o *Origin) serveConsent(w http.ResponseWriter, r *http.Request) {
	stream, claim, ok := readClaim(w, r)
	if !ok {
		return
	}
	var mayBeStale bool
	if o.update(func(now time.Time) { mayBeStale = o.replica.MayRequestBeStale(now) }); mayBeStale {
		if protocol.Sleep(r.Context(), cancellationTimeout); r.Context().Err() != nil {
			return
		}
	}
	var response replication.ClaimResponse
	o.update(func(now time.Time) { response = o.replica.AcceptClaim(stream, claim, now) })
	if response.Refusal == "" {
		o.disk.WaitForState(statePersistenceTimeout)
	}
	writeJSON(w, response)
}

func (o *Origin) serveInventories(w http.ResponseWriter, r *http.Request) {
	select {
	case <-o.loaded:
	case <-r.Context().Done():
		return
	}
	query := r.URL.Query()
	selected := query.Get("stream")
	after, err := strconv.ParseUint(query.Get("after"), 10, 64)
	update := protocol.InventoryUpdate{Incarnation: o.incarnation, Streams: map[string]replication.Inventory{}}
	if err != nil || query.Get("incarnation") != o.incarnation {
		after, update.IsComplete = 0, true
	}
	listChanged := func() []string {
		switch {
		case selected == "":
			return o.replica.ListChangedStreams(after)
		case o.replica.HasChanged(selected, after):
			return []string{selected}
		}
		return nil
	}
	if !update.IsComplete && o.waitUntil(r.Context(), o.getNotifier(selected), protocol.InventoryWaitTimeout, func() bool { return len(listChanged()) > 0 }) {
		protocol.Sleep(r.Context(), inventoryDelay)
	}
	var baseVersion uint64
	if query.Get("incremental") == "true" {
		baseVersion = after
	}
	o.mu.Lock()
	update.Version = o.replica.Version()
	for _, name := range listChanged() {
		update.Streams[name] = o.replica.BuildInventoryAfter(name, baseVersion)
	}
	o.mu.Unlock()
	writeJSON(w, update)
}

func (o *Origin) serveSegment(w http.ResponseWriter, r *http.Request) {
	o.mu.Lock()
	held := o.replica.FindSegment(r.PathValue("stream"), r.PathValue("rendition"), r.PathValue("file"))
	o.mu.Unlock()
	if held == nil {
		http.NotFound(w, r)
		return
	}
	o.options.Server.SendSegment(w, held)
}

func (o *Origin) servePresence(_ http.ResponseWriter, r *http.Request) {
	presence := replica.Presence{Stream: r.PathValue("stream"), Publisher: r.URL.Query().Get("publisher")}
	o.update(func(time.Time) { o.replica.BeginPresence(presence) })
	<-r.Context().Done()
	o.update(func(now time.Time) { o.replica.EndPresence(presence, now) })
}

func serveProbe(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(protocol.UploadTimeout))
	if _, err := io.Copy(io.Discard, r.Body); err == nil {
		writeJSON(w, struct{}{})
	}
}

func (o *Origin) serveReport(w http.ResponseWriter, r *http.Request) {
	var report protocol.Report
	if !readJSON(w, r, &report) {
		return
	}
	o.mu.Lock()
	o.publishers.addReport(report, time.Now())
	o.clocks.addSample(report.Publisher, report.SentAt, time.Now())
	response := protocol.ReportResponse{Reservations: o.replica.ListReservations(), OtherEncoderStreams: o.publishers.listOtherEncoderStreams(report.Publisher)}
	response.RedundantSources = o.publishers.listRedundantSources(report.Publisher)
	response.OpenStreams = o.publishers.listOpenStreams(report.Publisher, o.replica.ListOpenStreams())
	o.replica.ObserveEndingStreams(report.Publisher, report.EndingStreams, time.Now())
	response.EndingStreams = o.replica.ListEndingStreams()
	o.replica.ObservePublisher(report.Publisher, report.Encoders, report.StreamsLackingParts, time.Now())
	o.mu.Unlock()
	writeJSON(w, response)
}

// readClaim answers 400 and returns false if the request is invalid.
func readClaim(w http.ResponseWriter, r *http.Request) (stream string, claim replication.Claim, ok bool) {
	if !readJSON(w, r, &claim) {
		return "", claim, false
	}
	stream = r.PathValue("stream")
	if err := errors.Join(segment.ValidateName(stream), claim.Validate()); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return "", claim, false
	}
	return stream, claim, true
}

// readJSON answers 400 and returns false if the body is invalid.
func readJSON(w http.ResponseWriter, r *http.Request, value any) bool {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(replication.ClaimTimeout))
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxRequestBytes)).Decode(value)
	if err != nil {
		http.Error(w, "decode request: "+err.Error(), http.StatusBadRequest)
	}
	return err == nil
}

func writeJSON(w http.ResponseWriter, value any) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(protocol.UploadTimeout))
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(value)
}
