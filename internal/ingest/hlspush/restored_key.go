package hlspush

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// minDecryptedCount is the number of consecutive decrypted segments that shows real encryption. Arbitrary bytes pass
// as one in about 1 case of 65,000.
const minDecryptedCount = 2

// verifyRestoredKeys fails if one of keys is a restored AES-128 key that does not decrypt body, the whole segment of pending.
func (a *Adapter) verifyRestoredKeys(pending *entry, keys []segment.Key, body []byte) error {
	if !hasLastBlock(body) {
		return nil
	}
	for _, key := range keys {
		if key.Resource == nil {
			continue
		}
		stored := a.files.files[key.Resource.Path]
		attributes, _ := playlist.ParseAttributes(key.Attributes) // newListedKeys has formatted them.
		if stored == nil || stored.knownAt.IsZero() || attributes.Get("METHOD") != "AES-128" || playlist.GetKeyFormat(attributes) != playlist.IdentityKeyFormat {
			continue
		}
		block, err := aes.NewCipher(key.Resource.Data)
		if err != nil {
			continue // The file is no raw key, so only its player can use it.
		}
		// A wrong key gives a padding of one byte in 1 of 256 segments, so that neither confirms it nor refutes an earlier failure.
		if paddingSize := measurePadding(block, body); paddingSize != 1 {
			stored.hasFailedDecryption, stored.hasDecrypted = paddingSize == 0, paddingSize > 1
		} else if !stored.hasDecrypted && !stored.hasFailedDecryption && !startsWithMedia(block, attributes.Get("IV"), body) {
			return fmt.Errorf("no segment has shown that its stored key %s is current", key.Resource.Path)
		}
		if stored.hasFailedDecryption {
			pending.needsConfirmedKey = true
			return fmt.Errorf("its stored key %s does not decrypt it; restart the encoder or have it resend the file", key.Resource.Path)
		}
	}
	return nil
}

// listDecryptedPaths returns Snapshot.DecryptedPaths. A source that has paired no segment yet keeps its restored value.
func (a *Adapter) listDecryptedPaths() (paths []string) {
	for _, path := range slices.Sorted(maps.Keys(a.names)) {
		hasDecrypted := slices.Contains(a.restored.DecryptedPaths, path)
		if owner := a.sources[path]; owner != nil && owner.isVerified && owner.getHistory() != nil {
			own := owner.getHistory()
			hasDecrypted = own.hasDecryptedBeforeRestore || own.decryptedCount >= minDecryptedCount
		}
		if hasDecrypted {
			paths = append(paths, path)
		}
	}
	return paths
}

// canVerifyKey reports whether the padding of body, the segment of e, depends only on the AES-128 key at path.
func (e *listedEntry) canVerifyKey(path string, body []byte) bool {
	return e.hasEncryptedParts && len(e.keys) == 1 && slices.Contains(e.keys[0].paths, path) && hasLastBlock(body)
}

// findDecryptingKey returns the upload of the AES-128 key of pending that decrypts body, its segment: stored, one that stored
// has replaced, or used, which may be nil. It returns nil if there is only one key, or if the padding does not decide.
func findDecryptingKey(pending *entry, body []byte, stored, used *file) *file {
	if !pending.canVerifyKey(stored.path, body) {
		return nil
	}
	var keys []*file
	for _, key := range append(stored.listKeys(), used) {
		if key != nil && !slices.ContainsFunc(keys, func(other *file) bool { return other.checksum == key.checksum }) {
			keys = append(keys, key)
		}
	}
	if len(keys) == 1 && !stored.isAmbiguous {
		return nil
	}
	// A wrong key gives a padding of one byte in 1 of 256 segments, so an older key needs more evidence than that.
	isConfirmed := func(key *file) bool { return key.isDecryptionConfirmed(pending.keys[0], body) }
	decrypting := slices.DeleteFunc(keys, func(key *file) bool {
		return key.measureKeyPadding(body) == 0 || key != stored && key != used && !isConfirmed(key)
	})
	if len(decrypting) > 1 {
		decrypting = slices.DeleteFunc(decrypting, func(key *file) bool { return !isConfirmed(key) })
	}
	if len(decrypting) != 1 {
		return nil
	}
	return decrypting[0]
}

// measureKeyPadding returns measurePadding of body with f as the key, or 0 if f is no AES key.
func (f *file) measureKeyPadding(body []byte) int {
	block, err := aes.NewCipher(f.data)
	if err != nil {
		return 0
	}
	return measurePadding(block, body)
}

// isDecryptionConfirmed reports whether f, as the key of the tag listed, gives body a padding that chance does not explain.
func (f *file) isDecryptionConfirmed(listed listedKey, body []byte) bool {
	if paddingSize := f.measureKeyPadding(body); paddingSize != 1 {
		return paddingSize > 1
	}
	block, _ := aes.NewCipher(f.data)                            // measureKeyPadding has accepted it.
	attributes, _ := playlist.ParseAttributes(listed.attributes) // newListedKeys has formatted them.
	return startsWithMedia(block, attributes.Get("IV"), body)
}

