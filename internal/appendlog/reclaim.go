package appendlog

import (
	"cmp"
	"errors"
	"os"
	"slices"
)

// Release gives up a record, at most once. Load visits it again unless Reclaim has run since. It does no I/O.
func (l *Log) Release(location Location) {
	l.mu.Lock()
	defer l.mu.Unlock()
	location.file.referenceCount--
	location.file.released = append(location.file.released, location.extent)
}

// Reclaim deletes the files without a live record, and erases the released records of the others. It needs no free
// space, and one system call for each run of adjacent records. It logs its errors.
func (l *Log) Reclaim() {
	var deleted []string
	erased := map[string][]extent{}
	l.mu.Lock()
	for file := range l.files {
		if file.referenceCount == 0 {
			deleted = append(deleted, file.path)
			if delete(l.files, file); l.active == file {
				l.active = nil
			}
		} else if len(file.released) > 0 {
			erased[file.path], file.released = file.released, nil
		}
	}
	l.mu.Unlock()

	var err error
	var changedPaths []string
	for _, path := range deleted {
		err, changedPaths = cmp.Or(err, ignoreNotExist(os.Remove(path))), []string{l.options.Directory}
	}
	for path, extents := range erased {
		err, changedPaths = cmp.Or(err, ignoreNotExist(eraseExtents(path, extents))), append(changedPaths, path)
	}
	if err = cmp.Or(err, ignoreNotExist(l.syncPaths(changedPaths))); err != nil {
		l.options.Logger.Warn("cannot erase released records", "error", err)
	}
}

func eraseExtents(path string, extents []extent) error {
	opened, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer opened.Close()
	for _, erased := range mergeExtents(extents) {
		err := punchHole(opened, erased)
		if errors.Is(err, errors.ErrUnsupported) {
			err = writeZeros(opened, erased)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeZeros erases records on a file system without holes, where their space returns only with the whole file.
func writeZeros(file *os.File, erased extent) error {
	info, err := file.Stat()
	if err == nil && erased.start < info.Size() {
		_, err = file.WriteAt(make([]byte, min(erased.end, info.Size())-erased.start), erased.start)
	}
	return err
}

// mergeExtents sorts extents, which do not overlap, and joins the adjacent ones.
func mergeExtents(extents []extent) (merged []extent) {
	slices.SortFunc(extents, func(a, b extent) int { return cmp.Compare(a.start, b.start) })
	for _, next := range extents {
		if last := len(merged) - 1; last >= 0 && merged[last].end == next.start {
			merged[last].end = next.end
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}
