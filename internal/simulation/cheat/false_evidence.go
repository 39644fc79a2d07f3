package cheat

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// prepareFalseEvidence submits every kind of evidence, built from the honest
// server's own receipts, and attests a view that the server never signed. Each must be refused.
func prepareFalseEvidence(ctx context.Context, t *trial) (action, error) {
	t.isExposing = nil
	falseEvidence, forgedView, err := t.buildFalseEvidence(ctx)
	if err != nil {
		return nil, err
	}
	submitterKey := protocol.GenerateKey()
	attestation := t.signAttestation(submitterKey, forgedView)
	transactions := map[string]protocol.Transaction{"a direct attestation of a forged view": {DirectAttestation: attestation}}
	for name, evidence := range falseEvidence {
		transactions[name] = protocol.Transaction{Evidence: &evidence}
	}
	return func(ctx context.Context) error {
		t.cheatTime = time.Now()
		for name, transaction := range transactions {
			if err := requireRefusal(ctx, name, func() error { return t.submitTransaction(ctx, submitterKey, transaction) }); err != nil {
				return err
			}
		}
		// An aggregator may refuse the attestation or ignore its view; the verdict shows whether it did.
		t.sendToAggregators(ctx, attestation)
		return t.readAndAttest(ctx)
	}, nil
}

// requireRefusal repeats submit until a validator has judged the transaction, and requires that it was refused.
func requireRefusal(ctx context.Context, name string, submit func() error) error {
	isAccepted := false
	err := retry(ctx, func(int) error {
		err := submit()
		if isAccepted = err == nil; protocol.HasCode(err, protocol.CodeInvalid) {
			return nil
		}
		return err
	})
	if err != nil || isAccepted {
		return wrapCause(fmt.Sprintf("no validator refused %s", name), err)
	}
	return nil
}

// buildFalseEvidence returns named pieces of false evidence, and a checkpoint with a genuine signature on another root.
func (t *trial) buildFalseEvidence(ctx context.Context) (map[string]protocol.Evidence, protocol.Checkpoint, error) {
	var forgedView protocol.Checkpoint
	session, err := t.newTargetedSession(ctx, true)
	if err != nil {
		return nil, forgedView, err
	}
	before, err := t.provider.fetchReceipt(ctx, protocol.GenerateHash(), session.key)
	if err != nil {
		return nil, forgedView, err
	}
	if _, err := session.updateKey(ctx, session.honest); err != nil {
		return nil, forgedView, err
	}
	earlier, salt := before.response.Observe(&before.request, 0), protocol.GenerateHash()
	after, err := t.provider.fetchReceipt(ctx, protocol.DeriveNonce(salt, earlier.Checkpoint), session.key)
	if err != nil {
		return nil, forgedView, err
	}
	later := after.response.Observe(&after.request, 0)
	proof, err := t.provider.fetchProof(ctx, later.Checkpoint.Size, earlier.Checkpoint.Size, later.Index-1, later.Index)
	if err != nil {
		return nil, forgedView, err
	}
	var page protocol.EntriesResponse
	if err := t.provider.callServers(ctx, protocol.RouteEntries, &protocol.EntriesRequest{Start: later.Index - 1}, &page); err != nil || len(page.Entries) == 0 {
		return nil, forgedView, wrapCause(fmt.Sprintf("the servers gave no entry at index %d", later.Index-1), err)
	}
	forgedView = earlier.Checkpoint
	forgedView.Root = protocol.GenerateHash()
	misplaced := later
	misplaced.State = earlier.State
	_, err = t.attestUntilCovered(ctx, session.honest)
	return map[string]protocol.Evidence{
		"an equivocation between two checkpoints of one log": {Equivocation: &protocol.Equivocation{Smaller: earlier.Checkpoint, Larger: later.Checkpoint, Proof: proof}},
		"an equivocation with a forged checkpoint":           {Equivocation: &protocol.Equivocation{Smaller: forgedView, Larger: earlier.Checkpoint}},
		"a stale read that preceded the update":              {StaleRead: &protocol.StaleRead{Served: earlier, Current: later}},
		"a stale read with an earlier state proof":           {StaleRead: &protocol.StaleRead{Served: misplaced, Current: later}},
		"a rollback whose read preceded the view":            {Rollback: &protocol.Rollback{View: later.Checkpoint, Salt: salt, Answer: earlier}},
		"a rollback whose answer extends the view":           {Rollback: &protocol.Rollback{View: earlier.Checkpoint, Salt: salt, Answer: later}},
		"an invalid entry that is valid": {InvalidEntry: &protocol.InvalidEntry{
			Checkpoint: later.Checkpoint, Index: later.Index, Previous: page.Entries[0], Entry: wire.Encode(&later.Entry), Proof: proof,
		}},
	}, forgedView, err
}

func (t *trial) signAttestation(clientKey *protocol.PrivateKey, view protocol.Checkpoint) *protocol.Attestation {
	attestation := &protocol.Attestation{Log: t.provider.log.ID, Operations: protocol.TreeHead{Size: 1, Root: protocol.GenerateHash()}, Views: []protocol.Checkpoint{view}}
	attestation.Sign(clientKey)
	return attestation
}

// sendToAggregators returns how many of the client's aggregators acknowledged attestation.
func (t *trial) sendToAggregators(ctx context.Context, attestation *protocol.Attestation) (acknowledgmentCount int) {
	for _, aggregator := range t.aggregators[t.genesis.Log.SelectGroup(attestation.Client)] {
		if callWire(ctx, aggregator, protocol.RouteAttest, attestation, new(protocol.Acknowledgment)) == nil {
			acknowledgmentCount++
		}
	}
	return acknowledgmentCount
}
