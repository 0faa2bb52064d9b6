package diskstore

import (
	"crypto/sha256"
	"encoding/json"
	"errors"

	"github.com/segrelay/segrelay/internal/segment"
)

// checksummedValue is the content of a JSON file. A flipped bit in a digit or in base64 is otherwise valid JSON.
type checksummedValue struct {
	Digest segment.Digest  `json:"sha256"`
	Value  json.RawMessage `json:"value"`
}

// EncodeChecksummed returns the JSON encoding of value together with its SHA-256.
func EncodeChecksummed(value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	return json.Marshal(checksummedValue{sha256.Sum256(encoded), encoded})
}

// DecodeChecksummed verifies a result of EncodeChecksummed and decodes it into value.
func DecodeChecksummed(content []byte, value any) error {
	var stored checksummedValue
	if err := json.Unmarshal(content, &stored); err != nil {
		return err
	}
	if sha256.Sum256(stored.Value) != stored.Digest {
		return errors.New("the content does not match its SHA-256")
	}
	return json.Unmarshal(stored.Value, value)
}
