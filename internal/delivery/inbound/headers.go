package inbound

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/segrelay/segrelay/internal/transport"
)

// FindBearerToken returns the Bearer token in the Authorization header of request, or "".
func FindBearerToken(request *transport.Request) string {
	if scheme, credentials, _ := strings.Cut(request.Authorization, " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(credentials)
	}
	return ""
}

// AcceptsGzip reports whether an Accept-Encoding value names gzip with a weight above zero.
func AcceptsGzip(acceptEncoding string) bool {
	for element := range strings.SplitSeq(acceptEncoding, ",") {
		coding, parameter, _ := strings.Cut(element, ";")
		if strings.EqualFold(strings.TrimSpace(coding), "gzip") {
			_, weight, hasWeight := strings.Cut(parameter, "=")
			return !hasWeight || strings.Trim(weight, "0. ") != ""
		}
	}
	return false
}

// MatchesETag reports whether an If-None-Match value matches etag by weak comparison.
func MatchesETag(ifNoneMatch, etag string) bool {
	for element := range strings.SplitSeq(ifNoneMatch, ",") {
		if element = strings.TrimSpace(element); element == "*" || strings.TrimPrefix(element, "W/") == strings.TrimPrefix(etag, "W/") {
			return true
		}
	}
	return false
}

// ParseRange returns the part [start, end) of size bytes that a Range value selects. start equals
// end if the range is not satisfiable. isValid is false for a value that a server may ignore:
// a malformed one, another unit, or several ranges.
func ParseRange(value string, size int) (start, end int, isValid bool) {
	unit, specification, _ := strings.Cut(value, "=")
	firstText, lastText, hasDash := strings.Cut(strings.TrimSpace(specification), "-")
	first, isFirstValid := ParsePosition(firstText, size)
	last, isLastValid := ParsePosition(lastText, size)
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

// ParsePosition parses a decimal number of any length, and returns at most limit.
func ParsePosition(text string, limit int) (int, bool) {
	if text == "" || strings.Trim(text, "0123456789") != "" {
		return 0, false
	}
	position, _ := strconv.ParseUint(text, 10, 63) // The only possible error is overflow, which returns the maximum.
	return int(min(position, uint64(limit))), true
}
