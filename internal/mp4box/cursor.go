// Package mp4box reads the boxes of MP4 files (ISO 14496-12) in place, without allocation or recursion.
package mp4box

import (
	"errors"
	"fmt"
	"iter"
)

const (
	// HeaderSize covers the size and the type of a box.
	HeaderSize = 8
	// LargeSize in a box header means that 8 more bytes hold the size.
	LargeSize = 1
)

var errTruncatedBox = errors.New("a required box is missing or truncated")

// Cursor reads the payload of a box. After the first error, which it shares with the cursors of its children,
// it returns zeros. Boxes are found by fixed paths, so the nesting of the input causes no recursion.
type Cursor struct {
	// Data is the unread rest of the payload.
	Data []byte
	err  *error
}

// NewCursor returns a cursor at the start of payload. It and its children store their first error in err.
func NewCursor(payload []byte, err *error) Cursor { return Cursor{payload, err} }

// HasFailed reports whether c, or a cursor that shares its error, has failed.
func (c *Cursor) HasFailed() bool { return *c.err != nil }

// Fail stores err unless there is an earlier error, and discards the rest of the payload.
func (c *Cursor) Fail(err error) {
	if c.Data = nil; *c.err == nil {
		*c.err = err
	}
}

// ReadBytes reads count bytes, which alias the payload.
func (c *Cursor) ReadBytes(count int64) (read []byte) {
	if count < 0 || count > int64(len(c.Data)) {
		c.Fail(errTruncatedBox)
		return nil
	}
	read, c.Data = c.Data[:count], c.Data[count:]
	return read
}

// ReadNumber reads a big-endian number, which is signed only if byteCount is 8.
func (c *Cursor) ReadNumber(byteCount int64) (number int64) {
	for _, value := range c.ReadBytes(byteCount) {
		number = number<<8 | int64(value)
	}
	return number
}

// readOptional reads 4 bytes if flag is not 0, and otherwise returns fallback.
func (c *Cursor) readOptional(flag, fallback int64) int64 {
	if flag == 0 {
		return fallback
	}
	return c.ReadNumber(4)
}

// ReadFullHeader reads the version and flags of a box. The version determines the size of its times.
func (c *Cursor) ReadFullHeader() (timeSize, flags int64) {
	return 4 + 4*min(c.ReadNumber(1), 1), c.ReadNumber(3)
}

// ListChildren yields the type and the payload of each remaining box.
func (c Cursor) ListChildren() iter.Seq2[string, Cursor] {
	return func(yield func(string, Cursor) bool) {
		for len(c.Data) >= HeaderSize && *c.err == nil {
			size, boxType := c.ReadNumber(4), string(c.ReadBytes(4))
			if size == LargeSize {
				size = c.ReadNumber(8) - 8
			}
			if size < HeaderSize || size-HeaderSize > int64(len(c.Data)) {
				c.Fail(fmt.Errorf("box %+q of %d bytes does not fit in its parent", boxType, size))
			} else if !yield(boxType, Cursor{c.ReadBytes(size - HeaderSize), c.err}) {
				return
			}
		}
	}
}

// FindBox returns the first descendant at path. Its Data is nil if there is none.
func (c Cursor) FindBox(path ...string) Cursor {
	for _, expected := range path {
		parent := c
		c.Data = nil
		for boxType, child := range parent.ListChildren() {
			if boxType == expected {
				c = child
				break
			}
		}
	}
	return c
}
