package inbound

import (
	"strconv"
	"strings"

	"github.com/segrelay/segrelay/internal/segment"
)

// Edges receive a segment at different times, so the target of a redirect may list less than the player has seen. A blocking
// reload names what it awaits. For any other, the redirecting edge names the end of its own playlist, and the target waits for it.

// ListedParameter is the query parameter that carries a ListedEnd, as "MSN.PARTS".
const ListedParameter = "segrelay-listed"

// ListedEnd is the end of a media playlist: its last segment, and the number of parts after that.
type ListedEnd struct {
	MSN       uint64
	PartCount int
}

// Precedes reports whether e is earlier than other.
func (e ListedEnd) Precedes(other ListedEnd) bool {
	return e.MSN < other.MSN || e.MSN == other.MSN && e.PartCount < other.PartCount
}

// ReadListedEnd returns the zero value if query has no valid ListedParameter.
func ReadListedEnd(query string) ListedEnd {
	text, _ := FindQueryValue(query, ListedParameter)
	return ParseListedEnd(text)
}

func (e ListedEnd) String() string {
	return strconv.FormatUint(e.MSN, 10) + "." + strconv.Itoa(e.PartCount)
}

// ParseListedEnd is the inverse of listedEnd.String. An invalid number is 0.
func ParseListedEnd(text string) ListedEnd {
	msnText, partText, _ := strings.Cut(text, ".")
	msn, _ := ParsePosition(msnText, segment.MaxMSN)
	partCount, _ := ParsePosition(partText, segment.MaxPartCount)
	return ListedEnd{uint64(msn), partCount}
}
