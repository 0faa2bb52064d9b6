package hlspush

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/segrelay/segrelay/internal/playlist"
	"github.com/segrelay/segrelay/internal/segment"
)

// verifyRestoredKeys fails if one of keys is a restored AES-128 key that does not decrypt body, a whole segment.
func (a *Adapter) verifyRestoredKeys(keys []segment.Key, body []byte) error {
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
			return fmt.Errorf("its stored key %s does not decrypt it; restart the encoder or have it resend the file", key.Resource.Path)
		}
	}
	return nil
}

// findDecryptingKey returns the one of two uploads of the AES-128 key of pending that decrypts body, its segment. It
// returns nil if the padding does not decide, or if replaced is nil.
func findDecryptingKey(pending *entry, body []byte, stored, replaced *file) *file {
	if replaced == nil || !pending.hasEncryptedParts || len(pending.keys) != 1 || !slices.Contains(pending.keys[0].paths, stored.path) || !hasLastBlock(body) {
		return nil
	}
	decrypting := slices.DeleteFunc([]*file{stored, replaced}, func(key *file) bool {
		block, err := aes.NewCipher(key.data)
		return err != nil || measurePadding(block, body) == 0
	})
	if len(decrypting) != 1 {
		return nil
	}
	return decrypting[0]
}

// startsWithMedia reports whether the first block of ciphertext decrypts to the start of an fMP4, packed audio or WebVTT segment.
// MPEG-TS needs no case, because its packets never leave one byte of padding.
func startsWithMedia(block cipher.Block, hexadecimalIV string, ciphertext []byte) bool {
	iv, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(hexadecimalIV), "0x"))
	if err != nil || len(iv) != aes.BlockSize {
		return false
	}
	plaintext := make([]byte, aes.BlockSize)
	cipher.NewCBCDecrypter(block, iv).CryptBlocks(plaintext, ciphertext[:aes.BlockSize])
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
