package hlspull

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/playlist"
)

// maxQueuedCount bounds follower.queue, and maxQueuedBytes the segments in it beyond which no further one is fetched.
const maxQueuedCount, maxQueuedBytes = 2 * maxResumedCount, 64 << 20

// queuedSegment is an entry that has been read, and neither appended nor reported.
type queuedSegment struct {
	entry playlist.Entry
	// source locates its files.
	source *window
	// partBodies holds its first parts, of which appendedCount have been appended. whole is nil unless it is fetched as one file.
	partBodies    [][]byte
	appendedCount int
	whole         *request
	// needs holds its section and keys.
	needs []*need
}

// getBody returns the complete segment, or nil.
func (q *queuedSegment) getBody() []byte {
	if q.hasAllParts() {
		return bytes.Join(q.partBodies, nil)
	} else if q.whole != nil && q.whole.isDone() && q.whole.err == nil {
		return q.whole.body // It is not nil, even if it is empty.
	}
	return nil
}

func (q *queuedSegment) hasAllParts() bool {
	return q.entry.URI != "" && len(q.partBodies) > 0 && len(q.partBodies) == len(q.entry.Parts) && hlspush.MeasureUnlistedParts(q.entry) == 0
}

func (q *queuedSegment) isFetching() bool { return q.whole != nil && !q.whole.isDone() }

func (q *queuedSegment) hasFailed() bool {
	return q.whole != nil && q.whole.isDone() && q.whole.err != nil
}

func (q *queuedSegment) hasBody() bool {
	return q.hasAllParts() || q.whole != nil && q.whole.isDone() && q.whole.err == nil
}

// readEntries queues what source lists beyond the cursor, and fetches its parts.
func (f *follower) readEntries(ctx context.Context, source *window) {
	entries := source.Entries
	if source.Open != nil {
		entries = append(slices.Clip(entries), *source.Open)
	}
	for _, entry := range entries[min(int(f.cursor.nextMSN-entries[0].MSN), len(entries)):] {
		if last := len(f.queue) - 1; last >= 0 && f.queue[last].entry.MSN == entry.MSN {
			f.queue[last].entry, f.queue[last].source = entry, source
		} else if needs := f.resources.readEntry(source, entry); !entry.Gap {
			f.queue = append(f.queue, &queuedSegment{entry: entry, source: source, needs: needs})
		}
		if f.cursor.nextMSN, f.cursor.partCount = entry.MSN+1, 0; entry.URI == "" {
			f.cursor.nextMSN, f.cursor.partCount = entry.MSN, len(entry.Parts)
		}
	}
	for len(f.queue) > maxQueuedCount {
		f.dropSegment(ctx, errors.New("too many later segments wait behind it"))
	}
	f.resources.observeProgress(f.cursor.getPosition(), source.EndList)
	nextHint := f.startPrefetch(ctx, source)
	var fetches sync.WaitGroup
	for _, queued := range f.queue[max(0, len(f.queue)-maxFetchCount):] {
		hasUsableParts := !hlspush.HasEncryptedParts(queued.entry) && hlspush.MeasureUnlistedParts(queued.entry) == 0
		if queued.whole == nil && queued.source == source && hasUsableParts {
			fetches.Go(func() { f.fetchParts(ctx, queued) })
		}
	}
	fetches.Wait()
	f.hint = nextHint
}

// fetchParts extends queued.partBodies up to the first part that fails. That segment is then fetched whole.
func (f *follower) fetchParts(ctx context.Context, queued *queuedSegment) {
	for batch := range slices.Chunk(queued.entry.Parts[min(len(queued.partBodies), len(queued.entry.Parts)):], maxFetchCount) {
		var fetches sync.WaitGroup
		bodies := make([][]byte, len(batch))
		for index, part := range batch {
			if !part.Gap {
				fetches.Go(func() { bodies[index] = f.fetchPart(ctx, queued.source.locatePart(part)) })
			}
		}
		fetches.Wait()
		for _, body := range bodies {
			if len(body) == 0 {
				return
			}
			queued.partBodies = append(queued.partBodies, body)
		}
	}
}

