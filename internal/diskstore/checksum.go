package diskstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/segrelay/segrelay/internal/segment"
)

var errChecksumMismatch = errors.New("the content does not match its SHA-256")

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
		return errChecksumMismatch
	}
	return json.Unmarshal(stored.Value, value)
}

// ReadChecksummedMap verifies the file at path, which holds EncodeChecksummed of a map, and then passes each element
// to visit. It holds only one element in memory.
func ReadChecksummedMap[Element any](path string, visit func(key string, element Element)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	encodeHeader := func(digest segment.Digest) []byte {
		encoded, _ := json.Marshal(checksummedValue{Digest: digest}) // A digest always encodes.
		return bytes.TrimSuffix(encoded, []byte("null}"))
	}
	header, hash := encodeHeader(segment.Digest{}), sha256.New()
	readValue := func() io.Reader {
		return io.NewSectionReader(file, int64(len(header)), size-int64(len(header)+len("}")))
	}
	if _, err := io.Copy(hash, readValue()); err != nil {
		return err
	}
	if _, err := file.ReadAt(header, 0); err != nil || !bytes.Equal(header, encodeHeader(segment.Digest(hash.Sum(nil)))) {
		return errors.Join(errChecksumMismatch, err)
	}
	decoder := json.NewDecoder(readValue())
	for _, err = decoder.Token(); err == nil && decoder.More(); {
		var element Element
		key, keyError := decoder.Token()
		if err = errors.Join(keyError, decoder.Decode(&element)); err == nil {
			visit(fmt.Sprint(key), element)
		}
	}
	return err
}
