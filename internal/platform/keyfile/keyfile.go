// Package keyfile stores an Ed25519 private key as a PKCS #8 PEM file, the
// format of "openssl genpkey -algorithm ed25519".
package keyfile

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	pemType      = "PRIVATE KEY"
	maxFileBytes = 16 << 10
	// secretVolumeMode is that of a Kubernetes Secret, which root owns and a process reads through its group.
	secretVolumeMode = 0o440
)

// Create durably writes key to path with mode 0600, creating parent
// directories with mode 0700. It never overwrites: if path exists, the error
// matches fs.ErrExist. The file appears complete or not at all.
func Create(path string, key *protocol.PrivateKey) error {
	content, err := Encode(key)
	if err == nil {
		err = durable.CreateFile(path, content, 0o600)
	}
	if err != nil {
		return fmt.Errorf("create key file %s: %w", path, err)
	}
	return nil
}

// Load reads the key at path. It refuses a file that the group or others can
// access, except with mode 0440. If path does not exist, the error matches fs.ErrNotExist.
func Load(path string) (*protocol.PrivateKey, error) {
	content, err := readPrivateFile(path)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	key, err := Parse(content)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	return key, nil
}

func readPrivateFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 && mode != secretVolumeMode && runtime.GOOS != "windows" {
		return nil, fmt.Errorf("mode %04o grants access to the group or others; run chmod 600 on it", mode)
	}
	return io.ReadAll(io.LimitReader(file, maxFileBytes))
}

// Encode returns the content of key's file.
func Encode(key *protocol.PrivateKey) ([]byte, error) {
	seed := key.Seed()
	encoded, err := x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(seed[:]))
	return pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: encoded}), err
}

// Parse returns the key in the content of a key file.
func Parse(content []byte) (*protocol.PrivateKey, error) {
	block, _ := pem.Decode(bytes.TrimPrefix(content, []byte("\uFEFF")))
	if block == nil || block.Type != pemType {
		return nil, fmt.Errorf("no PEM block of type %q", pemType)
	}
	// x509 ignores the version field, in which 0 denotes version 1.
	var header struct{ Version int }
	if _, err := asn1.Unmarshal(block.Bytes, &header); err == nil && header.Version != 0 {
		return nil, fmt.Errorf("unsupported PKCS #8 version %d, expected 1", header.Version+1)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, err
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("key has type %T, expected Ed25519", parsed)
	}
	return protocol.NewKeyFromSeed([ed25519.SeedSize]byte(key.Seed())), nil
}
