// Package access decides which access rules a node enforces for each stream.
//
// The origins' cluster files define the rules. They travel down every watch, ahead of the announcements, so a node whose own
// file is out of date enforces them too. Secrets do not travel. See journal/design/operation/access-rules.md.
package access

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/segrelay/segrelay/internal/config"
	"github.com/segrelay/segrelay/internal/session/jwtauth"
)

// rules restrict one stream. A node refuses a stream whose rules have a field that it does not know, so a new field must be
// omitted while it is unused.
type rules struct {
	JWT jwtauth.Description `json:"jwt"`
	// AllowsCDN is true if the stream is in cdn.verified_streams.
	AllowsCDN bool `json:"allows_cdn,omitempty"`
}

// encodedRules is the JSON form of rules, which nodes pass on unchanged. It is empty for a stream that anyone may play.
type encodedRules = json.RawMessage

func decodeRules(encoded encodedRules) (decoded rules, err error) {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&decoded)
	return decoded, err
}

// computeDigest returns "" for empty content.
func computeDigest(content []byte) string {
	if len(content) == 0 {
		return ""
	}
	digest := sha256.Sum256(content)
	return hex.EncodeToString(digest[:16])
}

// File holds the rules in a node's own cluster file, by stream.
type File map[string]localRules

type localRules struct {
	encoded   encodedRules
	verifier  *jwtauth.Verifier
	allowsCDN bool
}

// LoadFile reads the key files that cluster names.
func LoadFile(cluster *config.Cluster) (File, error) {
	file := File{}
	for _, stream := range cluster.Streams {
		if stream.JWT == nil {
			continue
		}
		verifier, err := jwtauth.LoadVerifier(*stream.JWT)
		if err != nil {
			return nil, fmt.Errorf("jwt of stream %s: %w", stream.Name, err)
		}
		allowsCDN := slices.Contains(cluster.CDN.VerifiedStreams, stream.Name)
		encoded, _ := json.Marshal(rules{JWT: verifier.Describe(), AllowsCDN: allowsCDN}) // rules has only types that always encode.
		file[stream.Name] = localRules{encoded: encoded, verifier: verifier, allowsCDN: allowsCDN}
	}
	return file, nil
}

// computeDigests returns the digest of each stream's rules.
func (f File) computeDigests() map[string]string {
	digests := map[string]string{}
	for stream, local := range f {
		digests[stream] = computeDigest(local.encoded)
	}
	return digests
}

// ComputeStreamsDigest returns the Status.StreamsDigest of a node that restricts the same streams as cluster. It reads no key file.
func ComputeStreamsDigest(cluster *config.Cluster) string {
	var streams []string
	for _, stream := range cluster.Streams {
		if stream.JWT != nil {
			streams = append(streams, stream.Name)
		}
	}
	return computeNamesDigest(streams)
}

// computeNamesDigest sorts names, and never returns "".
func computeNamesDigest(names []string) string {
	slices.Sort(names)
	return computeDigest(fmt.Appendf(nil, "%q", names))[:12]
}
