// Package audience knows who watches. On an edge, a Tracker keeps a Record of each session, logs it and builds a
// Report. On an origin, Figures add up the reports, and a SubjectTable finds subjects with many sessions.
// Rules travel back down and end sessions. docs/audience.md states the model.
package audience

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"time"
)

// MaxSubjectLength bounds the bytes of a subject, which every URL of its sessions carries.
const MaxSubjectLength = 255

// NormalizeSubject returns subject, or its start and its digest if it exceeds MaxSubjectLength.
func NormalizeSubject(subject string) string {
	if len(subject) <= MaxSubjectLength {
		return subject
	}
	return fmt.Sprintf("%s#%016x", strings.ToValidUTF8(subject[:64], ""), computeKey(subject))
}

// DeriveSubject returns the subject of a session that joined with jwt. A JWT without a sub claim is its own subject.
func DeriveSubject(subClaim, jwt string) string {
	if subClaim == "" {
		// A signature has several valid spellings, so it is left out.
		return fmt.Sprintf("jwt-%016x", computeKey(jwt[:strings.LastIndexByte(jwt, '.')+1]))
	}
	return NormalizeSubject(subClaim)
}

// computeKey is a cryptographic hash, so that no viewer can choose a subject with another's key.
func computeKey(text string) uint64 {
	digest := sha256.Sum256([]byte(text))
	return binary.BigEndian.Uint64(digest[:])
}

// FormatSessionID returns the public name of the session with token. It does not reveal the token.
func FormatSessionID(token string) string { return formatID(computeKey(token)) }

func formatID(id uint64) string { return fmt.Sprintf("%016x", id) }

// Identity is what a session's token says.
type Identity struct {
	Token, Stream string
	// Subject is empty unless the join presented a JWT.
	Subject  string
	IssuedAt time.Time
}

// SessionKeys are the hashes of an Identity.
type SessionKeys struct {
	// subject is equal in all streams, and streamSubject is not.
	id, subject, streamSubject uint64
	issuedAt                   uint32
}

// ComputeKeys returns the hashes of i.
func (i Identity) ComputeKeys() SessionKeys {
	return SessionKeys{computeKey(i.Token), computeKey(i.Subject), computeKey(i.Stream + "/" + i.Subject), uint32(i.IssuedAt.Unix())}
}

// getOrder returns a number that is greater for a later join.
func (k SessionKeys) getOrder() uint64 { return uint64(k.issuedAt)<<32 | k.id>>32 }