func (f *follower) fetchPart(ctx context.Context, target location) []byte {
	if f.hint != nil && f.hint.location == target && waitUntilClosed(f.hint.done, time.Now().Add(f.getBlockingTimeout())) && len(f.hint.body) > 0 {
		return f.hint.body
	}
	body, err := f.puller.fetchFile(ctx, target, f.getBlockingTimeout())
	f.puller.reportError(ctx, err)
	return body
}

// startPrefetch requests the hinted part, which then arrives together with the playlist that lists it. It returns nil
// without blocking reloads, because such an origin may send the part before it is complete.
func (f *follower) startPrefetch(ctx context.Context, source *window) *request {
	hint := source.PreloadHint
	if hint == nil || hint.Has("BYTERANGE-START") || hint.Has("BYTERANGE-LENGTH") || source.ServerControl.Get("CAN-BLOCK-RELOAD") != "YES" {
		return nil
	}
	if hlspush.HasEncryptedParts(source.Entries[len(source.Entries)-1]) {
		return nil
	}
	target, timeout := source.locatePart(playlist.Part{URI: hint.Get("URI")}), f.getTimeout()
	if f.hint != nil && f.hint.location == target {
		return f.hint
	}
	return f.puller.startRequest(target, func() ([]byte, error) { return f.puller.fetchFile(ctx, target, timeout) })
}

// startFetches requests the queued segments that are needed whole. A failed one is requested again until a later one has arrived.
func (f *follower) startFetches(ctx context.Context) {
	activeCount, byteCount, timeout := 0, 0, f.getTimeout()
	for index, queued := range f.queue {
		hasFailed := queued.hasFailed()
		if hasFailed {
			f.puller.reportError(ctx, queued.whole.err)
		}
		isDue := queued.whole == nil && queued.entry.URI != "" && !queued.hasAllParts() || hasFailed && !f.hasLaterBody(index)
		if isDue && (index == 0 || activeCount < maxFetchCount && byteCount < maxQueuedBytes) {
			target, retryTimeout := queued.source.locateSegment(queued.entry), retryInterval
			if index < len(f.queue)-1 && queued.whole == nil {
				retryTimeout = backlogRetryTimeout
			}
			queued.whole = f.puller.startRequest(target, func() ([]byte, error) { return f.puller.fetchSegment(ctx, target, timeout, retryTimeout) })
		}
		if queued.isFetching() {
			activeCount++
		} else if queued.whole != nil {
			byteCount += len(queued.whole.body)
			f.recordChecksum(queued)
		}
	}
}

// recordChecksum lets a later playlist be compared with queued, if that has been fetched whole.
func (f *follower) recordChecksum(queued *queuedSegment) {
	if _, isKnown := f.cursor.checksums[queued.entry.MSN]; !isKnown && queued.whole != nil && queued.hasBody() {
		f.cursor.checksums[queued.entry.MSN] = xxhash.Sum64(queued.getBody())
	}
}

func (f *follower) hasLaterBody(index int) bool {
	return slices.ContainsFunc(f.queue[index+1:], (*queuedSegment).hasBody)
}

// appendSegments appends the queued segments in order, and then the newest playlist if it is still due. It waits up to timeout
// for requests in progress. A segment that waits delays the later ones, but not their requests, whose files would expire.
func (f *follower) appendSegments(ctx context.Context, timeout time.Duration) (err error) {
	deadline := time.Now().Add(timeout)
	f.startFetches(ctx)
	f.bindResources(ctx)
	var batch []hlspush.Segment
	for len(f.queue) > 0 && ctx.Err() == nil {
		head := f.queue[0]
		if head.isFetching() {
			if len(batch) > 0 && f.isDescribed {
				err, batch = errors.Join(err, f.sendSegments(batch)), nil
			}
			if !waitUntilClosed(head.whole.done, deadline) {
				break
			}
			f.bindResources(ctx)
		}
		next, verdict := f.buildSegment(ctx, head)
		if verdict != nil && !errors.Is(verdict, errUndecided) {
			f.dropSegment(ctx, verdict)
		} else if verdict != nil || next.Body == nil {
			if verdict == nil && len(next.PartBodies) > head.appendedCount {
				batch, head.appendedCount = append(batch, next), len(next.PartBodies)
			}
			break
		} else {
			f.recordChecksum(head)
			f.queue, f.hasBuiltSegment = f.queue[1:], true
			if next.Number < f.media.Entries[0].MSN { // It has left the playlist while it waited.
				err = errors.Join(err, f.sendWindow(head.source.Media, false, []hlspush.Segment{next}))
			} else {
				batch = append(batch, next)
			}
		}
		f.startFetches(ctx)
	}
	if isEndDue := f.media.EndList && len(f.queue) == 0 && !f.hasSentEnd; len(batch) > 0 || f.isDescribed && f.isDescriptionDue || isEndDue {
		err = errors.Join(err, f.sendSegments(batch))
	}
	return err
}

