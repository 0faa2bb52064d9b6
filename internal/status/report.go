// Package status builds an operator's view of a running cluster from the reports
// that travel up the tree, and names its problems.
package status

import (
	"time"

	"github.com/segrelay/segrelay/internal/audience"
	"github.com/segrelay/segrelay/internal/origin"
	"github.com/segrelay/segrelay/internal/replication/lease"
	"github.com/segrelay/segrelay/internal/replication/protocol"
)

// SummariesPath is the peer port's route that returns the []peer.Summary of a node and its subtree to operators.
const SummariesPath = "/v1/summaries"

// Report is a node's monitoring data, the Status of its peer.Summary. Rates cover the last few seconds.
type Report struct {
	// Parent is the parent in use. It is empty on an origin and on a node that reaches none.
	Parent string `json:"parent,omitempty"`
	// NotReady is the reason why /readyz fails.
	NotReady string `json:"not_ready,omitempty"`
	Draining bool   `json:"draining,omitempty"`
	// IsDuplicated is peer.Summary.IsDuplicated. The collector sets it.
	IsDuplicated bool `json:"duplicated,omitempty"`

	Viewers int `json:"viewers,omitempty"`
	// StreamViewers counts the viewers by stream and rendition.
	StreamViewers map[string]map[string]int `json:"stream_viewers,omitempty"`
	// SharedSubjects is set by origins.
	SharedSubjects []audience.SharedSubject `json:"shared_subjects,omitempty"`
	// RevocationHolders is set by an origin that started without revocations. It names edges that have one that it lacks.
	RevocationHolders []string `json:"revocation_holders,omitempty"`
	// Headroom is the number of further joins that an edge expects to admit. It is nil on other
	// tiers, and on an edge that has no configured limit and too little load to measure one.
	Headroom *int `json:"headroom,omitempty"`
	// SessionRoom is the number of further viewers from other edges that fit, the reserve included. It is nil if the edge knows of no limit of its own.
	SessionRoom *int `json:"session_room,omitempty"`
	// RefusesJoins is true if the node refused a join recently.
	RefusesJoins bool `json:"refuses_joins,omitempty"`
	// EgressKbps is the rate at which the node sends to viewers and children.
	EgressKbps int64 `json:"egress_kbps,omitempty"`
	// DelayMilliseconds is the mean time from the start of an upload until this node held the segment.
	// It includes the offset between the publisher's clock and the node's, and is nil without new segments.
	DelayMilliseconds *int64 `json:"delay_ms,omitempty"`

	FailoverCount int `json:"failover_count,omitempty"`
	// RecentFailover is the reason of the last failover while it is recent.
	RecentFailover string `json:"recent_failover,omitempty"`

	Version      string `json:"version,omitempty"`
	ConfigDigest string `json:"config,omitempty"`
	// AccessDigest and AccessProblem are the StreamsDigest and Problem of access.Status.
	AccessDigest  string `json:"access,omitempty"`
	AccessProblem string `json:"access_problem,omitempty"`
	// Cipher names the library that encrypts TLS 1.3 for viewers. It is empty without TLS.
	Cipher string `json:"cipher,omitempty"`
	// MissingKernelSettings lists the packaged sysctl keys that are not in force on an edge for remote viewers.
	MissingKernelSettings []string `json:"missing_kernel_settings,omitempty"`
	MisplacedAddresses
	// ReloadError is the error of the last reload, if it failed.
	ReloadError string `json:"reload_error,omitempty"`
	// RestartKeys lists the reloaded keys of the cluster file that are not in force until a restart.
	RestartKeys []string `json:"restart_keys,omitempty"`
	// Generations is credentials.Bundle.Generations.
	Generations string `json:"generations,omitempty"`
	// AuthorityDigest is credentials.Bundle.GetAuthorityDigest.
	AuthorityDigest string `json:"authorities,omitempty"`
	// CertificateDays is the number of whole days until the first of the node's certificates expires.
	CertificateDays int `json:"certificate_days"`

	// Ingest is set by origins.
	Ingest *Ingest `json:"ingest,omitempty"`
}

// MisplacedAddresses lists the floating addresses of an edge and its neighbor that are not where the cluster file has them.
type MisplacedAddresses struct {
	// MissingAddresses are the edge's own, and not on its machine.
	MissingAddresses []string `json:"missing_addresses,omitempty"`
	// NeighborAddresses are the neighbor's, and on the edge's machine.
	NeighborAddresses []string `json:"neighbor_addresses,omitempty"`
}

// Ingest is what an origin knows about streams and publishers.
type Ingest struct {
	Streams []Stream `json:"streams"`
	// UnsavedSegments is the number of listed segments that are not on two origins.
	UnsavedSegments int `json:"unsaved_segments"`
	// DiskError is the error of the last write to the data directory, if it failed.
	DiskError string `json:"disk_error,omitempty"`
	// PublisherReloadError is the error of a connected publisher's last reload, if it failed.
	PublisherReloadError string `json:"publisher_reload_error,omitempty"`
	// Publishers is the result of origin.Origin.ListPublisherSettings.
	Publishers map[string]protocol.PublisherSettings `json:"publishers,omitempty"`
	// HasJustStarted is true while the publishers' reports may still describe the time before this origin's start.
	HasJustStarted bool `json:"just_started,omitempty"`
	// RejectedUploads is the number of uploads that the connected publishers have refused since they started.
	RejectedUploads uint64 `json:"rejected_uploads"`
	// HasRecentRejections is true if one of them was within RecentPeriod.
	HasRecentRejections bool `json:"has_recent_rejections,omitempty"`
}

// Stream is the state of one stream at the origins.
type Stream struct {
	Name           string `json:"name"`
	RenditionCount int    `json:"rendition_count"`
	NewestMSN      uint64 `json:"newest_msn"`
	// Publisher is the ID of the publisher that numbered the newest segment.
	Publisher string `json:"publisher"`
	// IdleSeconds is the time since any rendition last advanced.
	IdleSeconds int         `json:"idle_seconds"`
	State       StreamState `json:"state"`
	// Sources are the active and standby encoders.
	Sources []origin.Source `json:"sources,omitempty"`
	// Deliveries names the renditions that reach the origins slower than real time, or not at all.
	Deliveries lease.Condition `json:"deliveries,omitzero"`
}

// StreamState tells whether a stream advances.
type StreamState string

// The values of StreamState.
const (
	StreamLive StreamState = "live"
	// StreamStalled means no new segment for three target durations, which empties a player's buffer.
	StreamStalled StreamState = "stalled"
	StreamEnded   StreamState = "ended"
)

// RecentPeriod is how long a failover or a rejected upload counts as recent.
const RecentPeriod = time.Minute
