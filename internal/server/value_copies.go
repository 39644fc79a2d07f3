package server

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/valueref"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A value in a batch delays every request behind it. So the replicas store a large value first, and the batch
// has only a reference (journal/large-values.md).
const (
	// If a replica fails to store a value of up to maxRaftValueBytes, that goes through Raft, which saves the replica
	// a round trip for each value when it catches up. A larger one needs only a majority of the voters.
	maxRaftValueBytes = 512 << 10
	// pinSuspension follows a replica's failure, so that an unresponsive one does not delay every large write.
	pinSuspension = 10 * time.Second
	// maxConcurrentPinBytes of one value are in transfer at a time, or its copies for a third of the replicas.
	maxConcurrentPinBytes = 1 << 20
	// Before a transfer, each replica must answer a probe within probeTimeout, which is far below a transfer's timeout.
	probeTimeout       = 500 * time.Millisecond
	pinRenewalInterval = time.Second
)

var errTooFewCopies = protocol.Errorf(protocol.CodeUnavailable, "no majority of the voters has stored a large value of the request; retry later")

// pinFailure is the latest failure of a replica to store a value.
type pinFailure struct {
	time time.Time
	err  error
}

// valueCopy is the state of one value on the replica with key.
type valueCopy struct {
	key protocol.PublicKey
	// pin is zero until the replica has the value.
	pin directory.Pin
	// err excludes the replica from the further steps.
	err error
}

// replaceLargeValues replaces each large value of content that enough replicas have stored with a reference. After an error, content must not be submitted.
func (r *replica) replaceLargeValues(content *sequencing.Submission) error {
	for index := range content.Writes {
		write := &content.Writes[index]
		if !isLargeValue(*write) {
			continue
		}
		if expirySize, err := r.pinValue(write); err == nil {
			content.References = append(content.References, valueref.Reference{WriteIndex: uint64(index), ValueBytes: uint64(len(write.Value)), ExpirySize: expirySize})
			write.Value = nil
		} else if errors.Is(err, errTooFewCopies) {
			return err
		}
	}
	return nil
}

// pinValue copies the value of write to every replica that takes it. After any error but errTooFewCopies, the value goes through Raft.
func (r *replica) pinValue(write *protocol.WriteWithValue) (expirySize uint64, err error) {
	if err := r.pinBytes.Acquire(r.ctx, int64(len(write.Value))); err != nil {
		return 0, err
	}
	defer r.pinBytes.Release(int64(len(write.Value)))
	copies, needsAllCopies := r.listValueCopies(), len(write.Value) <= maxRaftValueBytes || r.mayHaveFirstReleasePeer()
	probeReplicas := func(timeout time.Duration) {
		r.renewPins(copies, &write.Write, timeout, func(*valueCopy) bool { return true })
	}
	successTime := r.pinSuccessTime.Load()
	if r.checkCopies(copies, needsAllCopies) == nil && (!needsAllCopies || successTime == nil || time.Since(*successTime) > probeTimeout) {
		probeReplicas(probeTimeout)
	}
	if errors.Is(r.checkCopies(copies, needsAllCopies), errTooFewCopies) { // The write needs a suspended or distant replica.
		for _, next := range copies {
			next.err = nil
		}
		probeReplicas(sequencing.RequestTimeout)
	}
	if err := r.checkCopies(copies, needsAllCopies); err != nil {
		return 0, err
	}
	r.transferValue(copies, write)
	logSize := r.store.Size()
	r.renewPins(copies, &write.Write, sequencing.RequestTimeout, func(next *valueCopy) bool { return !next.pin.IsUsableAt(logSize) })
	expirySize = math.MaxUint64
	for _, next := range copies {
		if next.err == nil && next.pin.IsUsableAt(logSize) {
			expirySize = min(expirySize, next.pin.ExpirySize)
		} else if next.err == nil {
			r.recordCopyResult(next, fmt.Errorf("its copy expires at log size %d; the log has size %d", next.pin.ExpirySize, logSize))
		}
	}
	if r.checkCopies(copies, true) == nil {
		r.pinSuccessTime.Store(new(time.Now()))
	}
	return expirySize, r.checkCopies(copies, needsAllCopies)
}

// listValueCopies returns an element for each replica. That of a suspended replica has an error.
// This replica is the first, so that a client's retry on another one finds its pin.
func (r *replica) listValueCopies() (copies []*valueCopy) {
	for _, key := range slices.Insert(r.listPeers(), 0, r.key) {
		next := &valueCopy{key: key}
		if failure, exists := r.pinFailures.Load(key); exists && time.Since(failure.(pinFailure).time) < pinSuspension {
			next.err = failure.(pinFailure).err
		}
		copies = append(copies, next)
	}
	return copies
}

