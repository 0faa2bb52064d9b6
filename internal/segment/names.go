package segment

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

const (
	// MaxMSN is the greatest media sequence number. JavaScript players cannot represent a greater one.
	MaxMSN = 1<<53 - 1

	maxNameLength      = 128
	maxExtensionLength = 16
	digestPrefixBytes  = 8
	resourcePrefix     = "r-"
)

var (
	namePattern      = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]*$`)
	extensionPattern = regexp.MustCompile(`^[A-Za-z0-9]*$`)
)

// ValidateName checks a stream or rendition name. A valid name is safe as one element of a URL or file path.
func ValidateName(name string) error {
	if len(name) > maxNameLength || !namePattern.MatchString(name) {
		return fmt.Errorf("invalid name %.140q: expected 1 to %d letters, digits, '_', '.' or '-', not starting with '.' or '-'", name, maxNameLength)
	}
	return nil
}

// IsValidExtension reports whether a record may use extension. The empty extension is valid.
func IsValidExtension(extension string) bool {
	return len(extension) <= maxExtensionLength && extensionPattern.MatchString(extension)
}

// FileName returns the segment's public name, "MSN-DIGESTPREFIX.EXTENSION". It does not allocate.
func (s *Segment) FileName() string { return s.fileName }

// FileName returns the resource's public name, "r-DIGESTPREFIX.EXTENSION". It hashes Data.
func (r *Resource) FileName() string {
	return formatFileName(resourcePrefix, sha256.Sum256(r.Data), r.Extension)
}

// IsResourceFileName reports whether name has the form of a resource's public name.
func IsResourceFileName(name string) bool { return strings.HasPrefix(name, resourcePrefix) }

// ParseFileName returns the MSN in a segment's public name. The caller still compares the whole name.
func ParseFileName(name string) (msn uint64, ok bool) {
	number, _, found := strings.Cut(name, "-")
	if !found || strings.Contains(number, ".") { // For the name of a part, ParseUint would allocate an error.
		return 0, false
	}
	msn, err := strconv.ParseUint(number, 10, 53)
	return msn, err == nil
}

func formatFileName(prefix string, digest Digest, extension string) string {
	name := prefix + hex.EncodeToString(digest[:digestPrefixBytes])
	if extension != "" {
		name += "." + extension
	}
	return name
}
