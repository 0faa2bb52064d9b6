package hlspull

import (
	"bytes"
	"cmp"
	"context"
	"crypto/aes"
	"fmt"
	"slices"
	"time"

	"github.com/segrelay/segrelay/internal/ingest/hlspush"
	"github.com/segrelay/segrelay/internal/segment"
)

// bindResources fetches the files of the queued entries, and decides their spans by the rules in resources.go.
func (f *follower) bindResources(ctx context.Context) {
	responses := map[*originFile][]byte{} // One response serves all spans that were listed before it.
	for _, queued := range f.queue {
		for _, needed := range queued.needs {
			if s := needed.span; s != nil && s.bound == nil && !s.isLost {
				if _, isRequested := responses[s.file]; s.response == nil && !isRequested && !time.Now().Before(s.retryAt) {
					responses[s.file] = f.fetchResource(ctx, s)
				}
				if s.response == nil && responses[s.file] != nil {
					s.response, s.respondedAt, s.position = responses[s.file], time.Now(), f.estimatePosition()
				}
				f.decideSpan(ctx, needed)
			}
		}
	}
}

// estimatePosition returns how far the origin's playlist may be by now, which is beyond the cursor after a slow request.
func (f *follower) estimatePosition() position {
	elapsed, duration := time.Since(f.polledAt), f.getBlockingTimeout()
	if elapsed < duration/4 {
		return f.cursor.getPosition()
	}
	return position{msn: f.cursor.nextMSN + 1 + uint64(elapsed/duration)}
}

// fetchResource returns the origin's present file for s, or nil after a reported failure.
func (f *follower) fetchResource(ctx context.Context, s *span) []byte {
	startedAt := time.Now()
	data, err := f.puller.fetchFile(ctx, s.location, f.getBlockingTimeout())
	if err == nil && len(data) == 0 {
		err = fmt.Errorf("the file %s of %s is empty", s.file.name, f.path)
	} else if err == nil && len(data) > hlspush.MaxResourceSize {
		err = fmt.Errorf("a section or key of %s has %d bytes, which exceeds the limit of %d", f.path, len(data), hlspush.MaxResourceSize)
	}
	if f.puller.reportError(ctx, err); err != nil {
		data, s.retryAt = nil, time.Now().Add(retryInterval)
	}
	if s.previous != nil && (err != nil || f.media.PartTarget > 0 && time.Since(startedAt) > f.media.PartTarget) {
		f.puller.reportError(ctx, fmt.Errorf("%s is late: each segment waits for a slow or failing request for its SAMPLE-AES key, "+
			"which may have rotated; repair the key server, or give the key an absolute URI", f.path))
	}
	return data
}

// decideSpan binds the span of needed or marks it as lost, if the playlists so far allow that.
func (f *follower) decideSpan(ctx context.Context, needed *need) {
	s := needed.span
	if s.response == nil {
		return
	}
	if needed.isSegmentKey() {
		s.file.addKey(s.response)
	}
	// An encoder that has stopped listing has no successor either if its file stays the same.
	isFinal := !s.isOver && (f.resources.hasEnded || f.polledAt.Sub(getLaterTime(s.respondedAt, f.changedAt)) > f.getTimeout())
	switch {
	case f.resources.isKnownFile(s, s.response):
		s.bind(s.response)
	case needed.isSampleKey():
		f.decideSampleKey(ctx, s, isFinal)
	case needed.isSegmentKey() && s.last.msn < s.position.msn+maxKeyLeadCount && !isFinal && !s.isOver:
	case s.last.isAfter(s.position), isFinal && (f.resources.hasEnded || bytes.Equal(f.fetchResource(ctx, s), s.response)):
		s.bind(s.response)
	case s.isOver:
		s.isLost = true
	}
}

// maxKeyLeadCount is how many segments before its first one a key may be written. ffmpeg reads it when it begins a segment.
const maxKeyLeadCount = 2

