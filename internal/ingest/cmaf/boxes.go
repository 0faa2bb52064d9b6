package cmaf

import (
	"errors"
	"fmt"
	"iter"
)

const (
	boxHeaderSize = 8
	// largeSize in a box header means that 8 more bytes hold the size.
	largeSize = 1
)

var errTruncatedBox = errors.New("a required box is missing or truncated")

// cursor reads the payload of a box. After the first error, which it shares with the cursors of its children,
// it returns zeros. Boxes are found by fixed paths, so the nesting of the input causes no recursion.
type cursor struct {
	data []byte
	err  *error
}

func (c *cursor) fail(err error) {
	if c.data = nil; *c.err == nil {
		*c.err = err
	}
}

func (c *cursor) readBytes(count int64) (read []byte) {
	if count < 0 || count > int64(len(c.data)) {
		c.fail(errTruncatedBox)
		return nil
	}
	read, c.data = c.data[:count], c.data[count:]
	return read
}

// readNumber reads a big-endian number, which is signed only if byteCount is 8.
func (c *cursor) readNumber(byteCount int64) (number int64) {
	for _, value := range c.readBytes(byteCount) {
		number = number<<8 | int64(value)
	}
	return number
}

// readOptional reads 4 bytes if flag is not 0, and otherwise returns fallback.
func (c *cursor) readOptional(flag, fallback int64) int64 {
	if flag == 0 {
		return fallback
	}
	return c.readNumber(4)
}

// readFullHeader reads the version and flags of a box. The version determines the size of its times.
func (c *cursor) readFullHeader() (timeSize, flags int64) {
	return 4 + 4*min(c.readNumber(1), 1), c.readNumber(3)
}

// listChildren yields the type and the payload of each remaining box.
func (c cursor) listChildren() iter.Seq2[string, cursor] {
	return func(yield func(string, cursor) bool) {
		for len(c.data) >= boxHeaderSize && *c.err == nil {
			size, boxType := c.readNumber(4), string(c.readBytes(4))
			if size == largeSize {
				size = c.readNumber(8) - 8
			}
			if size < boxHeaderSize || size-boxHeaderSize > int64(len(c.data)) {
				c.fail(fmt.Errorf("box %+q of %d bytes does not fit in its parent", boxType, size))
			} else if !yield(boxType, cursor{c.readBytes(size - boxHeaderSize), c.err}) {
				return
			}
		}
	}
}

// findBox returns the first descendant at path. Its data is nil if there is none.
func (c cursor) findBox(path ...string) cursor {
	for _, expected := range path {
		parent := c
		c.data = nil
		for boxType, child := range parent.listChildren() {
			if boxType == expected {
				c = child
				break
			}
		}
	}
	return c
}
