// Package segment defines the objects that travel between nodes: immutable, self-describing segments
// and parts, whose digests cover both their records and their bytes.
package segment

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Epoch identifies one writer's tenure of a stream. The zero Epoch is lower than every granted one.
type Epoch struct {
	Counter   uint64 `json:"counter"`
	Publisher string `json:"publisher"`
}

// Compare orders epochs by Counter, then by Publisher.
func (e Epoch) Compare(other Epoch) int {
	return cmp.Or(cmp.Compare(e.Counter, other.Counter), cmp.Compare(e.Publisher, other.Publisher))
}

// FormatPublisher returns the Epoch.Publisher of one process. publisherID survives restarts and processID
// does not, so no two processes ever write in the same epoch, even after a disk is restored or copied.
func FormatPublisher(publisherID, processID string) string { return publisherID + "." + processID }

// GetPublisherID returns the part of e.Publisher that survives restarts.
func (e Epoch) GetPublisherID() string {
	publisherID, _, _ := strings.Cut(e.Publisher, ".")
	return publisherID
}

func (e Epoch) String() string { return fmt.Sprintf("%d/%s", e.Counter, e.Publisher) }

// Kind tells what a record stands for. Every kind takes one MSN.
type Kind string

const (
	// KindMedia is a media segment.
	KindMedia Kind = "media"
	// KindGap declares a segment absent (EXT-X-GAP). It has no body.
	KindGap Kind = "gap"
	// KindEnd ends the rendition (EXT-X-ENDLIST). It has no body and is not listed. A later record starts a new window.
	KindEnd Kind = "end"
)

// Record holds everything that a node needs to list and serve one segment.
type Record struct {
	Stream    string `json:"stream"`
	Rendition string `json:"rendition"`
	MSN       uint64 `json:"msn"`
	Epoch     Epoch  `json:"epoch"`
	Kind      Kind   `json:"kind"`
	// IsAutomaticEnd is true for an end that the encoder announced, and false for an operator's.
	IsAutomaticEnd bool `json:"automatic_end,omitempty"`

	Duration time.Duration `json:"duration"`
	// Title is the text after the comma of EXTINF.
	Title string `json:"title,omitempty"`
	// TargetDuration is the stream's EXT-X-TARGETDURATION in seconds.
	TargetDuration  int       `json:"target_duration"`
	ProgramDateTime time.Time `json:"program_date_time,omitzero"`
	// HoldBack is the encoder's HOLD-BACK, or 0.
	HoldBack time.Duration `json:"hold_back,omitempty"`
	// IngestedAt is the publisher's clock at the start of the upload. Other nodes compare it with their clocks only for
	// monitoring, to choose between error statuses, and for the age of the first record that a relay follows.
	IngestedAt time.Time `json:"ingested_at,omitzero"`
	// PartTarget is the rendition's PART-TARGET, and Parts divide the body. A segment without parts has neither.
	PartTarget time.Duration `json:"part_target,omitempty"`
	Parts      []PartEntry   `json:"parts,omitempty"`
	// SwitchHoldBack is the PART-HOLD-BACK that a switch between variants needs. It is 0 unless the publisher cuts the parts.
	SwitchHoldBack time.Duration `json:"switch_hold_back,omitempty"`
	// IsFiller is true if the publisher started the segment while the rendition's own track was paused. It renews no lease.
	IsFiller bool `json:"filler,omitempty"`
	// PartEpoch is the parts' epoch if their writer left the segment open and the writer of Epoch closed it.
	PartEpoch Epoch `json:"part_epoch,omitzero"`

	Media Media `json:"media,omitzero"`

	// Source is set if the encoder numbered the segment. A gap or an end repeats that of its predecessor.
	Source Source `json:"source,omitzero"`
	// PreviousEpoch is that of the preceding record, if this one continues its media in a later epoch without a discontinuity.
	PreviousEpoch Epoch `json:"previous_epoch,omitzero"`

	// DiscontinuitySequence is this segment's absolute discontinuity sequence number.
	DiscontinuitySequence uint64 `json:"discontinuity_sequence"`
	// Discontinuity is true on the first record with this DiscontinuitySequence, unless it is the stream's first.
	Discontinuity bool `json:"discontinuity,omitempty"`

	// Extension is the public file name's extension without the dot, such as "ts".
	Extension string `json:"extension,omitempty"`
	// Init is the initialization section (EXT-X-MAP) that applies to this segment.
	Init *Resource `json:"init,omitempty"`
	// InitKeys are the EXT-X-KEY tags with which Init is encrypted.
	InitKeys []Key `json:"init_keys,omitempty"`
	// Keys are the EXT-X-KEY tags that apply to this segment.
	Keys []Key `json:"keys,omitempty"`
	// Tags are the pass-through tag lines that precede this segment.
	Tags []string `json:"tags,omitempty"`
	// OpenDateRanges are the EXT-X-DATERANGE lines of earlier segments that still apply to this one.
	OpenDateRanges []string `json:"open_date_ranges,omitempty"`
	// PlaylistTags are the pass-through tag lines of the media playlist's header.
	PlaylistTags []string `json:"playlist_tags,omitempty"`
	// Multivariant is the stream's multivariant playlist when this record was sealed.
	Multivariant *Multivariant `json:"multivariant,omitempty"`
	// LastDeclaration is the last multivariant playlist that listed the rendition, if Multivariant does not.
	LastDeclaration *Multivariant `json:"last_declaration,omitempty"`
}

