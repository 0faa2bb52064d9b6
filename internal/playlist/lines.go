// Package playlist parses and renders HLS playlists.
//
// The parsers interpret only the tags that a relay must understand and keep
// every other tag as text, so ad markers and vendor tags pass through.
// Section numbers refer to draft-pantos-hls-rfc8216bis.
package playlist

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

const byteOrderMark = "\uFEFF"

// line is a tag or URI line without surrounding white space.
type line struct {
	number int // 1-based
	text   string
}

func (l line) isTag() bool { return strings.HasPrefix(l.text, "#") }

func (l line) wrapError(err error) error { return fmt.Errorf("line %d: %w", l.number, err) }

// SplitTag splits "#EXT-X-KEY:METHOD=NONE" into "EXT-X-KEY" and "METHOD=NONE".
func SplitTag(text string) (name, value string) {
	name, value, _ = strings.Cut(strings.TrimPrefix(text, "#"), ":")
	return strings.TrimSpace(name), strings.TrimSpace(value)
}

// HasHeader reports whether data starts with the EXTM3U tag, after an optional
// byte order mark and white space.
func HasHeader(data []byte) bool {
	return bytes.HasPrefix(bytes.TrimLeft(data, byteOrderMark+" \t\r\n"), []byte("#EXTM3U"))
}

// splitLines returns the tag and URI lines that follow the EXTM3U tag. It drops
// blank lines and comments, and accepts a byte order mark and any line ending.
func splitLines(data []byte) ([]line, error) {
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(strings.TrimPrefix(string(data), byteOrderMark))
	var lines []line
	number := 0
	for rawText := range strings.Lines(text) {
		number++
		current := line{number, strings.TrimSpace(rawText)}
		switch {
		case !utf8.ValidString(current.text):
			return nil, current.wrapError(errors.New("the text is not UTF-8"))
		case strings.ContainsFunc(current.text, func(r rune) bool { return r != '\t' && unicode.IsControl(r) }):
			return nil, current.wrapError(fmt.Errorf("control character in %.60q", current.text))
		case current.text == "", current.isTag() && !strings.HasPrefix(current.text, "#EXT"):
		default:
			lines = append(lines, current)
		}
	}
	if len(lines) == 0 || lines[0].text != "#EXTM3U" {
		return nil, errors.New("the playlist does not start with #EXTM3U")
	}
	return lines[1:], nil
}

// Parse parses a playlist of either kind. Without an error, exactly one of the
// results is not nil.
func Parse(data []byte) (*Media, *Multivariant, error) {
	lines, err := splitLines(data)
	if err != nil {
		return nil, nil, err
	}
	for _, current := range lines {
		if name, _ := SplitTag(current.text); current.isTag() && isMultivariantTag(name) {
			multivariant, err := parseMultivariantLines(lines)
			return nil, multivariant, err
		}
	}
	media, err := parseMediaLines(lines)
	return media, nil, err
}

// ParseMedia parses a media playlist. Errors name the line.
func ParseMedia(data []byte) (*Media, error) {
	media, multivariant, err := Parse(data)
	if multivariant != nil {
		return nil, errors.New("expected a media playlist, got a multivariant playlist")
	}
	return media, err
}

// ParseMultivariant parses a multivariant playlist. Errors name the line.
func ParseMultivariant(data []byte) (*Multivariant, error) {
	media, multivariant, err := Parse(data)
	if media != nil {
		return nil, errors.New("expected a multivariant playlist, got a media playlist")
	}
	return multivariant, err
}
