package peer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/segrelay/segrelay/internal/segment"
)

var (
	// ErrNotFound means that the node does not hold the segment and cannot get it.
	ErrNotFound = errors.New("segment not found")
	// ErrNotYet means that a blocking fetch ended before the segment existed. The caller asks again.
	ErrNotYet = errors.New("segment does not exist yet")
	// ErrWithdrawn means that the node began to forward a frame, and its own parent then failed to complete that frame.
	ErrWithdrawn = errors.New("forwarded frame was withdrawn")
)

// Span names Count consecutive records of a rendition, from MSN.
type Span struct {
	Stream, Rendition string
	MSN, Count        uint64
}

// Receiver has the functions that a fetch calls for each record, in this order.
type Receiver struct {
	// OnBody is called when the frame begins to arrive.
	OnBody func()
	// OnProgress is called as by segment.ReadWithProgress.
	OnProgress func(prefix []byte)
	// OnRecord receives the verified record. An error ends the fetch.
	OnRecord func(*segment.Segment) error

	// OnPart, if set, receives each verified part ahead of its segment. An error ends the fetch.
	OnPart func(*segment.Part) error
	// HeldParts are the parts of the first record that the node need not send.
	HeldParts segment.OpenSegment
}

// Fetch passes the records of span to receiver, each as soon as the node holds it. The node may end the response
// after any record, which is no error. A wrong frame gives an error that wraps segment.ErrCorrupt.
func (c *Conn) Fetch(ctx context.Context, span Span, receiver Receiver) error {
	onRecord, expectedMSN := receiver.OnRecord, span.MSN
	isExpected := func(record *segment.Record) bool {
		return record.Stream == span.Stream && record.Rendition == span.Rendition && record.MSN == expectedMSN
	}
	receiver.OnRecord = func(fetched *segment.Segment) error {
		if !isExpected(&fetched.Record) {
			return newSwapError(&fetched.Record, fetched.FileName())
		}
		expectedMSN++
		return onRecord(fetched)
	}
	path := fmt.Sprintf("/v1/segments/%s/%s/%d?count=%d", span.Stream, span.Rendition, span.MSN, span.Count)
	if onPart := receiver.OnPart; onPart != nil {
		path += "&" + afterPartParameter + "=" + receiver.HeldParts.GetLastName()
		receiver.OnPart = func(part *segment.Part) error {
			if !isExpected(&part.Record) {
				return newSwapError(&part.Record, part.FileName())
			}
			return onPart(part)
		}
	}
	return c.readFrames(ctx, path, span.Count, receiver)
}

// FetchHeld returns the verified segment of one inventory entry. It is otherwise like Fetch.
func (c *Conn) FetchHeld(ctx context.Context, entry InventoryEntry, onBody func()) (*segment.Segment, error) {
	fetched, err := c.FetchFile(ctx, entry.Stream, entry.Rendition, entry.FileName, onBody)
	if err == nil && DescribeSegment(fetched) != entry {
		return nil, newSwapError(&fetched.Record, fetched.FileName())
	}
	return fetched, err
}

// FetchFile returns the verified segment that the node holds under fileName.
func (c *Conn) FetchFile(ctx context.Context, stream, rendition, fileName string, onBody func()) (heldSegment *segment.Segment, err error) {
	err = c.readFrames(ctx, "/v1/held/"+stream+"/"+rendition+"/"+fileName, 1, Receiver{
		OnBody: onBody, OnProgress: func([]byte) {},
		OnRecord: func(fetched *segment.Segment) error {
			if fetched.Stream != stream || fetched.Rendition != rendition || fetched.FileName() != fileName {
				return newSwapError(&fetched.Record, fetched.FileName())
			}
			heldSegment = fetched
			return nil
		},
	})
	return heldSegment, err
}

// readFrames requests path and reads frames until the end of the response, or of maxCount segments.
func (c *Conn) readFrames(ctx context.Context, path string, maxCount uint64, receiver Receiver) error {
	response, err := c.Do(ctx, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
	case http.StatusNoContent:
		return ErrNotYet
	case http.StatusNotFound:
		return ErrNotFound
	default:
		return NewStatusError(response)
	}
	body := bufio.NewReaderSize(response.Body, 1)
	for remaining := maxCount; ; {
		part, fetched, err := segment.ReadNext(body, receiver.HeldParts, receiver.OnBody, receiver.OnProgress)
		if part != nil {
			err = receiver.receivePart(part)
		} else if err == nil {
			remaining, receiver.HeldParts = remaining-1, nil
			err = receiver.OnRecord(fetched)
		} else if response.Trailer.Get(withdrawalTrailer) != "" {
			err = ErrWithdrawn
		} else if !errors.Is(err, segment.ErrCorrupt) && ctx.Err() == nil && c.Err() == nil {
			// A body that ends early on a live connection is as wrong as one with a bad digest.
			err = fmt.Errorf("%w: %w", segment.ErrCorrupt, err)
		}
		if err != nil {
			return err
		}
		if _, err := body.Peek(1); remaining == 0 || errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// receivePart keeps part for the remainder of its segment. A first part replaces the held parts of another writer.
func (r *Receiver) receivePart(part *segment.Part) error {
	if part.Index == 0 {
		r.HeldParts = nil
	}
	if r.OnPart == nil || !r.HeldParts.Accepts(part) {
		return newSwapError(&part.Record, part.FileName())
	}
	r.HeldParts = r.HeldParts.Append(part)
	return r.OnPart(part)
}

func newSwapError(received *segment.Record, fileName string) error {
	return fmt.Errorf("%w: received %s/%s/%s, which was not requested", segment.ErrCorrupt, received.Stream, received.Rendition, fileName)
}
