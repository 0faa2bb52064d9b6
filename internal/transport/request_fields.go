package transport

import (
	"net/url"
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

// FieldSet records which header fields of a Request are set, one bit each.
type FieldSet uint16

// SetField stores the first value of each header field that Request has.
func (r *Request) SetField(name, value string, seen *FieldSet) {
	for index, field := range [...]struct {
		name  string
		value *string
	}{
		{"accept-encoding", &r.AcceptEncoding},
		{"authorization", &r.Authorization},
		{"if-none-match", &r.IfNoneMatch},
		{"if-range", &r.IfRange},
		{"range", &r.Range},
		{"user-agent", &r.UserAgent},
		{"x-forwarded-for", &r.ForwardedFor},
		{"cmcd-request", &r.CMCDRequest},
		{"cmcd-status", &r.CMCDStatus},
	} {
		if bit := FieldSet(1) << index; IsField(name, field.name) {
			if *seen&bit == 0 {
				*field.value = value
			} else if field.value == &r.ForwardedFor {
				*field.value += ", " + value
			}
			*seen |= bit
			return
		}
	}
}
