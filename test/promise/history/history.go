// Package history defines the record of one run: what encoders sent, what
// clients received, what the processes reported and which faults were active.
// It holds observations only. Package validate draws the conclusions.
package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
)

// SegmentDuration is the target duration of the audio and video renditions.
const SegmentDuration = time.Second

// TickDuration is the duration of a video segment: 30 frames at 29.97 fps. Encoders
// complete one at each tick, which is a multiple of it on the recorder's clock.
const TickDuration = 1001 * time.Millisecond

// WindowLength is the number of newest segments that must stay fetchable.
const WindowLength = 30

// RetainedLength is the number of newest segments that a node keeps, listed or not.
const RetainedLength = 61

// History is the record of one run. Every time.Duration that denotes an
// instant is an offset from StartedAt on the recording process's monotonic
// clock, so no check depends on the clocks of the cluster.
type History struct {
	Seed      uint64
	StartedAt time.Time
	// IngestEnd is when the encoders stopped.
	IngestEnd time.Duration
	// JoinLimit is each edge's configured viewer limit, or 0 if it is unknown.
	JoinLimit int
	// Exclusive is true if the cluster carried only the recorded streams and
	// started empty, so that its counters can be compared with Uploads.
	Exclusive bool
	// HasCDN is true if the edges know the workload's cache as their CDN.
	HasCDN bool

	Nodes   []Node
	Uploads []Upload
	// Pulls holds the publishers' requests for the segments of a pulled stream.
	Pulls []Pull `json:",omitempty"`
	// Parts holds the uploaded parts. Index is that of their segment.
	Parts []Upload
	// Frames holds what was sent by RTMP, SRT or streamed fMP4. Uploads and Parts then hold
	// the frames' ranges, and PackagedFiles each distinct body that a client received.
	Frames        []Frame
	PackagedFiles []PackagedFile
	Handshakes    []Handshake
	Sessions      []Session
	Exchanges     []Exchange
	// Playlists holds each distinct media playlist body once.
	Playlists        []string
	PublisherSamples []PublisherSample
	Problems         []Problem
	NodeSamples      []NodeSample
	Faults           []Fault
	// SlowDisks is separate from Faults, because a slow disk excuses only a late saved_msn.
	SlowDisks []Fault
	Incidents []Incident
	// RecorderStalls lists when the recording process itself was not scheduled.
	// They excuse nothing, unless DeclareMachinePauses is called.
	RecorderStalls []Interval
}

// Interval is a closed time range.
type Interval struct{ Start, End time.Duration }

// Overlaps reports whether the interval shares an instant with [start, end].
func (i Interval) Overlaps(start, end time.Duration) bool {
	return i.Start <= end && start <= i.End
}

// Node is one element of the output of `segrelay topology --json`.
type Node struct {
	Name     string   `json:"name"`
	Tier     string   `json:"tier"`
	Zone     string   `json:"zone"`
	URL      string   `json:"url"`
	AdminURL string   `json:"admin_url"`
	Parents  []string `json:"parents"`
}

// The values of Node.Tier.
const (
	TierOrigin   = "origin"
	TierShield   = "shield"
	TierRegional = "regional"
	TierEdge     = "edge"
)

// CDNNode is the Exchange.Node of a request to the workload's own cache.
const CDNNode = "cdn"

// ListTier returns the names of the nodes of tier.
func ListTier(nodes []Node, tier string) []string {
	var names []string
	for _, node := range nodes {
		if node.Tier == tier {
			names = append(names, node.Name)
		}
	}
	return names
}

// Track identifies one rendition of one stream.
type Track struct{ Stream, Rendition string }

func (t Track) String() string { return t.Stream + "/" + t.Rendition }

// Kind is the media type of a rendition. A stream has at most one audio and one
// subtitle rendition, each named after its kind.
type Kind string

// The values of Kind.
const (
	KindVideo     Kind = "video"
	KindAudio     Kind = "audio"
	KindSubtitles Kind = "subtitles"
)

// GetKind returns the media type of the track.
func (t Track) GetKind() Kind {
	if kind := Kind(t.Rendition); kind == KindAudio || kind == KindSubtitles {
		return kind
	}
	return KindVideo
}

// Content identifies a body by its length and XXH64 digest.
type Content struct {
	Size   int64
	Digest uint64
}