// decideSampleKey is decideSpan for the entry of a SAMPLE-AES key whose response is new. That is the key of the entry
// if the entry began after it, or begins a run. An entry that was complete by then has the previous key if a restart explains the
// change, and may otherwise have either.
func (f *follower) decideSampleKey(ctx context.Context, s *span, isFinal bool) {
	newest := s.file.newest
	isFirst := s.file.copied == nil
	switch {
	case !isFirst && s.previous != nil && (len(s.response) != aes.BlockSize || f.differsInEachResponse(ctx, s)):
		s.bind(s.file.copied)
	case s.previous != nil && s.previous.response != nil && bytes.Equal(s.previous.response, s.response) && s.last.isAfter(s.previous.position):
		s.bind(s.response) // The key was the same before and after the entry.
	case s.previous != nil && s.previous.bound != nil && s.last.msn == s.previous.position.msn+1 && f.isFollowedByRestart(s):
		s.bind(s.previous.bound.Data)
	case (isFirst && s.previous == nil && !s.file.hasLostSpan || s.startsRun && s.last.msn >= s.position.msn) && f.isConfirmed(s, isFinal):
		s.bind(s.response)
	case newest.last.isAfter(s.position) || isFinal || s.isOver:
		s.isLost, s.file.hasLostSpan = true, true
	}
}

// differsInEachResponse reports whether the key of s is in a form that only players parse, so that its bytes say nothing.
func (f *follower) differsInEachResponse(ctx context.Context, s *span) bool {
	if !s.isRepeated && !s.file.isVolatile {
		startedAt := time.Now()
		second, third := f.fetchResource(ctx, s), f.fetchResource(ctx, s)
		differs := second != nil && third != nil && !bytes.Equal(second, s.response) && !bytes.Equal(second, third)
		s.isRepeated, s.file.isVolatile = true, s.file.isVolatile || differs && time.Since(startedAt) < f.getBlockingTimeout()/2
	}
	return s.file.isVolatile
}

// listSuccessors returns the queued spans of the file of s from s on.
func (f *follower) listSuccessors(s *span) (spans []*span) {
	for _, queued := range f.queue {
		for _, needed := range queued.needs {
			if needed.span == s || len(spans) > 0 && needed.span != nil && needed.span.file == s.file {
				spans = append(spans, needed.span)
			}
		}
	}
	return spans
}

// isFollowedByRestart reports whether a discontinuity follows s no later than directly after the entries that its response followed.
func (f *follower) isFollowedByRestart(s *span) bool {
	return slices.ContainsFunc(f.listSuccessors(s), func(later *span) bool { return later.isOver && !later.last.isAfter(s.position) })
}

// isConfirmed reports whether the encoder of s was still running after its response.
func (f *follower) isConfirmed(s *span, isFinal bool) bool {
	for _, later := range f.listSuccessors(s) {
		if later.last.isAfter(s.position) {
			return true
		} else if later.isOver {
			return false
		}
	}
	return isFinal
}

// attachResources sets the section and the keys of built, the segment of head. The error is errUndecided or the reason to drop it.
func (f *follower) attachResources(ctx context.Context, head *queuedSegment, built *hlspush.Segment) error {
	var verdict error
	for _, needed := range head.needs {
		var resource *segment.Resource
		if s := needed.span; s != nil {
			var err error
			if resource, err = s.bound, errUndecided; s.isLost {
				err = errOverwritten
			}
			if needed.isSegmentKey() {
				resource, err = f.findSegmentKey(ctx, needed, head, err)
			}
			// The key may have rotated since the segments that a new stream finds, so it starts after them.
			isBacklog := f.published.Size == 0 && f.cursor.restartCount == 1 && head.entry.MSN < f.firstPosition.msn
			if needed.isSampleKey() && resource != nil && isBacklog && !f.resources.hasEnded {
				return errPrecedesKey
			}
			if resource == nil && (verdict == nil || err != errUndecided) {
				verdict = err
			}
		}
		switch needed.kind {
		case kindSection:
			built.Init = resource
		case kindSectionKey:
			built.InitKeys = append(built.InitKeys, hlspush.NewKey(needed.attributes, built.Number, resource))
		case kindKey:
			built.Keys = append(built.Keys, hlspush.NewKey(needed.attributes, built.Number, resource))
		}
	}
	return verdict
}

