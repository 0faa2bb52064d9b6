package credentials

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"github.com/segrelay/segrelay/internal/atomicfile"
)

const (
	certificateBlockType = "CERTIFICATE"
	privateKeyBlockType  = "EC PRIVATE KEY"
	sessionKeyBlockType  = "SEGRELAY SESSION KEY"
	sessionKeySize       = 32
)

// keyFile is the content of a bundle or of the authority file, each list in file order.
type keyFile struct {
	certificates []*x509.Certificate
	privateKeys  []*ecdsa.PrivateKey
	sessionKeys  [][]byte
}

func readKeyFile(path string) (*keyFile, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file := &keyFile{}
	for block, rest := pem.Decode(bytes.TrimPrefix(content, []byte("\ufeff"))); block != nil; block, rest = pem.Decode(rest) {
		if err := file.addBlock(block); err != nil {
			return nil, fmt.Errorf("%s: PEM block %q: %w", path, block.Type, err)
		}
	}
	return file, nil
}

func (f *keyFile) addBlock(block *pem.Block) error {
	switch block.Type {
	case certificateBlockType:
		certificate, err := x509.ParseCertificate(block.Bytes)
		f.certificates = append(f.certificates, certificate)
		return err
	case privateKeyBlockType:
		key, err := x509.ParseECPrivateKey(block.Bytes)
		f.privateKeys = append(f.privateKeys, key)
		return err
	case sessionKeyBlockType:
		if len(block.Bytes) != sessionKeySize {
			return fmt.Errorf("expected %d bytes, got %d", sessionKeySize, len(block.Bytes))
		}
		f.sessionKeys = append(f.sessionKeys, block.Bytes)
		return nil
	}
	return fmt.Errorf("expected %s, %s or %s", certificateBlockType, privateKeyBlockType, sessionKeyBlockType)
}

// write replaces path atomically with a file that only its owner can read. The private keys
// come last, so a truncated copy fails to load instead of lacking an authority or a session key.
func (f *keyFile) write(path string) error {
	var content []byte
	appendBlock := func(blockType string, data []byte) {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data})...)
	}
	for _, certificate := range f.certificates {
		appendBlock(certificateBlockType, certificate.Raw)
	}
	for _, key := range f.sessionKeys {
		appendBlock(sessionKeyBlockType, key)
	}
	for _, key := range f.privateKeys {
		data, err := x509.MarshalECPrivateKey(key)
		if err != nil {
			return fmt.Errorf("encode private key for %s: %w", path, err)
		}
		appendBlock(privateKeyBlockType, data)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return atomicfile.WriteFile(path, content, 0o600)
}