// Pull is a response with which a publisher got a segment from its encoder's web server.
type Pull struct {
	Content
	End time.Duration
}

// Upload is one complete media segment or initialization section that an
// encoder sent. Bodies are pseudorandom, so Content identifies the upload.
type Upload struct {
	Track
	Content
	Publisher string
	// Run counts the encoder's starts. Index restarts at 0 in each run.
	Run, Index int
	// PartCount is the number of parts in a segment, or in a part's segment up to and including it.
	PartCount int
	// IsPrefix marks the first PartCount parts of a longer segment. It was not uploaded as one file.
	IsPrefix bool
	// Path is the file's name below /ingest/STREAM/.
	Path string
	// Captured is the part of the broadcast that the segment shows. It is equal for
	// corresponding video segments of the primary and the standby encoder.
	Captured Interval
	// MediaTime is the segment's range on the timeline that its encoder declared:
	// Captured if it sends program date-times, or else the run's summed durations.
	MediaTime Interval
	// HasDate is true if the encoder sent a program date-time.
	HasDate        bool
	Initialization bool
	// Start and End enclose the requests for the segment and its playlist.
	Start, End time.Duration
	// Accepted is true if the segment and its playlist both got a 2xx status.
	Accepted bool
	// IsUnacknowledged is true if Accepted means only that the media was offered: it was
	// written to a connection, or stored on the server from which the publisher pulls.
	IsUnacknowledged bool `json:",omitempty"`
}

// Role says why a client makes requests.
type Role string

const (
	// RoleViewer plays one stream from the edges, as a player does.
	RoleViewer Role = "viewer"
	// RoleProbe fetches URIs from one node as soon as that node lists them.
	RoleProbe Role = "probe"
	// RoleCache is a probe that uses /cdn/.
	RoleCache Role = "cache"
	// RoleSlowReader reads segments more slowly than they are produced.
	RoleSlowReader Role = "slow-reader"
	// RoleLateReader fetches a segment that has left the playlist of the node that listed it.
	RoleLateReader Role = "late-reader"
	// RoleAudit fetches a saved segment from a node whose playlist has reached it.
	RoleAudit Role = "audit"
	// RoleUnreadyAudit fetches a saved segment from a node that has just answered its playlist with 503.
	RoleUnreadyAudit Role = "unready-audit"
	// RoleRecoveryAudit fetches the whole saved window after a loss of data.
	RoleRecoveryAudit Role = "recovery-audit"
)

// Session is the time between a viewer's admission and its departure. A viewer
// has one Session and one client for each kind of media that it plays.
type Session struct {
	Interval
	Client string
	Stream string
	Kind   Kind
	Home   string
	// Zone is the zone that the viewer named, or else that of the edge which it asked first.
	Zone      string
	UsesParts bool
	// PollInterval is 0 for a viewer that uses blocking reloads.
	PollInterval time.Duration
}

// Resource is the kind of object that a request asks for.
type Resource string

// The values of Resource. ResourceRedirect is /join/{stream}.m3u8.
const (
	ResourceRedirect       Resource = "redirect"
	ResourceJoin           Resource = "join"
	ResourcePlaylist       Resource = "playlist"
	ResourceSegment        Resource = "segment"
	ResourceInitialization Resource = "initialization"
	ResourcePart           Resource = "part"
	ResourceHint           Resource = "hint"
)

// IsPart reports whether r is a part, listed or hinted.
func (r Resource) IsPart() bool { return r == ResourcePart || r == ResourceHint }

// IsPlayable reports whether r is a segment or a part.
func (r Resource) IsPlayable() bool { return r == ResourceSegment || r.IsPart() }

