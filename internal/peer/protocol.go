// Package peer is the protocol between nodes: HTTP/2 with mutual TLS, one connection per pair.
//
//	POST /v1/watch                                 Reports up, announcements and heartbeats down, as JSON lines.
//	GET  /v1/segments/{stream}/{rendition}/{msn}   One frame. Blocks until the node holds it.
//	GET  /v1/held/{stream}/{rendition}/{file}      One frame by public file name. Never blocks or forwards.
//	GET  /v1/inventory?stream=NAME                 What the node holds.
package peer

import (
	"time"

	"github.com/segrelay/segrelay/internal/cache"
	"github.com/segrelay/segrelay/internal/segment"
)

const (
	// HeartbeatInterval is the longest time between two messages down a watch.
	HeartbeatInterval = 125 * time.Millisecond
	// FetchTimeout bounds one fetch, including the time that it blocks.
	FetchTimeout = 30 * time.Second

	reportInterval    = 500 * time.Millisecond
	summaryInterval   = time.Second
	blockingTimeout   = 5 * time.Second
	maxWatchLineBytes = 32 << 20
)

// Range is what a node can deliver of one rendition.
type Range struct {
	// First is the lowest MSN from which the node holds, or can fetch, every record up to Last.
	First uint64 `json:"first"`
	// Last is the node's head, which it holds.
	Last uint64 `json:"last"`
	// Newest is the highest MSN that the node holds or has heard of from above.
	Newest uint64 `json:"newest"`
	// ExpiryFloor is the MSN below which playlist entries have expired in an outage, or 0.
	ExpiryFloor uint64 `json:"expiry_floor,omitempty"`
	// Epoch is the head's epoch.
	Epoch segment.Epoch `json:"epoch"`
}

// Catalog maps each existing stream to the ranges of its renditions. A stream that the node does not
// follow has no renditions.
type Catalog map[string]map[string]Range

// Announcement is a node's state as its watchers see it. Receivers must not modify it.
type Announcement struct {
	// Ready is true if the node is caught up and reaches a parent, or is a recovered origin.
	Ready bool `json:"ready"`
	// Draining asks the children to move to another parent.
	Draining bool `json:"draining,omitempty"`
	// SchedulingDelay is how late the node's own heartbeats have been in the last seconds, for lack of CPU time.
	SchedulingDelay time.Duration `json:"scheduling_delay,omitempty"`
	Streams         Catalog       `json:"streams,omitempty"`
}

// BuildCatalog returns the ranges that store holds.
func BuildCatalog(store *cache.Store) Catalog {
	catalog := Catalog{}
	for name, stream := range store.Streams() {
		catalog[name] = make(map[string]Range, len(stream.Renditions))
		for _, rendition := range stream.Renditions {
			first, head := rendition.Range()
			catalog[name][rendition.Name] = Range{First: first, Last: head.MSN, Newest: head.MSN, ExpiryFloor: rendition.ExpiryFloor(), Epoch: head.Epoch}
		}
	}
	return catalog
}

// Report is what a watcher tells the node that it watches.
type Report struct {
	// IsParent is true if the watcher uses this node as its parent, not only as a fallback.
	IsParent bool `json:"is_parent,omitempty"`
	// Follow lists the streams that the watched node must follow.
	Follow []string `json:"follow,omitempty"`
	// Load is set by edges. The watched node passes it on to its other watchers.
	Load *Load `json:"load,omitempty"`
	// Topics are all of the watcher's topics. The link sends only their changes.
	Topics Topics `json:"topics,omitempty"`
	// Summaries describe the watcher and its subtree. Empty means unchanged.
	Summaries []Summary `json:"summaries,omitempty"`
}

// watchMessage is one line down a watch. It carries the parts that changed. A heartbeat is an empty line.
type watchMessage struct {
	Announcement *Announcement `json:"announcement,omitempty"`
	Siblings     *[]Load       `json:"siblings,omitempty"`
	Topics       Topics        `json:"topics,omitempty"`
}

// InventoryEntry describes one held record.
type InventoryEntry struct {
	Stream                string        `json:"stream"`
	Rendition             string        `json:"rendition"`
	MSN                   uint64        `json:"msn"`
	Epoch                 segment.Epoch `json:"epoch"`
	DiscontinuitySequence uint64        `json:"discontinuity_sequence"`
	// FileName contains a digest prefix, so it identifies the record.
	FileName string `json:"file_name"`
}

// DescribeSegment returns the inventory entry of held.
func DescribeSegment(held *segment.Segment) InventoryEntry {
	return InventoryEntry{
		Stream: held.Stream, Rendition: held.Rendition, MSN: held.MSN, Epoch: held.Epoch,
		DiscontinuitySequence: held.DiscontinuitySequence, FileName: held.FileName(),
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
			for _, entry := range rendition.Entries() {
				inventory = append(inventory, DescribeSegment(entry.Segment))
			}
		}
	}
	return inventory
}
