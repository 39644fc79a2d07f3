package mobile

import (
	"fmt"

	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/protocol"
)

// GenerateSigningKey returns a new secret for Config.SigningKey.
func GenerateSigningKey() (string, error) {
	content, err := keyfile.Encode(protocol.GenerateKey())
	return string(content), err
}

// GetPublicKey returns the hexadecimal key with which the directory owner registers the holder of signingKey.
func GetPublicKey(signingKey string) (string, error) {
	key, err := parseSigningKey(signingKey)
	if err != nil {
		return "", err
	}
	return key.Public().String(), nil
}

func parseSigningKey(content string) (*protocol.PrivateKey, error) {
	key, err := keyfile.Parse([]byte(content))
	if err != nil {
		return nil, newInvalidError(fmt.Errorf("SigningKey: %w", err))
	}
	return key, nil
}
