package access

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
)

const (
	// maxReplacedCount bounds entry.Replaced. A file with still older rules counts as a conflict.
	maxReplacedCount = 32
	// maxRemovalCount bounds the entries without rules, which keep an origin that was down from restoring them.
	maxRemovalCount = 1024
)

// entry is the newest rules of one stream that a node has heard of. Only origins write entries.
type entry struct {
	// Version rises with each change. A running origin raises it to its clock, in milliseconds, so that it also exceeds
	// the versions that the origin has missed or lost.
	Version int64        `json:"version"`
	Rules   encodedRules `json:"rules,omitempty"`
	// Replaced lists the digests of the stream's earlier rules, from the oldest. It identifies a file that is out of date.
	Replaced []string `json:"replaced,omitempty"`
}

// compare is a total order. Of two concurrent changes, one that restricts the stream wins.
func (e entry) compare(other entry) int {
	return cmp.Or(cmp.Compare(e.Version, other.Version), bytes.Compare(e.Rules, other.Rules), slices.Compare(e.Replaced, other.Replaced))
}

// change is an edit of one stream's rules in an origin's file.
type change struct {
	// previousDigest is that of the rules before the edit, or "".
	previousDigest string
	rules          encodedRules
	// isUnordered is true if the origin started without saved state, so that its file may be older than the other origin's.
	isUnordered bool
}

// apply returns the entry after c, with a version of at least minVersion. An origin lifts the rules, or returns to earlier ones,
// only if its file had the present ones. Otherwise it has received a file that is already out of date.
func (e entry) apply(c change, minVersion int64) entry {
	presentDigest, digest := computeDigest(e.Rules), computeDigest(c.rules)
	if digest == presentDigest {
		e.Version = max(e.Version, minVersion)
		return e
	}
	isRollback, wasCurrent := digest == "" || slices.Contains(e.Replaced, digest), c.previousDigest == presentDigest && !c.isUnordered
	if isRollback && !wasCurrent {
		return e
	}
	replaced := slices.Clone(e.Replaced)
	for _, earlier := range []string{c.previousDigest, presentDigest} {
		if earlier != "" && !c.isUnordered && !slices.Contains(replaced, earlier) {
			replaced = append(replaced, earlier)
		}
	}
	return entry{Version: max(e.Version+1, minVersion), Rules: c.rules, Replaced: replaced[max(len(replaced)-maxReplacedCount, 0):]}
}

// register holds the entries by stream. Nodes that have merged the same entries, in any order, hold the same register.
type register map[string]entry

// merge keeps received if it is newer, and returns the streams whose entries have changed or were deleted.
func (r register) merge(stream string, received entry) (changedStreams []string) {
	if received.compare(r[stream]) <= 0 {
		return nil
	}
	r[stream] = received
	removals := slices.DeleteFunc(slices.Collect(maps.Keys(r)), func(name string) bool { return len(r[name].Rules) > 0 })
	if len(removals) <= maxRemovalCount {
		return []string{stream}
	}
	oldest := slices.MinFunc(removals, func(a, b string) int { return cmp.Or(r[a].compare(r[b]), cmp.Compare(a, b)) })
	delete(r, oldest)
	return []string{stream, oldest}
}

// listChanges returns the edits that turn a file with previousDigests into file.
func listChanges(previousDigests map[string]string, file File) map[string]change {
	changes := map[string]change{}
	for stream, digest := range previousDigests {
		if _, exists := file[stream]; !exists {
			changes[stream] = change{previousDigest: digest}
		}
	}
	for stream, local := range file {
		if computeDigest(local.encoded) != previousDigests[stream] {
			changes[stream] = change{previousDigest: previousDigests[stream], rules: local.encoded}
		}
	}
	return changes
}
