package hlspull

import (
	"path"
	"slices"
	"strings"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// An encoder that restarts may overwrite its key and initialization section. The origin then no longer has the files of
// the segments before the discontinuity, so a pull that has yet to relay those segments uses its own copies.

// previousPrefix starts the local name of such a copy, which keeps it apart from the present file.
const previousPrefix = "previous-"

// resourceCopies holds the keys and the initialization section of the entry at msn.
type resourceCopies struct {
	msn uint64
	// bodies is keyed by the result of getResourceName.
	bodies map[string][]byte
}

func getResourceName(localPath string) string {
	return strings.TrimPrefix(path.Base(localPath), previousPrefix)
}

// newResourceCopies returns the copies that published, a record of an earlier process, embeds.
func newResourceCopies(published *segment.Record) resourceCopies {
	copies := resourceCopies{published.Source.Number, map[string][]byte{}}
	for _, resource := range published.Resources() {
		copies.bodies[getResourceName(resource.Path)] = resource.Data
	}
	return copies
}

// useCopies makes the entries before the first discontinuity after copies.msn use copies, if the entry at nextMSN is one of them.
func (m *mirror) useCopies(copies resourceCopies, entries []playlist.Entry, nextMSN uint64) {
	index := slices.IndexFunc(entries, func(entry playlist.Entry) bool { return entry.Discontinuity && entry.MSN > copies.msn })
	if index >= 0 && entries[index].MSN > nextMSN {
		m.previousBodies, m.discontinuityMSN = copies.bodies, entries[index].MSN
	}
}
