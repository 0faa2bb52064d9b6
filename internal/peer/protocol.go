// Package peer is the protocol between nodes: HTTP/2 with mutual TLS, one connection per pair.
//
//	POST /v1/watch                                 Reports up, announcements and heartbeats down, as JSON lines.
//	POST /v1/queries                               A Channel: queries down, and the subtree's answers up.
//	GET  /v1/segments/{stream}/{rendition}/{msn}   Up to ?count=N consecutive frames, each as soon as the node holds it.
//	                                               With ?after_part=, each part too, and then the segment's remainder.
//	GET  /v1/parts/{stream}                        The parts of the open segments. Never blocks or forwards.
//	GET  /v1/held/{stream}/{rendition}/{file}      One frame by public file name. Never blocks or forwards.
//	GET  /v1/heads/{stream}                        How far the node holds a stream, and its uptime.
//	GET  /v1/inventory?stream=NAME                 What the node holds.
package peer

import (
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// HeartbeatInterval is the longest time between two messages down a watch.
	HeartbeatInterval = 500 * time.Millisecond
	// ProgressInterval is how long a node waits for a record before it announces its progress, and how often it then does.
	ProgressInterval = 50 * time.Millisecond
	// FetchTimeout bounds the time in which a fetch receives nothing.
	FetchTimeout = 30 * time.Second

	// reportInterval is the longest time between two reports, and the time between two that hold summaries.
	reportInterval    = time.Second
	blockingTimeout   = 5 * time.Second
	maxWatchLineBytes = 32 << 20
)

// Announcement is a node's state as its watchers see it. Receivers must not modify it.
type Announcement struct {
	// Ready is true if the node is caught up and reaches a parent, or is a recovered origin.
	Ready bool `json:"ready"`
	// LacksOrigin is true if no watched node leads to a ready origin. The node may still be Ready, because every origin may be down.
	LacksOrigin bool `json:"lacks_origin,omitempty"`
	// ConfirmsOrigin is true for an origin, and below a ready node that announces it. A node of an earlier release announces
	// neither field, whether or not it leads to an origin.
	ConfirmsOrigin bool `json:"confirms_origin,omitempty"`
	// CoversUpperTier is true if no sibling of the node can get newer records from above, so its children need not look for one.
	CoversUpperTier bool `json:"covers_upper_tier,omitempty"`
	// SummaryMode tells what the node needs in Report.Summaries.
	SummaryMode SummaryMode `json:"summaries,omitempty"`
	// Draining asks the children to move to another parent.
	Draining bool `json:"draining,omitempty"`
	// SchedulingDelay is how late the node's own timers have been in the last seconds, for lack of CPU time.
	SchedulingDelay time.Duration `json:"scheduling_delay,omitempty"`
	// FailoverMargin is the most that a lack of CPU time adds to a failover's deadline, at the node or above it.
	// It is sent only with another change, such as the news of a record.
	FailoverMargin time.Duration `json:"failover_margin,omitempty"`
	// ProgressBytes grows by the bytes that arrive, at the node or above it, while it waits for a record.
	ProgressBytes int64   `json:"progress_bytes,omitempty"`
	Streams       Catalog `json:"streams,omitempty"`
}

// Report is what a watcher tells the node that it watches.
type Report struct {
	// IsParent is true if the watcher uses this node as its parent, not only as a fallback.
	IsParent bool `json:"is_parent,omitempty"`
	// Follow lists the streams that the watched node must follow, sorted by name.
	Follow []string `json:"follow,omitempty"`
	// Topics are all of the watcher's topics. The link sends only their changes. Only release cf66230 reads them.
	Topics Topics `json:"topics,omitempty"`
	// Summaries is the result of Server.BuildSummaries. Empty means unchanged.
	Summaries []Summary `json:"summaries,omitempty"`
	// HasMoreSummaries is true if Summaries continue on the next line.
	HasMoreSummaries bool `json:"more_summaries,omitempty"`
}

// watchMessage is one line down a watch. It carries the parts that changed. A heartbeat is an empty line.
// A timestamp precedes each of them: see watchLine.
type watchMessage struct {
	Announcement *Announcement `json:"announcement,omitempty"`
	// Update replaces the announcement, except that its Streams are the result of Catalog.diff.
	Update *Announcement `json:"update,omitempty"`
	// Steps and Advances apply after Update.
	Steps    *steps   `json:"steps,omitempty"`
	Advances advances `json:"advances,omitempty"`
	Topics   Topics   `json:"topics,omitempty"`
}

// InventoryEntry describes one held record.
type InventoryEntry struct {
	// Proof has a signature only for the newest signed record of each rendition and epoch.
	segment.Proof
	// FileName contains a digest prefix, so it identifies the record.
	FileName string `json:"file_name"`
	// HeldDuration is that of Heads. It accompanies a signature.
	HeldDuration time.Duration `json:"held_duration,omitempty"`
}

// DescribeSegment returns the inventory entry of record.
func DescribeSegment(record *segment.Segment) InventoryEntry {
	return InventoryEntry{
		Proof:    segment.Proof{Stream: record.Stream, Rendition: record.Rendition, MSN: record.MSN, Epoch: record.Epoch, DiscontinuitySequence: record.DiscontinuitySequence},
		FileName: record.FileName(),
	}
}

// BuildInventory lists what store holds of one stream, or of all if streamName is empty. The entries of
// each rendition ascend by MSN.
func BuildInventory(store *cache.Store, streamName string) []InventoryEntry {
	inventory := []InventoryEntry{}
	for name, stream := range store.Streams() {
		if streamName != "" && name != streamName {
			continue
		}
		for _, rendition := range stream.Renditions {
			entries := rendition.Entries()
			proofs := listProofs(entries)
			for _, entry := range entries {
				described := DescribeSegment(entry.Segment)
				if index := slices.IndexFunc(proofs, func(proof segment.Proof) bool { return proof.MSN == entry.MSN }); index >= 0 {
					described.Proof, described.HeldDuration = proofs[index], getHeldDuration(stream)
				}
				inventory = append(inventory, described)
			}
		}
	}
	return inventory
}
