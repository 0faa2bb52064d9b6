package hlspull

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/playlist"
)

// prefetch is the request for a preload hint or a key. body is valid once done is closed, and nil after a failure.
type prefetch struct {
	location
	done chan struct{}
	body []byte
}

// relayEntries uploads what source lists beyond the cursor. A backlog goes in batches, which bounds the memory.
func (f *follower) relayEntries(ctx context.Context, source *mirror) error {
	entries := slices.Clone(source.media.Entries)
	if source.media.Open != nil {
		entries = append(entries, *source.media.Open)
	}
	f.assignResourceVersions(ctx, source, entries)
	if f.refreshSampleKey(ctx, source, entries) {
		return errAwaitsRestart
	}
	nextHint := f.startPrefetch(ctx, source)
	defer func() { f.hint = nextHint }()
	start := min(int(f.cursor.nextMSN-entries[0].MSN), len(entries))
	for index := range start {
		entries[index].Parts = nil
	}
	for ; ctx.Err() == nil; start += maxFetchCount {
		end := min(start+maxFetchCount, len(entries))
		f.relayBatch(ctx, source, entries[start:end])
		if err := f.runUploads(f.getBlockingTimeout()); err != nil {
			return err
		}
		if end < min(len(entries), f.listedCount, maxResumedCount) {
			continue // hlspush would take a shorter playlist without a known entry for a restart.
		}
		f.listedCount = end
		text := source.formatPlaylist(entries[:end])
		f.uploads = append(f.uploads, queuedUpload{upload: func() error { return f.puller.output.Upload(f.path, text) }})
		if err := f.runUploads(0); err != nil || end == len(entries) {
			return err
		}
	}
	return ctx.Err()
}

// retryFailedFiles starts one more attempt for each of f.failedFiles, unless a later segment is being fetched.
func (f *follower) retryFailedFiles(ctx context.Context) error {
	if len(f.uploads) > 0 {
		return nil
	}
	for _, failed := range f.failedFiles {
		f.queueSegment(ctx, failed, 0)
	}
	f.failedFiles = nil
	return f.runUploads(f.getBlockingTimeout())
}

// relayBatch uploads the parts of batch, which starts at the cursor, and removes those that it did not upload. It queues the
// segments that need to be fetched whole. One that cannot be fetched stays listed, and so becomes a gap or a discontinuity.
func (f *follower) relayBatch(ctx context.Context, source *mirror, batch []playlist.Entry) {
	var fetches sync.WaitGroup
	hasAllParts, keys := make([]bool, len(batch)), make([]rotatableKey, len(batch))
	for index := range batch {
		entry, relayedCount := &batch[index], 0
		if index == 0 {
			relayedCount = f.cursor.partCount
		}
		if source.versions[entry.MSN] == versionLost {
			entry.Parts = nil
			continue
		} else if entry.Gap {
			if entry.Discontinuity {
				clear(f.resources) // The next entry fetches them again.
			}
			continue
		}
		f.relayResources(ctx, source, *entry, entry.Discontinuity && relayedCount == 0)
		keys[index] = f.findRotatableKey(source, *entry)
		fetches.Go(func() {
			hasAllParts[index] = hlspush.MeasureUnlistedParts(*entry) <= 0 && f.relayParts(ctx, source, entry, relayedCount)
		})
	}
	if fetches.Wait(); len(batch) == 0 {
		return
	}
	for index, entry := range batch {
		switch {
		case entry.URI == "":
		case entry.Gap || hasAllParts[index] || source.versions[entry.MSN] == versionLost:
			f.uploads = append(f.uploads, queuedUpload{upload: func() error { f.failedFiles = nil; return nil }})
		default:
			retryTimeout := retryInterval
			if index < len(batch)-1 && batch[index+1].URI != "" {
				retryTimeout = backlogRetryTimeout
			}
			batch[index].Parts = nil
			f.queueSegment(ctx, segmentFile{file: source.getSegmentFile(entry), msn: entry.MSN, key: keys[index]}, retryTimeout)
		}
	}
	if last := batch[len(batch)-1]; last.URI != "" {
		f.cursor.nextMSN, f.cursor.partCount = last.MSN+1, 0
	} else if last.MSN > f.cursor.nextMSN || len(last.Parts) > f.cursor.partCount {
		f.cursor.nextMSN, f.cursor.partCount = last.MSN, len(last.Parts)
	}
}

// relayParts uploads the parts of entry from the index start, and reports whether it has parts and all are uploaded.
// It truncates entry.Parts at the first that is not.
func (f *follower) relayParts(ctx context.Context, source *mirror, entry *playlist.Entry, start int) bool {
	for ; start < len(entry.Parts); start += maxFetchCount {
		var fetches sync.WaitGroup
		isUploaded := make([]bool, min(maxFetchCount, len(entry.Parts)-start))
		for offset := range isUploaded {
			if !entry.Parts[start+offset].Gap && !hlspush.HasEncryptedParts(*entry) {
				fetches.Go(func() { isUploaded[offset] = f.relayPart(ctx, source.getPartFile(*entry, start+offset)) })
			}
		}
		fetches.Wait()
		if offset := slices.Index(isUploaded, false); offset >= 0 {
			entry.Parts = entry.Parts[:start+offset]
			return false
		}
	}
	return len(entry.Parts) > 0
}

