package hlspush

import (
	"slices"
	"time"
)

// An encoder may upload a file, such as a slate, once and list it many times. It may also reuse a name for new media.
// A lost upload under a reused name must not repeat the old media, so repeating a file needs evidence.

const (
	// maxPairedCount and maxPairedBytes bound the paired files that a stream keeps. The newest always stays.
	maxPairedCount = 128
	maxPairedBytes = 16 << 20
)

// pairedFile is a body that an entry has used.
type pairedFile struct {
	*file
	// run is that of the entry's history.
	run *run
	// appended holds the section and the keys of the segment once it has been appended, and is otherwise nil.
	appended *Segment
	// users holds the histories that have paired the file.
	users []*history
	// isRepeated is true once a second entry has used the file, and hasDiscontinuity if its entry had that tag.
	isRepeated, hasDiscontinuity bool
}

// pairedFiles holds the most recently paired files, oldest first.
type pairedFiles struct {
	files     []pairedFile
	byteCount int
}

// find returns the file that was last paired under path, or nil.
func (p *pairedFiles) find(path string) *pairedFile {
	if index := slices.IndexFunc(p.files, func(candidate pairedFile) bool { return candidate.path == path }); index >= 0 {
		return &p.files[index]
	}
	return nil
}

// add replaces the file with the path of added. Files that look like slates are evicted last.
func (p *pairedFiles) add(added pairedFile) {
	remove := func(index int) {
		p.byteCount -= len(p.files[index].data)
		p.files = slices.Delete(p.files, index, index+1)
	}
	if index := slices.IndexFunc(p.files, func(previous pairedFile) bool { return previous.path == added.path }); index >= 0 {
		remove(index)
	}
	for len(p.files) > 0 && (len(p.files) == maxPairedCount || p.byteCount+len(added.data) > maxPairedBytes) {
		remove(max(0, slices.IndexFunc(p.files, func(old pairedFile) bool { return !old.isRepeated && !old.hasDiscontinuity })))
	}
	p.files, p.byteCount = append(p.files, added), p.byteCount+len(added.data)
}

// findSharedBody returns the file at path that another playlist has just paired and current has not, or nil.
func (a *Adapter) findSharedBody(current *history, pending *entry, path string) *file {
	shared := a.files.paired.find(path)
	if shared == nil || shared.run != current.run || !a.files.failedAt[path].IsZero() || isEarlyBody(pending, shared.file) ||
		slices.ContainsFunc(shared.users, func(user *history) bool { return user == current || user.isClosed }) {
		return nil
	}
	return shared.file
}

// findRepeatedBody returns the paired file at path if pending, which has no upload of its own, lists it again, or nil.
func (a *Adapter) findRepeatedBody(current *history, pending *entry, path string, now time.Time) *file {
	earlier := a.files.paired.find(path)
	if earlier == nil || earlier.run != current.run || !a.files.failedAt[path].IsZero() {
		return nil
	}
	if !pending.isListedTwice && current.isBodyOfLaterEntry(pending, earlier.file) {
		return nil
	}
	if earlier.isRepeated {
		return earlier.file
	}
	previous, successor := current.findEntry(pending.number-1), current.findLastReady()
	hasEvidence := pending.isListedTwice ||
		pending.discontinuity && earlier.hasDiscontinuity ||
		previous != nil && previous.isRepetition ||
		successor != nil && successor.number > pending.number // The successor has not reused a name.
	if hasEvidence && !current.reusesNames && now.Sub(pending.listedAt) >= settleDelay {
		return earlier.file
	}
	return nil
}

// keepPairedBody moves body, which paired of current uses, to the paired files.
func (a *Adapter) keepPairedBody(current *history, paired *entry, body *file) {
	users := []*history{current}
	if earlier := a.files.paired.find(body.path); earlier != nil && earlier.file == body {
		users = append(users, slices.DeleteFunc(earlier.users, func(user *history) bool { return user == current || user.isClosed })...)
	} else if earlier != nil && slices.Contains(earlier.users, current) && earlier.checksum != body.checksum {
		current.reusesNames = true
	}
	a.files.consume(body, len(a.sources[current.path].listContenders(current, paired)) > 0)
	a.files.paired.add(pairedFile{body, current.run, nil, users, paired.isRepetition, paired.discontinuity})
}
