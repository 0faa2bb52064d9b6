package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
)

// A packet is connectionID(8) packetNumber(8) and a frame under AES-256-GCM. The packet number is the nonce, and
// each direction has its own key. The stream's bytes are TLS records already, so this layer exists to refuse forged
// and replayed packets, which would otherwise end the connection or steer its rate.
const (
	keySize, connectionIDSize = 32, 8
	packetHeaderSize          = connectionIDSize + 8
	packetOverhead            = packetHeaderSize + 16
	// replayWindowSize packets take 95 ms at maxRate. An older packet is refused.
	replayWindowSize = 8192
)

// Secret is keying material that only the two ends of one TLS connection know (RFC 5705).
type Secret [connectionIDSize + 2*keySize]byte

type connectionID [connectionIDSize]byte

// packetCipher seals one direction and opens the other.
type packetCipher struct {
	id               connectionID
	sealer, opener   cipher.AEAD
	sealedCount      uint64
	nonce            [12]byte
	highestNumber    uint64
	isNumberReceived [replayWindowSize]bool // by packet number modulo replayWindowSize
}

func newPacketCipher(secret Secret, isClient bool) *packetCipher {
	newAEAD := func(key []byte) cipher.AEAD {
		blockCipher, _ := aes.NewCipher(key[:keySize]) // Neither call fails for an AES key of a valid size.
		aead, _ := cipher.NewGCM(blockCipher)
		return aead
	}
	created := &packetCipher{
		id: connectionID(secret[:]), sealer: newAEAD(secret[connectionIDSize:]), opener: newAEAD(secret[connectionIDSize+keySize:]),
	}
	if isClient {
		created.sealer, created.opener = created.opener, created.sealer
	}
	return created
}

// seal turns packet, a frame after packetHeaderSize unused bytes, into a packet. It works in place if the capacity suffices.
func (c *packetCipher) seal(packet []byte) []byte {
	c.sealedCount++
	copy(packet, c.id[:])
	binary.BigEndian.PutUint64(packet[connectionIDSize:], c.sealedCount)
	binary.BigEndian.PutUint64(c.nonce[4:], c.sealedCount)
	return c.sealer.Seal(packet[:packetHeaderSize], c.nonce[:], packet[packetHeaderSize:], c.id[:])
}

// open decrypts packet in place. It returns nil if the packet is forged or was opened before.
// isNewest is true if no opened packet had a higher number.
func (c *packetCipher) open(packet []byte) (plaintext []byte, isNewest bool) {
	if len(packet) <= packetOverhead {
		return nil, false
	}
	number := binary.BigEndian.Uint64(packet[connectionIDSize:])
	isNewest = number > c.highestNumber
	if !isNewest && (c.highestNumber-number >= replayWindowSize || c.isNumberReceived[number%replayWindowSize]) {
		return nil, false
	}
	binary.BigEndian.PutUint64(c.nonce[4:], number)
	ciphertext := packet[packetHeaderSize:]
	plaintext, err := c.opener.Open(ciphertext[:0], c.nonce[:], ciphertext, packet[:connectionIDSize])
	if err != nil {
		return nil, false
	}
	if isNewest {
		for distance := range min(number-c.highestNumber, replayWindowSize) {
			c.isNumberReceived[(number-distance)%replayWindowSize] = false
		}
		c.highestNumber = number
	}
	c.isNumberReceived[number%replayWindowSize] = true
	return plaintext, isNewest
}