// Resource is a small file that a record embeds: an initialization section or a pushed key.
type Resource struct {
	Extension string `json:"extension"`
	Data      []byte `json:"data"`
	// Path is where the encoder uploaded the file. It lets a publisher restore the file from its own records.
	// A section that the publisher built for separate audio names the connection whose video it belongs to.
	Path string `json:"path,omitempty"`
}

// Key is one EXT-X-KEY or EXT-X-SESSION-KEY tag.
type Key struct {
	// Attributes is the attribute list. It lacks URI if Resource is set.
	Attributes string `json:"attributes"`
	// Resource is the key file if the encoder pushed it.
	Resource *Resource `json:"resource,omitempty"`
}

// Multivariant is a multivariant playlist whose media playlist URIs are replaced by rendition names.
type Multivariant struct {
	// Tags are the tag lines that name no rendition, in the encoder's order, without EXTM3U.
	Tags []string `json:"tags,omitempty"`
	// Entries keep the encoder's order.
	Entries []MultivariantEntry `json:"entries"`
}

// MultivariantEntry is one EXT-X-STREAM-INF, EXT-X-MEDIA, EXT-X-I-FRAME-STREAM-INF or EXT-X-IMAGE-STREAM-INF tag.
type MultivariantEntry struct {
	// Tag is the tag name without "#" and ":".
	Tag string `json:"tag"`
	// Attributes is the encoder's attribute list without URI.
	Attributes string `json:"attributes"`
	// Rendition is empty for an EXT-X-MEDIA tag without a URI.
	Rendition string `json:"rendition,omitempty"`
}

// Resources returns the files that the record embeds.
func (r *Record) Resources() []*Resource {
	var resources []*Resource
	if r.Init != nil {
		resources = append(resources, r.Init)
	}
	for _, key := range slices.Concat(r.InitKeys, r.Keys) {
		if key.Resource != nil {
			resources = append(resources, key.Resource)
		}
	}
	return resources
}

// Continues reports whether r may be listed directly after previous. It is false across a fork in the
// stream's history, where the two records' media have no discontinuity between them.
func (r *Record) Continues(previous *Record) bool {
	epochOrder := r.Epoch.Compare(previous.Epoch)
	switch {
	case r.MSN != previous.MSN+1, epochOrder < 0, r.DiscontinuitySequence < previous.DiscontinuitySequence:
		return false
	case r.Media.Period.ID != "" && r.Media.Period.ID == previous.Media.Period.ID:
		return true // Every writer of one period gives a frame the same timestamp, so a fork at most repeats or omits some.
	case (r.GetMediaEpoch() != previous.Epoch || previous.PartEpoch != Epoch{}) && r.Kind == KindMedia && previous.Kind == KindMedia:
		return r.DiscontinuitySequence > previous.DiscontinuitySequence || r.PreviousEpoch == previous.Epoch && r.PreviousEpoch != Epoch{}
	}
	return true
}

func (r *Record) validate(bodySize int) error {
	if err := ValidateName(r.Stream); err != nil {
		return fmt.Errorf("stream: %w", err)
	}
	if err := ValidateName(r.Rendition); err != nil {
		return fmt.Errorf("rendition: %w", err)
	}
	switch {
	case r.Kind != KindMedia && r.Kind != KindGap && r.Kind != KindEnd:
		return fmt.Errorf("kind %q: expected media, gap or end", r.Kind)
	case r.Kind != KindMedia && bodySize > 0:
		return fmt.Errorf("a record of kind %s has a body of %d bytes", r.Kind, bodySize)
	case r.MSN > MaxMSN:
		return fmt.Errorf("MSN %d exceeds %d", r.MSN, uint64(MaxMSN))
	}
	extensions := []string{r.Extension}
	for _, resource := range r.Resources() {
		extensions = append(extensions, resource.Extension)
	}
	for _, extension := range extensions {
		if !IsValidExtension(extension) {
			return fmt.Errorf("extension %q: expected at most %d letters and digits", extension, maxExtensionLength)
		}
	}
	return cmp.Or(r.Media.validate(bodySize), r.validateParts(bodySize))
}
