package hlspull

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/playlist"
)

// prefetch is the request for a preload hint. body is valid once done is closed, and nil after a failure.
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
	nextHint := f.startPrefetch(ctx, source)
	defer func() { f.hint = nextHint }()
	start := min(int(f.cursor.nextMSN-entries[0].MSN), len(entries))
	for index := range start {
		entries[index].Parts = nil
	}
	for ; ctx.Err() == nil; start += maxFetchCount {
		end := min(start+maxFetchCount, len(entries))
		if f.relayBatch(ctx, source, entries[start:end]); end < min(len(entries), f.listedCount, maxResumedCount) {
			continue // hlspush would take a shorter playlist without a known entry for a restart.
		}
		f.listedCount = end
		if err := f.puller.output.Upload(f.path, source.formatPlaylist(entries[:end])); err != nil || end == len(entries) {
			return err
		}
	}
	return ctx.Err()
}

// retryFailedFiles makes one more attempt for each of f.failedFiles.
func (f *follower) retryFailedFiles(ctx context.Context) {
	f.failedFiles = slices.DeleteFunc(f.failedFiles, func(failed file) bool { return f.relayFile(ctx, failed, 0) })
}

// relayBatch uploads the files of batch, which starts at the cursor, and removes the parts that it did not upload.
// A file that cannot be fetched stays listed, and so becomes a gap or a discontinuity.
func (f *follower) relayBatch(ctx context.Context, source *mirror, batch []playlist.Entry) {
	var fetches sync.WaitGroup
	hasFailed, checksums := make([]bool, len(batch)), make([]uint64, len(batch))
	for index := range batch {
		entry, relayedCount := &batch[index], 0
		if index == 0 {
			relayedCount = f.cursor.partCount
		}
		if entry.Gap {
			continue
		}
		f.relayResources(ctx, source, *entry, entry.Discontinuity && relayedCount == 0)
		retryTimeout := retryInterval
		if index < len(batch)-1 && batch[index+1].URI != "" {
			retryTimeout = backlogRetryTimeout
		}
		fetches.Go(func() {
			if hlspush.MeasureUnlistedParts(*entry) > 0 || !f.relayParts(ctx, source, entry, relayedCount) && entry.URI != "" {
				entry.Parts = nil
				body, isUploaded := f.relayBody(ctx, source.getSegmentFile(*entry), retryTimeout)
				if hasFailed[index] = !isUploaded; isUploaded {
					checksums[index] = xxhash.Sum64(body)
				}
			}
		})
	}
	if fetches.Wait(); len(batch) == 0 {
		return
	}
	for index, entry := range batch {
		if checksums[index] != 0 {
			f.cursor.checksums[entry.MSN] = checksums[index]
		}
		if hasFailed[index] {
			f.failedFiles = append(f.failedFiles[max(0, len(f.failedFiles)+1-maxFetchCount):], source.getSegmentFile(entry))
		} else if entry.URI != "" {
			f.failedFiles = nil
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
				fetches.Go(func() { isUploaded[offset] = f.relayFile(ctx, source.getPartFile(*entry, start+offset), 0) })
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
	uploaded := map[string]bool{}
	for _, resource := range files {
		uploaded[resource.localURI] = uploaded[resource.localURI] || f.resources[resource.localURI] && !mayHaveChanged || f.relayFile(ctx, resource, f.getTimeout())
	}
	f.resources = uploaded
}

// relayFile fetches and uploads target, and reports whether it did. It retries for retryTimeout after the first failure.
func (f *follower) relayFile(ctx context.Context, target file, retryTimeout time.Duration) bool {
	_, isUploaded := f.relayBody(ctx, target, retryTimeout)
	return isUploaded
}

// relayBody is relayFile that also returns the file's bytes.
func (f *follower) relayBody(ctx context.Context, target file, retryTimeout time.Duration) ([]byte, bool) {
	body, err := f.fetchFile(ctx, target.location)
	for deadline := time.Now().Add(retryTimeout); err != nil && !errors.Is(err, errNotAllowed) && ctx.Err() == nil && time.Now().Before(deadline); {
		sleep(ctx, retryInterval)
		body, err = f.fetchFile(ctx, target.location)
	}
	if localPath := path.Join(path.Dir(f.path), target.localURI); err == nil {
		if err = f.puller.output.Upload(localPath, body); err != nil {
			err = fmt.Errorf("%s: %w", localPath, err)
		}
	}
	f.puller.reportError(ctx, err)
	return body, err == nil
}

func (f *follower) fetchFile(ctx context.Context, target location) ([]byte, error) {
	if f.hint != nil && f.hint.location == target {
		if <-f.hint.done; len(f.hint.body) > 0 {
			return f.hint.body, nil
		}
	}
	fetched, err := f.puller.client.fetch(ctx, target, f.getTimeout(), f.puller.output.GetMaxFileSize())
	return fetched.body, err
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
	started := &prefetch{location: location{url: resolveURI(source.base, hint.Get("URI")).String(), referrerScheme: source.base.Scheme}, done: make(chan struct{})}
	if f.hint != nil && f.hint.location == started.location {
		return f.hint
	}
	timeout := f.getTimeout()
	f.puller.workers.Go(func() {
		defer close(started.done)
		fetched, _ := f.puller.client.fetch(ctx, started.location, timeout, f.puller.output.GetMaxFileSize()) // An origin may withdraw a hint.
		started.body = fetched.body
	})
	return started
}
