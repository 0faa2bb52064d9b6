package cache

import "slices"

// ListForkedFiles returns the sorted file names of the held records that share their MSN with another held record.
func (r *Rendition) ListForkedFiles() (fileNames []string) {
	current := r.snapshot.Load()
	for _, entry := range current.superseded {
		if index, isFound := current.search(entry.MSN); isFound {
			fileNames = append(fileNames, entry.FileName(), current.entries[index].FileName())
		}
	}
	slices.Sort(fileNames)
	return slices.Compact(fileNames)
}

// CountSuperseded returns the number of held records that Get does not return.
func (r *Rendition) CountSuperseded() int { return len(r.snapshot.Load().superseded) }