// buildSegment returns what has arrived of head, the first queued segment. The error is errUndecided or the reason to drop it.
func (f *follower) buildSegment(ctx context.Context, head *queuedSegment) (hlspush.Segment, error) {
	built := hlspush.Segment{Run: f.getRunID(), Number: head.entry.MSN, Body: head.getBody()}
	if built.Body == nil && head.whole != nil && head.whole.err != nil && f.hasLaterBody(0) {
		return built, head.whole.err
	} else if head.entry.URI == "" && len(f.queue) > 1 {
		return built, errors.New("it left the playlist before it was complete")
	}
	if built.Body == nil || head.hasAllParts() {
		built.PartBodies = slices.Clip(head.partBodies)
	}
	return built, f.attachResources(ctx, head, &built)
}

func (f *follower) getRunID() string { return "pull-" + strconv.Itoa(f.cursor.restartCount) }

// sendSegments passes segments to the output with the newest playlist, whose EXT-X-ENDLIST waits for the queue.
func (f *follower) sendSegments(segments []hlspush.Segment) error {
	f.hasSentEnd, f.isDescriptionDue = f.media.EndList && len(f.queue) == 0, false
	return f.sendWindow(&f.media, f.hasSentEnd, segments)
}

func (f *follower) sendWindow(media *playlist.Media, hasEnded bool, segments []hlspush.Segment) error {
	described := *media
	described.EndList, f.isDescribed = hasEnded, true
	validated, err := hlspush.DescribeMedia(&described)
	if err != nil {
		return err
	}
	return f.puller.output.AppendSegments(f.path, f.getRunID(), validated, segments)
}

// dropSegment removes the first queued segment, and reports reason unless no viewer can miss the segment.
func (f *follower) dropSegment(ctx context.Context, reason error) {
	dropped := f.queue[0].entry
	isPublished := f.published.Size > 0 && dropped.MSN == f.published.Number && f.cursor.restartCount == 1
	// A new stream starts after a listed restart.
	precedesStream := reason == errPrecedesKey || f.published.Size == 0 && !f.hasBuiltSegment && errors.Is(reason, errOverwritten) &&
		slices.ContainsFunc(f.queue[1:], func(later *queuedSegment) bool {
			return later.entry.Discontinuity && later.entry.MSN <= f.firstPosition.msn+1
		})
	if f.queue = f.queue[1:]; !isPublished && !precedesStream {
		f.puller.reportError(ctx, fmt.Errorf("segment %d of %s (%s) was not published: %w", dropped.MSN, f.path, getIdentity(dropped).fileName, reason))
	}
}

// flushQueue appends what it can of a run that has ended, and drops the rest, whose files the next run may have overwritten.
func (f *follower) flushQueue(ctx context.Context) {
	f.resources.endRun()
	f.bindResources(ctx)
	for _, queued := range f.queue {
		if queued.whole != nil && waitUntilClosed(queued.whole.done, time.Now().Add(f.getTimeout())) && queued.whole.err != nil {
			f.puller.reportError(ctx, queued.whole.err)
		}
	}
	for len(f.queue) > 0 {
		head := f.queue[0]
		if head.whole == nil && !head.hasAllParts() || !head.hasBody() {
			f.dropSegment(ctx, errors.New("the encoder restarted before it was fetched"))
		} else if next, err := f.buildSegment(ctx, head); err != nil {
			f.dropSegment(ctx, errOverwritten)
		} else {
			f.queue = f.queue[1:]
			f.puller.reportError(ctx, f.sendWindow(head.source.Media, false, []hlspush.Segment{next}))
		}
	}
}
