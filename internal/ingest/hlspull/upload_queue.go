package hlspull

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
)

// segmentFile is a whole segment, with the origin's number.
type segmentFile struct {
	file
	msn uint64
	// key is the result of findRotatableKey.
	key rotatableKey
	// withheldBody is the segment if only its key is missing, so that a retry requests only the key.
	withheldBody []byte
}

// queuedUpload is one step of a follower's output. Steps run in order, so a segment whose request is unanswered
// withholds later uploads. It does not delay later fetches, whose segments would expire at the origin.
type queuedUpload struct {
	// ready is closed when upload can run, or nil if it can at once.
	ready  chan struct{}
	upload func() error
}

// queueSegment starts to fetch target, and queues its upload. It retries for retryTimeout after the first failure.
func (f *follower) queueSegment(ctx context.Context, target segmentFile, retryTimeout time.Duration) {
	var body []byte
	var err error
	ready, timeout := make(chan struct{}), f.getTimeout()
	f.puller.workers.Go(func() {
		defer close(ready)
		if body = target.withheldBody; body == nil {
			body, err = f.puller.fetchSegment(ctx, target.location, timeout, retryTimeout)
		}
	})
	f.uploads = append(f.uploads, queuedUpload{ready, func() error {
		if err == nil && f.refreshKey(ctx, target.key, body) {
			target.withheldBody = body
			err = fmt.Errorf("segment %d of %s is withheld: no fetched version of its key decrypts it; the origin has overwritten the key, or does not serve it", target.msn, f.path)
		}
		if f.uploadFile(ctx, target.file, body, err) {
			f.cursor.checksums[target.msn], f.failedFiles = xxhash.Sum64(body), nil
		} else {
			f.failedFiles = append(f.failedFiles[max(0, len(f.failedFiles)+1-maxFetchCount):], target)
		}
		return nil
	}})
}

// runUploads runs the queued uploads until none is left, or until the next is not ready after timeout in all.
func (f *follower) runUploads(timeout time.Duration) (err error) {
	for deadline := time.Now().Add(timeout); len(f.uploads) > 0 && (f.uploads[0].ready == nil || waitUntilClosed(f.uploads[0].ready, deadline)); {
		err = errors.Join(err, f.uploads[0].upload())
		f.uploads[0], f.uploads = queuedUpload{}, f.uploads[1:]
	}
	return err
}

// waitUntilClosed reports whether done is closed by deadline.
func waitUntilClosed(done <-chan struct{}, deadline time.Time) bool {
	select {
	case <-done:
		return true
	case <-time.After(max(time.Until(deadline), time.Millisecond)): // An expired timer could win against a closed channel.
		return false
	}
}

// fetchSegment returns within timeout, retries included. After half of it, a second request runs beside the first, whose
// connection may have hung.
func (p *puller) fetchSegment(ctx context.Context, target location, timeout, retryTimeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout after %s", timeout))
	defer cancel()
	type result struct {
		body []byte
		err  error
	}
	results := make(chan result, 2)
	fetchBody := func() {
		body, err := retryFetch(ctx, retryTimeout, func() ([]byte, error) { return p.fetchFile(ctx, target, timeout) })
		results <- result{body, err}
	}
	p.workers.Go(fetchBody)
	var received result
	select {
	case received = <-results:
	case <-time.After(timeout / 2):
		p.workers.Go(fetchBody)
		if received = <-results; received.err != nil {
			received = <-results
		}
	}
	return received.body, received.err
}
