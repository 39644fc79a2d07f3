package client_test

import (
	"crypto"
	"crypto/ed25519"
	"io"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// slowSigner stands for an agent whose user approves each signature after the default timeout.
type slowSigner struct{ key *protocol.PrivateKey }

func (s slowSigner) Public() crypto.PublicKey {
	public := s.key.Public()
	return ed25519.PublicKey(public[:])
}

func (s slowSigner) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	time.Sleep(client.DefaultTimeout + time.Second)
	signature := s.key.Sign(message)
	return signature[:], nil
}

func TestLongTimeInTheSignerEndsNoCall(t *testing.T) {
	testutil.RequireLongTests(t)
	f := newFixture(t)
	c := f.newClient(client.Options{SigningKey: must(protocol.NewKeyFromSigner(slowSigner{protocoltest.NewKey("alice")}))})
	expectError(t, getError(c.Delete(t.Context(), "alice/key")), nil)
}
