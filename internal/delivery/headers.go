package delivery

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"strconv"
	"strings"
	"sync"
)

// findQueryValue returns the first value of name in a raw query, not percent-decoded.
func findQueryValue(query, name string) (value string, found bool) {
	for pair := range strings.SplitSeq(query, "&") {
		if key, value, _ := strings.Cut(pair, "="); key == name {
			return value, true
		}
	}
	return "", false
}

// acceptsGzip reports whether an Accept-Encoding value names gzip with a weight above zero.
func acceptsGzip(acceptEncoding string) bool {
	for element := range strings.SplitSeq(acceptEncoding, ",") {
		coding, parameter, _ := strings.Cut(element, ";")
		if strings.EqualFold(strings.TrimSpace(coding), "gzip") {
			_, weight, hasWeight := strings.Cut(parameter, "=")
			return !hasWeight || strings.Trim(weight, "0. ") != ""
		}
	}
	return false
}

// matchesETag reports whether an If-None-Match value matches etag by weak comparison.
func matchesETag(ifNoneMatch, etag string) bool {
	for element := range strings.SplitSeq(ifNoneMatch, ",") {
		if element = strings.TrimSpace(element); element == "*" || strings.TrimPrefix(element, "W/") == strings.TrimPrefix(etag, "W/") {
			return true
		}
	}
	return false
}

// parseRange returns the part [start, end) of size bytes that a Range value selects. start equals
// end if the range is not satisfiable. isValid is false for a value that a server may ignore:
// a malformed one, another unit, or several ranges.
func parseRange(value string, size int) (start, end int, isValid bool) {
	unit, specification, _ := strings.Cut(value, "=")
	firstText, lastText, hasDash := strings.Cut(strings.TrimSpace(specification), "-")
	first, isFirstValid := parsePosition(firstText, size)
	last, isLastValid := parsePosition(lastText, size)
	switch {
	case !strings.EqualFold(unit, "bytes") || !hasDash:
		return 0, 0, false
	case firstText == "":
		return size - last, size, isLastValid
	case lastText == "":
		return first, size, isFirstValid
	}
	return first, min(last+1, size), isFirstValid && isLastValid && compareDecimals(firstText, lastText) <= 0
}

// compareDecimals compares two decimal numbers of any length.
func compareDecimals(a, b string) int {
	a, b = strings.TrimLeft(a, "0"), strings.TrimLeft(b, "0")
	return cmp.Or(len(a)-len(b), strings.Compare(a, b))
}

// parsePosition parses a decimal number of any length, and returns at most limit.
func parsePosition(text string, limit int) (int, bool) {
	if text == "" || strings.Trim(text, "0123456789") != "" {
		return 0, false
	}
	position, _ := strconv.ParseUint(text, 10, 63) // The only possible error is overflow, which returns the maximum.
	return int(min(position, uint64(limit))), true
}

// compressor gzips playlists, on several event loops at once. A gzip.Writer holds about 1 MB, so they are reused.
type compressor struct{ writers sync.Pool }

func (c *compressor) compress(body []byte) []byte {
	writer, isReused := c.writers.Get().(*gzip.Writer)
	if !isReused {
		writer, _ = gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
	}
	defer c.writers.Put(writer)
	var compressed bytes.Buffer
	writer.Reset(&compressed)
	_, _ = writer.Write(body) // A bytes.Buffer accepts every write.
	_ = writer.Close()
	return compressed.Bytes()
}
