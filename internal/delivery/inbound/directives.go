package inbound

import "github.com/segrelay/segrelay/internal/segment"

// MaxReloadAdvance is how far above the last listed MSN a blocking reload may ask. The HLS
// specification recommends 2, but players treat 400 as fatal, and one may come from a fresher edge.
const MaxReloadAdvance = 8

// StandardReloadTimeout is the hold, in target durations, after which a blocking reload gets 503 (HLS section 6.2.5.2).
const StandardReloadTimeout = 3

// FromParameter, in the URI of a variant's playlist, is the first MSN that the playlist lists, or in a playlist with
// parts the first MSN whose parts it lists. It is in the URI so that every edge continues the same playlist.
const FromParameter = "from"

// ReloadDirectives are the delivery directives of a playlist request (HLS section 6.2.5).
type ReloadDirectives struct {
	IsDelta bool
	// MSN is 0 unless the reload blocks.
	MSN uint64
	// PartIndex applies if HasPart.
	PartIndex int
	HasPart   bool
	// FromMSN is the value of FromParameter, or 0.
	FromMSN uint64
}

// ParseReloadDirectives returns the directives in a raw query.
func ParseReloadDirectives(query string) (directives ReloadDirectives, isValid bool) {
	if query == "" {
		return directives, true
	}
	skip, _ := FindQueryValue(query, "_HLS_skip")
	directives.IsDelta = skip == "YES" || skip == "v2"
	fromText, _ := FindQueryValue(query, FromParameter)
	fromMSN, _ := ParsePosition(fromText, segment.MaxMSN) // An invalid value is 0, which selects the whole playlist.
	directives.FromMSN = uint64(fromMSN)
	msnText, hasMSN := FindQueryValue(query, "_HLS_msn")
	partText, hasPart := FindQueryValue(query, "_HLS_part")
	if !hasMSN {
		return directives, !hasPart
	}
	msn, isValid := ParsePosition(msnText, segment.MaxMSN)
	if hasPart && isValid {
		directives.PartIndex, isValid = ParsePosition(partText, segment.MaxPartCount)
	}
	directives.MSN, directives.HasPart = uint64(msn), hasPart
	return directives, isValid
}
