package keyfile

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"github.com/tallyrod/tallyrod/protocol"
)

// agentTimeout bounds one request to ssh-agent, which may ask its user for confirmation.
const agentTimeout = time.Minute

// LoadSigner is Load, but also takes an OpenSSH public key file, whose private key is in the ssh-agent at SSH_AUTH_SOCK.
func LoadSigner(path string) (*protocol.PrivateKey, error) {
	file, err := os.Open(path)
	if err != nil {
		return Load(path)
	}
	defer func() { _ = file.Close() }()
	content, _ := io.ReadAll(io.LimitReader(file, maxFileBytes)) // Load reports a failure.
	public, _, _, _, err := ssh.ParseAuthorizedKey(bytes.TrimPrefix(content, []byte("\uFEFF")))
	if err != nil {
		return Load(path)
	}
	signer := agentSigner{public, os.Getenv("SSH_AUTH_SOCK")}
	if err := signer.checkKey(); err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	return protocol.NewKeyFromSigner(signer)
}

// agentSigner connects for each signature, so it outlasts a restart of the agent.
type agentSigner struct {
	key        ssh.PublicKey
	socketPath string
}

func (s agentSigner) checkKey() error {
	if s.key.Type() != ssh.KeyAlgoED25519 {
		return fmt.Errorf("key has type %s; expected %s", s.key.Type(), ssh.KeyAlgoED25519)
	} else if s.socketPath == "" {
		return errors.New("it has only a public key, and SSH_AUTH_SOCK names no ssh-agent")
	}
	return s.callAgent(func(connected agent.Agent) error {
		keys, err := connected.List()
		if err == nil && !slices.ContainsFunc(keys, func(key *agent.Key) bool { return bytes.Equal(key.Blob, s.key.Marshal()) }) {
			return errors.New("it does not have this key; add it with ssh-add")
		}
		return err
	})
}

func (s agentSigner) callAgent(call func(agent.Agent) error) error {
	conn, err := net.DialTimeout("unix", s.socketPath, agentTimeout)
	if err == nil {
		defer func() { _ = conn.Close() }()
		err = conn.SetDeadline(time.Now().Add(agentTimeout))
	}
	if err == nil {
		err = call(agent.NewClient(conn))
	}
	if err != nil {
		return fmt.Errorf("ssh-agent: %w", err)
	}
	return nil
}

// Public implements crypto.Signer. The encoding of an Ed25519 key ends with its bytes.
func (s agentSigner) Public() crypto.PublicKey {
	encoded := s.key.Marshal()
	return ed25519.PublicKey(encoded[len(encoded)-ed25519.PublicKeySize:])
}

// Sign implements crypto.Signer.
func (s agentSigner) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) (signature []byte, err error) {
	err = s.callAgent(func(connected agent.Agent) error {
		signed, err := connected.Sign(s.key, message)
		if err == nil {
			signature = signed.Blob
		}
		return err
	})
	return signature, err
}
