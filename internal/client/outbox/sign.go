package outbox

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

// decision is what the first waiting task of a key needs next.
type decision int

const (
	decisionWait decision = iota
	decisionRead
	decisionSign
	decisionConflict
)

// decideFirstWaiting never signs a version that is more than one above the key's own or
// its last pending write's, because a server could keep such a write and apply it later.
func (o *Outbox) decideFirstWaiting(queue *keyQueue, call *Call, now time.Duration) decision {
	last := queue.getLastPending()
	// An earlier call may need a new version after a conflict, and must not overtake this one then.
	if len(queue.waiting) == 0 || queue.waiting[0].call != call || (last != nil && last.task != nil) {
		return decisionWait
	}
	_, isRegistered := o.findRegistration(queue.key, now)
	switch first := queue.waiting[0]; {
	case !isRegistered, !queue.isVersionRecent:
		return decisionRead
	case !first.IsConditional, first.ExpectedVersion == queue.getBaseVersion():
		return decisionSign
	case !first.hasRead:
		return decisionRead
	case last != nil && first.ExpectedVersion >= queue.version && first.ExpectedVersion < last.Write.Version:
		return decisionWait // The condition holds only if a pending write does not apply.
	}
	return decisionConflict
}

func (o *Outbox) isOwner() bool { return o.config.SigningKey.Public() == o.config.Log.Owner }

// findRegistration returns the registration version with which the signing key writes key.
func (o *Outbox) findRegistration(key string, now time.Duration) (version uint64, found bool) {
	if o.isOwner() {
		return 0, true
	}
	registrationKey, _ := protocol.GetRegistrationKey(key)
	return o.registrations.find(registrationKey, now)
}

// signWaiting signs or fails the first waiting task of queue, if it is of call and needs nothing else.
func (o *Outbox) signWaiting(queue *keyQueue, call *Call, now time.Duration) {
	switch o.decideFirstWaiting(queue, call, now) {
	case decisionConflict:
		first := queue.waiting[0]
		o.failWaiting(first, fmt.Errorf("%w: key %q has version %d; expected %d", clienterror.ErrConflict, first.Key, queue.version, first.ExpectedVersion))
	case decisionSign:
		if err := o.signFirstWaiting(queue, now); err != nil {
			o.failWaiting(queue.waiting[0], err)
		}
	default:
		return
	}
	o.recordChanges(queue)
}

func (o *Outbox) signFirstWaiting(queue *keyQueue, now time.Duration) error {
	first := queue.waiting[0]
	if first.write == nil {
		if err := o.createWrite(first); err != nil {
			return err
		}
	}
	signed := first.write
	signed.KnownVersion, signed.isRetrying = queue.version, false
	signed.Write.Binding = o.config.Log.GetBinding()
	signed.Write.RegistrationVersion, _ = o.findRegistration(first.Key, now)
	o.assignVersion(signed, queue.getBaseVersion()+1)
	queue.waiting[0] = nil
	queue.pending, queue.waiting = append(queue.pending, signed), queue.waiting[1:]
	return nil
}

// createWrite gives waiter a write without a version.
func (o *Outbox) createWrite(waiter *task) error {
	created := &write{value: waiter.Value, task: waiter}
	created.Record = Record{
		Sequence: o.nextSequence, ValueBytes: uint64(len(waiter.Value)), IsUnconditional: !waiter.IsConditional, IsReplacement: waiter.IsReplacement,
		Write: protocol.Write{Key: waiter.Key, Tombstone: waiter.ValueHash == protocol.Hash{}, ValueHash: waiter.ValueHash, Signer: o.config.SigningKey.Public()},
	}
	if err := o.reserveBytes(created.getCost()); err != nil {
		return err
	}
	o.operationIDCount++
	digest := protocol.HashBytes(protocol.Statement("operation id", &o.config.Seed, protocol.Uint(o.operationIDCount)))
	copy(created.Write.OperationID[:], digest[:])

	o.nextSequence++
	waiter.write, o.writes = created, append(o.writes, created)
	if o.config.HasStore && created.ValueBytes > 0 {
		o.effects.Values = append(o.effects.Values, Value{Sequence: created.Sequence, Bytes: waiter.Value})
	}
	return nil
}