// isKeyLost reports whether key is not that of body, the segment of pending. A body need not be valid media, so a failed
// decryption counts only if h has shown that it encrypts its segments, or if an upload that may have been the key has
// failed or is in flight.
func (h *history) isKeyLost(pending *entry, body, key *file, files *fileStore) bool {
	if len(key.data) != keySize || !pending.canVerifyKey(key.path, body.data) {
		return false
	}
	// The publisher may have missed a key while it was down.
	followsRestore := h.hasDecryptedBeforeRestore && h.decryptedCount < minDecryptedCount
	if followsRestore && key.measureKeyPadding(body.data) == 0 {
		pending.needsConfirmedKey = true
	}
	// An upload that began before the segment supersedes every older one, which may be its own first attempt.
	mayBeNextKey := key.order > max(pending.listedOrder, body.order)
	lacksOlderUpload := key.followsFailure || files.isUploading(key.path, 0, key.order) || !files.failedAt[key.path].IsZero()
	lacksUpload := key.failedReplacement.order > 0 || mayBeNextKey && lacksOlderUpload
	if followsRestore || pending.needsConfirmedKey || lacksUpload {
		return !key.isDecryptionConfirmed(pending.keys[0], body.data)
	}
	return (h.decryptedCount >= minDecryptedCount || key.isRawKey) && key.measureKeyPadding(body.data) == 0
}

// recordDecryption updates h.decryptedCount with body, the segment of pending, and its key.
func (h *history) recordDecryption(pending *entry, body, key *file) {
	key.isRawKey = key.isRawKey || pending.canVerifyKey(key.path, body.data) && IsProvenKey(key.data, body.data)
	switch {
	case h.decryptedCount >= minDecryptedCount:
	case pending.canVerifyKey(key.path, body.data) && key.isDecryptionConfirmed(pending.keys[0], body.data):
		if h.decryptedCount++; IsProvenKey(key.data, body.data) {
			h.decryptedCount = minDecryptedCount
		}
	default:
		h.decryptedCount = 0
	}
}

// startsWithMedia reports whether the first block of ciphertext decrypts to the start of an fMP4, packed audio or WebVTT segment.
// MPEG-TS needs no case, because its packets never leave one byte of padding.
func startsWithMedia(block cipher.Block, hexadecimalIV string, ciphertext []byte) bool {
	plaintext := decryptBlocks(block, hexadecimalIV, ciphertext[:aes.BlockSize])
	if plaintext == nil {
		return false
	}
	return slices.Contains([]string{"styp", "sidx", "moof", "emsg", "prft"}, string(plaintext[4:8])) ||
		bytes.HasPrefix(plaintext, []byte("ID3")) || bytes.HasPrefix(plaintext, []byte("WEBVTT"))
}

// hasLastBlock reports whether the last AES block of ciphertext can be decrypted without the IV.
func hasLastBlock(ciphertext []byte) bool {
	return len(ciphertext) >= 2*aes.BlockSize && len(ciphertext)%aes.BlockSize == 0
}

// measurePadding returns the size of the PKCS #7 padding of ciphertext, which has at least two blocks, or 0 if it is invalid.
func measurePadding(block cipher.Block, ciphertext []byte) int {
	tail, plaintext := ciphertext[len(ciphertext)-2*aes.BlockSize:], make([]byte, aes.BlockSize)
	cipher.NewCBCDecrypter(block, tail[:aes.BlockSize]).CryptBlocks(plaintext, tail[aes.BlockSize:])
	if size := plaintext[aes.BlockSize-1]; bytes.HasSuffix(plaintext, bytes.Repeat([]byte{size}, int(size))) {
		return int(size)
	}
	return 0
}

// decryptBlocks returns the plaintext of ciphertext, which is whole blocks, with its padding. It is nil for a malformed IV.
func decryptBlocks(block cipher.Block, hexadecimalIV string, ciphertext []byte) []byte {
	iv, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(hexadecimalIV), "0x"))
	if err != nil || len(iv) != aes.BlockSize {
		return nil
	}
	plaintext := make([]byte, len(ciphertext))
	cipher.NewCBCDecrypter(block, iv).CryptBlocks(plaintext, ciphertext)
	return plaintext
}

// decryptBody returns the plaintext of body, for which isDecryptionConfirmed is true with key and listed.
func decryptBody(key []byte, listed listedKey, body []byte) []byte {
	block, _ := aes.NewCipher(key)
	attributes, _ := playlist.ParseAttributes(listed.attributes)
	plaintext := decryptBlocks(block, attributes.Get("IV"), body)
	return plaintext[:max(0, len(plaintext)-measurePadding(block, body))]
}
