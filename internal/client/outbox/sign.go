package outbox

import (
	"fmt"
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
func (o *Outbox) decideFirstWaiting(queue *keyQueue, now time.Duration) decision {
	last := queue.getLastPending()
	// Mutations that arrive during another call's request go together in the next one.
	if len(queue.waiting) == 0 || (last != nil && last.task != nil && (last.wasSent || len(queue.pending) >= o.config.MaxRequestWrites)) {
		return decisionWait
	}
	_, isRegistered := o.findRegistration(queue.key, now)
	switch first := queue.waiting[0]; {
	case !isRegistered, !first.IsConditional && !queue.isVersionRecent:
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

// signWaiting signs or fails the leading waiting tasks of queue, up to the one with lastNumber.
func (o *Outbox) signWaiting(queue *keyQueue, lastNumber uint64, now time.Duration) {
	waitingCount := len(queue.waiting)
	for len(queue.waiting) > 0 && queue.waiting[0].number <= lastNumber {
		first, next := queue.waiting[0], o.decideFirstWaiting(queue, now)
		if next == decisionConflict {
			o.failWaiting(first, fmt.Errorf("%w: key %q has version %d; expected %d", clienterror.ErrConflict, first.Key, queue.version, first.ExpectedVersion))
		} else if next != decisionSign {
			break
		} else if err := o.signFirstWaiting(queue, now); err != nil {
			o.failWaiting(first, err)
		}
	}
	if len(queue.waiting) < waitingCount {
		o.recordChanges(queue)
	}
}

func (o *Outbox) signFirstWaiting(queue *keyQueue, now time.Duration) error {
	first, baseVersion := queue.waiting[0], queue.getBaseVersion()
	signed := &write{value: first.Value, task: first}
	signed.Record = Record{
		Sequence: o.nextSequence, ValueBytes: uint64(len(first.Value)), IsQueued: baseVersion > queue.version, IsUnconditional: !first.IsConditional,
		Write: protocol.Write{Key: first.Key, Version: baseVersion + 1, Tombstone: first.ValueHash == protocol.Hash{}, ValueHash: first.ValueHash},
	}
	if err := o.reserveBytes(signed.getCost()); err != nil {
		return err
	}
	signed.Write.RegistrationVersion, _ = o.findRegistration(first.Key, now)
	o.operationIDCount++
	digest := protocol.HashBytes(protocol.Statement("operation id", &o.config.Seed, protocol.Uint(o.operationIDCount)))
	copy(signed.Write.OperationID[:], digest[:])
	o.config.Log.SignWrite(&signed.Write, o.config.SigningKey)

	o.nextSequence++
	first.write, queue.waiting[0] = signed, nil
	o.writes, queue.pending, queue.waiting = append(o.writes, signed), append(queue.pending, signed), queue.waiting[1:]
	if o.config.HasStore && signed.ValueBytes > 0 {
		o.effects.Values = append(o.effects.Values, Value{Sequence: signed.Sequence, Bytes: first.Value})
	}
	o.setState(signed, Pending, nil)
	return nil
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

// canRenumber reports whether pending may get another version. Several signing keys may share one store.
func (o *Outbox) canRenumber(pending *write) bool {
	return pending.IsUnconditional && o.config.SigningKey != nil && o.config.SigningKey.Public() == pending.Write.Signer
}

// renumberWrites signs writes again with consecutive versions from firstVersion. Their present
// signatures must be unsent or proven never to apply. One that cannot be renumbered fails with problem.
func (o *Outbox) renumberWrites(queue *keyQueue, writes []*write, firstVersion uint64, problem error) {
	for _, pending := range writes {
		if !o.canRenumber(pending) {
			o.failWrite(queue, pending, problem, true)
			continue
		}
		pending.Write.Version, pending.IsQueued, pending.wasSent = firstVersion, true, false
		o.config.Log.SignWrite(&pending.Write, o.config.SigningKey)
		o.setState(pending, Pending, nil)
		firstVersion++
	}
}