// relayResources uploads the keys and the initialization section of entry, unless the previous entry had them.
// mayHaveChanged uploads them regardless.
func (f *follower) relayResources(ctx context.Context, source *mirror, entry playlist.Entry, mayHaveChanged bool) {
	_, files := source.localizeResources(entry)
	uploaded, bodies, unfetched := map[string]bool{}, map[string][]byte{}, map[location]file{}
	for _, resource := range files {
		name := getResourceName(resource.localURI)
		switch {
		case uploaded[resource.localURI]:
		case f.resources[resource.localURI] && !mayHaveChanged:
			uploaded[resource.localURI], bodies[name] = true, f.copies.bodies[name]
		case name != path.Base(resource.localURI):
			bodies[name] = source.previousBodies[name]
			uploaded[resource.localURI] = f.uploadFile(ctx, resource, bodies[name], nil)
		default:
			body, err := retryFetch(ctx, f.getTimeout(), func() ([]byte, error) { return f.puller.fetchFile(ctx, resource.location, f.getTimeout()) })
			if err != nil {
				unfetched[resource.location] = resource
			} else if failed, exists := unfetched[resource.location]; exists {
				// A section's key has its own local name. It goes first, because the segments' key releases the segments that hlspush withholds.
				uploaded[failed.localURI], bodies[getResourceName(failed.localURI)] = f.uploadFile(ctx, failed, body, nil), body
			}
			uploaded[resource.localURI], bodies[name] = f.uploadFile(ctx, resource, body, err), body
		}
	}
	f.resources, f.copies = uploaded, resourceCopies{msn: entry.MSN, bodies: bodies}
}

// relayPart fetches and uploads a part, and reports whether it did. After a failure, its segment is fetched whole.
func (f *follower) relayPart(ctx context.Context, target file) bool {
	deadline := time.Now().Add(f.getBlockingTimeout())
	if f.hint != nil && f.hint.location == target.location && waitUntilClosed(f.hint.done, deadline) && len(f.hint.body) > 0 {
		return f.uploadFile(ctx, target, f.hint.body, nil)
	}
	body, err := f.puller.fetchFile(ctx, target.location, f.getBlockingTimeout())
	return f.uploadFile(ctx, target, body, err)
}

// uploadFile uploads body unless its fetch ended with err, and reports whether it did. It reports either failure.
func (f *follower) uploadFile(ctx context.Context, target file, body []byte, err error) bool {
	if localPath := path.Join(path.Dir(f.path), target.localURI); err == nil {
		if err = f.puller.output.Upload(localPath, body); err != nil {
			err = fmt.Errorf("%s: %w", localPath, err)
		}
	}
	f.puller.reportError(ctx, err)
	return err == nil
}

func (p *puller) fetchFile(ctx context.Context, target location, timeout time.Duration) ([]byte, error) {
	fetched, err := p.client.fetch(ctx, target, timeout, p.output.GetMaxFileSize())
	return fetched.body, err
}

// retryFetch repeats fetchBody for retryTimeout after its first failure.
func retryFetch(ctx context.Context, retryTimeout time.Duration, fetchBody func() ([]byte, error)) ([]byte, error) {
	body, err := fetchBody()
	for deadline := time.Now().Add(retryTimeout); err != nil && !errors.Is(err, errNotAllowed) && ctx.Err() == nil && time.Now().Before(deadline); {
		sleep(ctx, retryInterval)
		body, err = fetchBody()
	}
	return body, err
}

// startPrefetch requests the hinted part, which then arrives together with the playlist that lists it. It returns nil
// without blocking reloads, because such an origin may send the part before it is complete.
func (f *follower) startPrefetch(ctx context.Context, source *mirror) *prefetch {
	hint := source.media.PreloadHint
	if hint == nil || hint.Has("BYTERANGE-START") || hint.Has("BYTERANGE-LENGTH") || source.media.ServerControl.Get("CAN-BLOCK-RELOAD") != "YES" {
		return nil
	}
	if hlspush.HasEncryptedParts(source.media.Entries[len(source.media.Entries)-1]) {
		return nil
	}
	target := location{url: resolveURI(source.base, hint.Get("URI")).String(), referrerScheme: source.base.Scheme}
	if f.hint != nil && f.hint.location == target {
		return f.hint
	}
	return f.prefetchFile(ctx, target)
}

// prefetchFile starts to fetch target. It reports no failure, because no segment may need the file.
func (f *follower) prefetchFile(ctx context.Context, target location) *prefetch {
	started, timeout := &prefetch{location: target, done: make(chan struct{})}, f.getTimeout()
	f.puller.workers.Go(func() {
		defer close(started.done)
		started.body, _ = f.puller.fetchFile(ctx, target, timeout)
	})
	return started
}
