package hlspush

import "crypto/aes"

// IsWrongKey reports whether the padding of body, a whole AES-128 segment, shows that key does not decrypt it. It is false
// if key is no raw key or body no ciphertext, and for 1 of 256 wrong keys.
func IsWrongKey(key, body []byte) bool {
	block, err := aes.NewCipher(key)
	return err == nil && hasLastBlock(body) && measurePadding(block, body) == 0
}

// IsLikelyKey reports whether key gives body, a whole AES-128 segment, a valid padding. A padding of one byte, which 1 of 256 wrong
// keys gives, counts only if body decrypts to the start of a segment with hexadecimalIV.
func IsLikelyKey(key []byte, hexadecimalIV string, body []byte) bool {
	block, err := aes.NewCipher(key)
	if err != nil || !hasLastBlock(body) {
		return false
	}
	paddingSize := measurePadding(block, body)
	return paddingSize > 1 || paddingSize == 1 && startsWithMedia(block, hexadecimalIV, body)
}

// IsProvenKey reports whether key gives body, a whole AES-128 segment, a padding of at least four bytes, as each MPEG-TS
// segment has. That is true for 1 of 2^32 wrong keys.
func IsProvenKey(key, body []byte) bool {
	block, err := aes.NewCipher(key)
	return err == nil && hasLastBlock(body) && measurePadding(block, body) >= 4
}