// findSegmentKey returns the version of the AES-128 key needed that decrypts the segment of head, or else the reason why there is
// none. A key that has never decrypted a segment is taken as its span has decided, with spanError.
func (f *follower) findSegmentKey(ctx context.Context, needed *need, head *queuedSegment, spanError error) (*segment.Resource, error) {
	s, named := needed.span, needed.span.file
	if !head.hasBody() {
		return nil, errUndecided
	}
	if named.nextKey != nil && named.nextKey.isDone() {
		named.addKey(named.nextKey.body)
		named.nextKey = nil
	}
	key, hasResponse := named.findDecryptingKey(needed, head), false
	if key == nil && !time.Now().Before(s.retryAt) && (named.isRawKey || s.bound == nil && s.response != nil) {
		response := f.fetchResource(ctx, s)
		named.addKey(response)
		key, hasResponse, s.retryAt = named.findDecryptingKey(needed, head), response != nil, time.Now().Add(retryInterval)
	}
	if key != nil {
		if named.hasRotated = named.hasRotated || named.isRawKey && !bytes.Equal(named.copied, key); s.bound == nil || !bytes.Equal(s.bound.Data, key) {
			s.isLost = false
			s.bind(key)
		}
		named.isRawKey = named.isRawKey || hlspush.IsProvenKey(key, head.getBody())
		// The origin now serves the key of its unlisted segment, and may overwrite that before it lists the segment.
		if timeout := f.getTimeout(); named.hasRotated && named.nextKey == nil {
			target := s.location
			named.nextKey = f.puller.startRequest(target, func() ([]byte, error) { return f.puller.fetchFile(ctx, target, timeout) })
		}
		return s.bound, nil
	}
	hasLaterKey := slices.ContainsFunc(f.queue[1:], func(later *queuedSegment) bool {
		return later.hasBody() && slices.ContainsFunc(named.keys, func(key []byte) bool { return hlspush.IsProvenKey(key, later.getBody()) })
	})
	switch {
	case hasLaterKey:
		named.hasRotated = named.hasRotated || named.isRawKey
		return nil, errOverwritten
	case named.isRawKey && hlspush.IsWrongKey(named.copied, head.getBody()):
		if hasResponse {
			f.puller.reportError(ctx, fmt.Errorf("segment %d of %s is withheld: no fetched version of its key decrypts it", head.entry.MSN, f.path))
		}
		return nil, errUndecided
	case named.isRawKey:
		return named.newResource(named.copied), nil // One byte of padding in a segment of an unknown format refutes nothing.
	case !named.isOpaque && (slices.ContainsFunc(f.queue[1:], (*queuedSegment).isFetching) || f.queue[len(f.queue)-1].hasFailed()):
		return nil, errUndecided // That segment may show that the key is a raw one.
	}
	named.isOpaque = s.bound != nil
	return s.bound, spanError
}

// findDecryptingKey returns the version of f that decrypts the segment of head, or nil. It prefers one that chance does not explain.
func (f *originFile) findDecryptingKey(needed *need, head *queuedSegment) (found []byte) {
	body, hexadecimalIV := head.getBody(), cmp.Or(needed.attributes.Get("IV"), fmt.Sprintf("%032x", head.entry.MSN))
	for _, key := range f.keys {
		if hlspush.IsProvenKey(key, body) {
			return key
		} else if found == nil && hlspush.IsLikelyKey(key, hexadecimalIV, body) {
			found = key
		}
	}
	return found
}

func getLaterTime(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
