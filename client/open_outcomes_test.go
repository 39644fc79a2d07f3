package client_test

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// The successor starts with a later version of the key, and has no entry that shows who held the write's version.
func TestPendingWriteGetsADefiniteOutcomeAfterAMigration(t *testing.T) {
	f := newFixture(t)
	options := client.Options{Store: client.NewMemoryStore(), ManualResend: true}
	c := f.newClient(options)
	write := f.createPendingWrites(c, "alice/key", "pending")[0]
	f.appendWrite("alice", "alice/key", "first")
	f.appendWrite("alice", "alice/key", "second")
	c = f.migrate(c, options, func(*protocoltest.Log) {})
	c.ResendWritesAndWait(f.ctx, client.DefaultTimeout)
	status, err := c.WaitForWrite(f.withTimeout(), write, client.WriteReceipted)
	if status.State == client.WriteFailed {
		err = nil
	} else if err != nil {
		expectEqual(t, "state", status.State, client.WriteSuperseded)
	}
	testutil.ExpectFailure(t, err)
}

// blockingSigner closes started at its first signature, and signs once released is closed.
type blockingSigner struct {
	key               *protocol.PrivateKey
	started, released chan struct{}
	startOnce         sync.Once
}

func (s *blockingSigner) Public() crypto.PublicKey {
	public := s.key.Public()
	return ed25519.PublicKey(public[:])
}

func (s *blockingSigner) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	s.startOnce.Do(func() { close(s.started) })
	<-s.released
	signature := s.key.Sign(message)
	return signature[:], nil
}

func TestReadDoesNotWaitForAnExternalSigner(t *testing.T) {
	f := newFixture(t)
	signer := &blockingSigner{key: protocoltest.NewKey("alice"), started: make(chan struct{}), released: make(chan struct{})}
	c := f.newClient(client.Options{SigningKey: must(protocol.NewKeyFromSigner(signer))})
	var calls sync.WaitGroup
	defer calls.Wait()
	defer close(signer.released)
	calls.Go(func() { _, _ = c.Put(f.ctx, "alice/key", nil) })
	<-signer.started
	readErrors := make(chan error, 1)
	calls.Go(func() { readErrors <- getError(c.Get(f.ctx, "alice/other")) })
	select {
	case err := <-readErrors:
		testutil.ExpectFailure(t, err)
	case <-time.After(time.Second):
		testutil.ExpectFailure(t, errors.New("the read has not returned after 1 s"))
	}
}

// The ledger has replaced every aggregator, and the provider has their keys.
func TestClientWithoutValidatorsTakesNoConfirmationOfReplacedAggregators(t *testing.T) {
	f := newFixture(t)
	f.replaceAggregators()
	f.intercept(failWith(protocol.CodeForbidden), f.validators...) // The client would repeat CodeUnavailable until its timeout.
	ctx, cancel := context.WithTimeout(f.ctx, 2*client.DefaultTimeout)
	defer cancel()
	var err error
	if item, readErr := f.newClient(client.Options{Confirmation: client.ConfirmationRequire}).Get(ctx, "key"); readErr == nil && item.Confirmed {
		err = fmt.Errorf("the replaced aggregators have confirmed a read at log size %d", item.Head.Size)
	}
	testutil.ExpectFailure(t, err)
}