// HasCapacity reports whether the writes of mutations fit without an eviction.
func (o *Outbox) HasCapacity(mutations []Mutation) bool {
	byteCount := o.byteCount
	for index := range mutations {
		record := Record{Write: protocol.Write{Key: mutations[index].Key}, ValueBytes: uint64(len(mutations[index].Value))}
		byteCount += record.getCost()
	}
	return byteCount <= o.config.MaxBytes
}

// reserveBytes evicts finished writes if cost does not fit otherwise.
func (o *Outbox) reserveBytes(cost int64) error {
	if o.byteCount+cost > o.config.MaxBytes {
		unfinishedBytes := o.byteCount
		for _, finished := range o.finished {
			unfinishedBytes -= finished.getCost()
		}
		if unfinishedBytes+cost > o.config.MaxBytes {
			return fmt.Errorf("%w: it holds %d bytes that no consistent epoch covers; %d more would exceed the limit of %d",
				clienterror.ErrOutboxFull, unfinishedBytes, cost, o.config.MaxBytes)
		}
	}
	for o.byteCount += cost; o.byteCount > o.config.MaxBytes; {
		o.evictOldestFinished()
	}
	return nil
}

// canSign reports whether the outbox has the signing key of pending. Several signing keys may share one store.
func (o *Outbox) canSign(pending *write) bool {
	return o.config.SigningKey != nil && o.config.SigningKey.Public() == pending.Write.Signer
}

func (o *Outbox) signIfPossible(pending *write) {
	if o.canSign(pending) {
		o.config.Log.SignBoundWrite(&pending.Write, o.config.SigningKey)
	}
}

// blocksOtherSigner reports whether the first pending write needs a signature that this outbox cannot make, while an unconditional write of its own signer follows.
func (o *Outbox) blocksOtherSigner(queue *keyQueue) bool {
	return !queue.pending[0].isSigned() && !o.canSign(queue.pending[0]) &&
		slices.ContainsFunc(queue.pending, func(later *write) bool { return later.IsUnconditional && o.canSign(later) })
}

// blocksDeletion reports whether the first pending write is a put above keyVersion that was refused
// with CodeNoSpace, and an unconditional deletion that this outbox can sign follows it.
func (o *Outbox) blocksDeletion(queue *keyQueue, keyVersion uint64) bool {
	first := queue.pending[0]
	return !first.Write.Tombstone && keyVersion < first.Write.Version && protocol.HasCode(first.Problem, protocol.CodeNoSpace) &&
		slices.ContainsFunc(queue.pending, func(later *write) bool { return later.Write.Tombstone && later.IsUnconditional && o.canSign(later) })
}

// assignVersion replaces the signature of pending, which must be unsent or proven never to apply.
func (o *Outbox) assignVersion(pending *write, version uint64) {
	pending.Write.Version, pending.Write.Signature, pending.IsQueued, pending.IsConfirmed = version, protocol.Signature{}, true, false
	pending.PreviousReceipt = Receipt{}
	o.signIfPossible(pending)
	o.setState(pending, Pending, nil)
}

// renumberQueued gives the queued writes from firstIndex on the lowest possible versions from nextVersion.
// A conditional one whose version would change fails instead.
func (o *Outbox) renumberQueued(queue *keyQueue, firstIndex int, nextVersion uint64) {
	for _, pending := range slices.Clone(queue.pending[firstIndex:]) {
		switch version := max(nextVersion, pending.KnownVersion+1); {
		case !pending.IsQueued || version == pending.Write.Version:
		case pending.IsUnconditional:
			o.assignVersion(pending, version)
		default:
			o.failWrite(queue, pending, fmt.Errorf("%w: key %q will have version %d; expected %d", clienterror.ErrConflict, queue.key, version-1, pending.Write.Version-1))
			continue
		}
		nextVersion = max(nextVersion, pending.Write.Version+1)
	}
}

// renumberUnsent moves the result of findUnsent above the key's known version, which has overtaken it.
func (o *Outbox) renumberUnsent(queue *keyQueue, unsent *write) {
	unsent.KnownVersion, unsent.Write.Binding = queue.version, o.config.Log.GetBinding()
	o.renumberQueued(queue, 0, queue.version+1)
	o.recordChanges(queue)
}