// recordCopyResult suspends the replica of target unless err is nil.
func (r *replica) recordCopyResult(target *valueCopy, err error) {
	if target.err = err; err != nil {
		r.pinFailures.Store(target.key, pinFailure{time.Now(), err})
		r.node.Logger.Warn("a replica did not store a large value; it gets such values with or after their batch", "replica", target.key, "duration", pinSuspension, "error", err)
	}
}

// checkCopies returns nil if the copies without an error suffice for a reference.
func (r *replica) checkCopies(copies []*valueCopy, needsAllCopies bool) error {
	var errs []error
	voters, voterCount, isPinLimitReached := r.cluster.GetStatus().Membership.Voters, 0, false
	for _, next := range copies {
		if errs = append(errs, next.err); next.err == nil && slices.Contains(voters, next.key) {
			voterCount++
		}
		needsAllCopies = needsAllCopies || protocol.HasCode(next.err, protocol.CodeNotFound) // An earlier release lacks the routes.
		isPinLimitReached = isPinLimitReached || protocol.HasCode(next.err, protocol.CodeOverloaded)
	}
	switch hasMajority := voterCount > len(voters)/2; {
	case needsAllCopies, isPinLimitReached && !hasMajority:
		return errors.Join(errs...)
	case !hasMajority:
		return errTooFewCopies
	}
	return nil
}

// transferValue stores the value of write where copies have no pin, and renews the others' pins until that has ended.
func (r *replica) transferValue(copies []*valueCopy, write *protocol.WriteWithValue) {
	var transfers errgroup.Group
	var renewals sync.WaitGroup
	defer renewals.Wait()
	ctx, stopRenewals := context.WithCancel(r.ctx)
	defer stopRenewals()
	startRenewals := func(target *valueCopy) {
		renewals.Go(func() {
			for target.err == nil && wait.Sleep(ctx, pinRenewalInterval) == nil {
				_ = r.renewPin(target, &write.Write, sequencing.RequestTimeout) // After an error, the previous pin still holds.
			}
		})
	}
	var missing []*valueCopy
	for _, next := range copies {
		if next.pin != (directory.Pin{}) {
			startRenewals(next)
		} else if next.err == nil {
			missing = append(missing, next)
		}
	}
	request := wire.Encode(write)
	transfers.SetLimit(max(1, maxConcurrentPinBytes/len(write.Value), len(copies)/3))
	for _, next := range missing {
		transfers.Go(func() (err error) {
			next.pin, err = r.pinOnReplica(next.key, write, request)
			r.recordCopyResult(next, err)
			startRenewals(next)
			return nil
		})
	}
	_ = transfers.Wait()
}

func (r *replica) pinOnReplica(key protocol.PublicKey, write *protocol.WriteWithValue, request []byte) (pin directory.Pin, err error) {
	if key == r.key {
		pin, err = r.store.PinValue(write)
	} else {
		pin, err = r.requestPin(key, routePinValue, request, sequencing.GetRequestTimeout(len(write.Value)))
	}
	if err == nil && pin.ValueHash != write.Write.ValueHash {
		err = fmt.Errorf("replica %s stored a value with hash %s; expected %s", key, pin.ValueHash, write.Write.ValueHash)
	}
	return pin, err
}

// renewPins concurrently renews the pins of the selected copies. That also finds the pins of an earlier attempt of write.
func (r *replica) renewPins(copies []*valueCopy, write *protocol.Write, timeout time.Duration, isSelected func(*valueCopy) bool) {
	var renewals sync.WaitGroup
	for _, next := range copies {
		if next.err == nil && isSelected(next) {
			renewals.Go(func() { r.recordCopyResult(next, r.renewPin(next, write, timeout)) })
		}
	}
	renewals.Wait()
}

// renewPin leaves target.pin unchanged if that has ended. It has then expired, or the version of write is taken and every replica refuses the reference.
func (r *replica) renewPin(target *valueCopy, write *protocol.Write, timeout time.Duration) (err error) {
	var pin directory.Pin
	if renewal := (&directory.PinRenewal{Write: *write, ExpirySize: r.store.GetPinExpirySize()}); target.key == r.key {
		pin, err = r.store.RenewPin(renewal)
	} else {
		pin, err = r.requestPin(target.key, routeRenewPin, wire.Encode(renewal), timeout)
	}
	if err == nil && pin != (directory.Pin{}) {
		target.pin = pin
	}
	return err
}

func (r *replica) requestPin(key protocol.PublicKey, route string, request []byte, timeout time.Duration) (pin directory.Pin, err error) {
	response, err := r.callPeer(key, route, request, timeout)
	if err == nil {
		err = wire.Decode(response, &pin)
	}
	return pin, err
}