// Exchange is one HTTP request and its outcome.
type Exchange struct {
	Interval
	Track
	Content
	Client   string
	Role     Role
	Resource Resource
	Node     string
	// MSN and URI are those of the playlist entry that caused the request.
	MSN uint64 `json:",omitempty"`
	URI string `json:",omitempty"`
	// Status is 0 if no header arrived.
	Status int
	// Error is the transport error or timeout. Empty means a complete response.
	Error string `json:",omitempty"`
	// Message is the start of the body of a response other than 200.
	Message    string `json:",omitempty"`
	RetryAfter string `json:",omitempty"`
	// Zone is the zone that a request for /join named.
	Zone string `json:",omitempty"`
	// RedirectCount is the number of redirects that led to this join.
	RedirectCount int `json:",omitempty"`
	// RedirectNode is the node that an absolute Location header named.
	RedirectNode string `json:",omitempty"`
	// BackupNode is the node of the backup variants that a join returned.
	BackupNode string `json:",omitempty"`
	// ListsSubtitles is true if a join returned a subtitle rendition.
	ListsSubtitles bool `json:",omitempty"`
	// Reason is the Segrelay-Reason header.
	Reason string `json:",omitempty"`
	// SharedLifetime is how long a shared cache may keep the response. It is set only for RoleCache.
	SharedLifetime time.Duration `json:",omitempty"`
	// CloseDelimited is true if only the end of the connection framed the body.
	CloseDelimited bool `json:",omitempty"`
	// PlaylistIndex indexes History.Playlists for a successful playlist request.
	PlaylistIndex int `json:",omitempty"`
}

// Succeeded reports whether the response was complete and had status 200.
func (e *Exchange) Succeeded() bool { return e.Error == "" && e.Status == 200 }

// The values of Exchange.Reason with which an edge refuses one rendition but not the session.
const (
	ReasonSwitchHeld = "switch-held"
	ReasonStepDown   = "step-down"
)

// IsRenditionRefused reports whether the edge told the client to play a lower rendition.
func (e *Exchange) IsRenditionRefused() bool {
	return e.Reason == ReasonSwitchHeld || e.Reason == ReasonStepDown
}

// IsAdmission reports whether e received a multivariant playlist. /join may answer with one instead of a redirect.
func (e *Exchange) IsAdmission() bool {
	return (e.Resource == ResourceJoin || e.Resource == ResourceRedirect) && e.Succeeded()
}

// IsRouted reports whether e is a request for /join, or a join to which a redirect led.
func (e *Exchange) IsRouted() bool { return e.Resource == ResourceRedirect || e.RedirectCount > 0 }

// IsTimeout reports whether the client gave up waiting.
func (e *Exchange) IsTimeout() bool { return strings.HasSuffix(e.Error, "timeout") }

func (e *Exchange) String() string {
	return fmt.Sprintf("%s requested %s %s %s from %s at %.3fs: status %d %s%s after %.3fs",
		e.Client, e.Resource, e.Track, e.URI, e.Node, e.Start.Seconds(), e.Status, e.Message, e.Error, (e.End - e.Start).Seconds())
}

// Handshake is a TLS handshake in which the client offered a session ticket of any edge.
type Handshake struct {
	At        time.Duration
	Node      string
	IsResumed bool
}

// PublisherSample is one rendition in one answer of a publisher's /v1/status.
type PublisherSample struct {
	Interval
	Track
	Publisher                string
	Role                     string
	Sealed, Published, Saved *uint64
}

// Problem is one element of "problems" in a publisher's /v1/status.
type Problem struct {
	// At is when the element was first read.
	At                         time.Duration
	Publisher, Stream, Message string
	// IsOverflow marks, in place of an element, a reading in which the bounded list
	// had been replaced entirely, so that elements may have been missed.
	IsOverflow bool
}

// NodeSample is one reading of a node's /metrics and /v1/status. Each tick has
// two rounds of readings.
type NodeSample struct {
	Interval
	Node   string
	Round  int
	Parent string
	Counters
	// ReceivedBytes is what the fault proxies have forwarded to the node on
	// connections that it opened, or 0 without proxies.
	ReceivedBytes int64
}

// Counters holds a node's metrics, each summed over its labels.
type Counters struct {
	Fetches, Stored, Sent, Retries, Failovers int
}

// Incident is a failure of a process that the harness did not cause.
type Incident struct {
	At               time.Duration
	Process, Message string
}

// Write stores the history at path as gzipped JSON.
func (h *History) Write(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressor).Encode(h), compressor.Close(), file.Close())
}

// Read loads a history that Write stored at path.
func Read(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("read history %s: %w", path, err)
	}
	var h History
	if err := json.NewDecoder(decompressor).Decode(&h); err != nil {
		return nil, fmt.Errorf("read history %s: %w", path, err)
	}
	return &h, nil
}
