package hlspull

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/playlist"
)

// A new stream cannot tell whether the initialization section or SAMPLE-AES key that it has fetched is that of the listed
// segments, or of a restart that has yet to be listed. It therefore buffers its first uploads until the next playlist tells.

type bufferState int

const (
	bufferUnused bufferState = iota
	bufferFilling
	bufferFlushed
	bufferDiscarded
)

// startBuffer holds the first uploads of all renditions of a new stream, which then start together. It is safe for concurrent use.
type startBuffer struct {
	puller *puller

	mu      sync.Mutex
	state   bufferState
	uploads []bufferedUpload
}

type bufferedUpload struct {
	path string
	data []byte
}

// hasUnverifiableResource reports whether the pull fetches a file for entry other than the AES-128 key of its segment.
func hasUnverifiableResource(entry playlist.Entry) bool {
	entry.Keys = slices.DeleteFunc(slices.Clone(entry.Keys), isSegmentKey)
	return len(listResourceURIs(entry)) > 0
}

// activate makes b buffer the uploads that follow. It flushes them after timeout, because the source may have stopped.
func (b *startBuffer) activate(ctx context.Context, timeout time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.state != bufferUnused {
		return
	}
	b.state = bufferFilling
	b.puller.workers.Go(func() {
		if sleep(ctx, timeout); ctx.Err() == nil {
			b.finish(ctx, bufferFlushed)
		}
	})
}

func (b *startBuffer) getState() bufferState {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.state
}

// takeUpload reports whether b has buffered or discarded the upload of data to path. Otherwise the caller uploads it.
func (b *startBuffer) takeUpload(path string, data []byte) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.state == bufferFilling {
		b.uploads = append(b.uploads, bufferedUpload{path, data})
	}
	return b.state == bufferFilling || b.state == bufferDiscarded
}

// finish flushes or discards the uploads according to state, unless b is not filling.
// A failed upload counts as a discard, so that the followers upload their resources again.
func (b *startBuffer) finish(ctx context.Context, state bufferState) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.state != bufferFilling {
		return
	}
	for b.state = state; len(b.uploads) > 0 && state == bufferFlushed; b.uploads = b.uploads[1:] {
		if err := b.puller.output.Upload(b.uploads[0].path, b.uploads[0].data); err != nil {
			b.puller.reportError(ctx, fmt.Errorf("%s: %w", b.uploads[0].path, err))
			b.state = bufferDiscarded
		}
	}
	b.uploads = nil
}

// upload passes data to the output, unless f.buffer takes it.
func (f *follower) upload(path string, data []byte) error {
	if f.buffer != nil && f.buffer.takeUpload(path, data) {
		return nil
	}
	return f.puller.output.Upload(path, data)
}

// resolveBuffer passes the verdict of media to f.buffer. previous is the cursor before media. After a discard, it makes
// f forget what it has uploaded.
func (f *follower) resolveBuffer(ctx context.Context, media *playlist.Media, previous cursor) {
	if f.buffer == nil {
		return
	}
	if verdict := f.classifySuccessor(media, previous); verdict != bufferFilling {
		f.buffer.finish(ctx, verdict)
	}
	if f.buffer.getState() == bufferDiscarded {
		f.buffer, f.resources, f.copies, f.uploads, f.failedFiles = nil, nil, resourceCopies{}, nil, nil
		f.cursor.partCount, f.listedCount = 0, 0
	}
}

// classifySuccessor returns the state of the buffer that media, the successor of f.media, calls for. A rendition without
// an unverifiable resource never flushes, because another encoder may produce it.
func (f *follower) classifySuccessor(media *playlist.Media, previous cursor) bufferState {
	if len(f.media.Entries) == 0 {
		return bufferFilling
	}
	newest, entries := f.media.Entries[len(f.media.Entries)-1], listEntries(media)
	index := slices.IndexFunc(entries, func(entry playlist.Entry) bool {
		return entry.MSN >= previous.nextMSN && (entry.URI != "" || len(entry.Parts) > previous.partCount)
	})
	hasDiscontinuity := index >= 0 && entries[index].Discontinuity && previous.partCount == 0
	switch isUnverified := hasUnverifiableResource(newest); {
	case f.cursor.restartCount != previous.restartCount || f.regression != nil, hasDiscontinuity && (!isUnverified || hasSharedResource([]playlist.Entry{newest, entries[index]})):
		return bufferDiscarded
	case isUnverified && (index >= 0 || media.EndList && !f.media.EndList):
		return bufferFlushed
	}
	return bufferFilling
}
