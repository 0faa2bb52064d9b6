package transport

import (
	"net/url"
	"slices"
	"strings"
)

// IsField compares name with the ASCII string expected, ignoring case.
func IsField(name, expected string) bool {
	return len(name) == len(expected) && strings.EqualFold(name, expected)
}

// SetTarget sets Path and Query, and Host for an absolute target. It reports whether target is valid.
func (r *Request) SetTarget(target string) bool {
	if !isOrdinaryTarget(target) {
		parsed, err := url.ParseRequestURI(target)
		if err != nil {
			return false
		}
		if parsed.IsAbs() {
			if parsed.Host == "" {
				return false
			}
			r.Host, target = parsed.Host, parsed.RequestURI()
		}
	}
	r.Path, r.Query, _ = strings.Cut(target, "?")
	return true
}

// isOrdinaryTarget reports whether target is a path and query that need no further validation.
func isOrdinaryTarget(target string) bool {
	for index := range len(target) {
		if character := target[index]; character <= ' ' || character == '%' || character == 0x7f {
			return false
		}
	}
	return strings.HasPrefix(target, "/")
}

// Field identifies a header field that Request has. It is an index of fieldNames.
type Field uint8

// NoField stands for every other header field.
const NoField Field = 0

var fieldNames = [...]string{1: "accept-encoding", "authorization", "if-none-match", "if-range", "range", "user-agent", "x-forwarded-for", "cmcd-request", "cmcd-status", "sec-fetch-dest"}

// FindField returns the Field that has name, or NoField.
func FindField(name string) Field {
	return Field(max(slices.IndexFunc(fieldNames[:], func(expected string) bool { return IsField(name, expected) }), 0))
}

// FieldSet records which header fields of a Request are set, one bit each.
type FieldSet uint16

// SetField stores the first value of each field.
func (r *Request) SetField(field Field, value string, seen *FieldSet) {
	if field == NoField {
		return
	}
	stored := [len(fieldNames)]*string{1: &r.AcceptEncoding, &r.Authorization, &r.IfNoneMatch, &r.IfRange, &r.Range, &r.UserAgent, &r.ForwardedFor, &r.CMCDRequest, &r.CMCDStatus, &r.FetchDestination}[field]
	if *seen&(1<<field) == 0 {
		*stored = value
	} else if stored == &r.ForwardedFor {
		*stored += ", " + value
	}
	*seen |= 1 << field
}
