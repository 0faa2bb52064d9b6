package playlist

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/segrelay/segrelay/internal/segment"
)

// Part is one EXT-X-PART tag.
type Part struct {
	URI              string
	Duration         time.Duration
	Independent, Gap bool
	// Length bytes from Offset are the part. Length is 0 without BYTERANGE.
	Offset, Length int64
}

func (p *mediaParser) parsePartInfo(value string) error {
	attributes, err := ParseAttributes(value)
	if err == nil {
		p.media.PartTarget, err = parseSeconds(attributes.Get("PART-TARGET"))
	}
	return err
}

func (p *mediaParser) parsePreloadHint(value string) error {
	attributes, err := ParseAttributes(value)
	if attributes.Get("TYPE") == "PART" {
		p.media.PreloadHint = attributes
	}
	return err
}

func (p *mediaParser) parsePart(value string) error {
	attributes, err := ParseAttributes(value)
	if err != nil {
		return err
	}
	part := Part{URI: attributes.Get("URI"), Independent: attributes.Get("INDEPENDENT") == "YES", Gap: attributes.Get("GAP") == "YES"}
	switch part.Duration, err = parseSeconds(attributes.Get("DURATION")); {
	case err != nil:
		return fmt.Errorf("DURATION: %w", err)
	case part.URI == "":
		return errors.New("attribute URI is missing")
	case len(p.next.Parts) == segment.MaxPartCount:
		return fmt.Errorf("the segment has more than %d parts", segment.MaxPartCount)
	case attributes.Has("BYTERANGE"):
		err = part.ParseByteRange(attributes.Get("BYTERANGE"), p.next.Parts)
	}
	p.next.Parts = append(p.next.Parts, part)
	return err
}

// ParseByteRange reads "LENGTH@OFFSET", or "LENGTH" for the bytes after the last of earlier, if that has the same URI.
func (p *Part) ParseByteRange(value string, earlier []Part) error {
	lengthText, offsetText, hasOffset := strings.Cut(value, "@")
	length, lengthError := strconv.ParseUint(lengthText, 10, 48)
	offset, offsetError := strconv.ParseUint(offsetText, 10, 48)
	if lengthError != nil || length == 0 || hasOffset && offsetError != nil {
		return fmt.Errorf("BYTERANGE: expected a positive LENGTH or LENGTH@OFFSET, got %.60q", value)
	}
	p.Length, p.Offset = int64(length), int64(offset)
	if last := len(earlier) - 1; !hasOffset && last >= 0 && earlier[last].URI == p.URI {
		p.Offset = earlier[last].Offset + earlier[last].Length
	}
	return nil
}
