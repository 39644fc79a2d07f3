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

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/valueref"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A value in a batch delays every request behind it. So every replica stores a large value first, and the batch
// has only a reference. If any replica fails to, the value goes through Raft instead (journal/large-values.md).
const (
	// pinSuspension follows a replica's failure, so that an unresponsive one does not delay every large write.
	pinSuspension = 10 * time.Second
	// maxConcurrentPinBytes of one value are in transfer at a time, or its copies for a third of the replicas.
	maxConcurrentPinBytes = 1 << 20
	// Before a transfer, each replica must answer a probe within probeTimeout, which is far below a transfer's timeout.
	probeTimeout       = 500 * time.Millisecond
	pinRenewalInterval = time.Second
)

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

// replaceLargeValues replaces each large value of content that every replica has stored with a reference.
func (r *replica) replaceLargeValues(content *sequencing.Submission) {
	for index := range content.Writes {
		write := &content.Writes[index]
		if !isLargeValue(*write) {
			continue
		}
		if expirySize, err := r.pinValue(write); err == nil {
			content.References = append(content.References, valueref.Reference{WriteIndex: uint64(index), ValueBytes: uint64(len(write.Value)), ExpirySize: expirySize})
			write.Value = nil
		}
	}
}

// pinValue copies the value of write to every replica. After an error, the value goes through Raft.
func (r *replica) pinValue(write *protocol.WriteWithValue) (expirySize uint64, err error) {
	if err := r.pinBytes.Acquire(r.ctx, int64(len(write.Value))); err != nil {
		return 0, err
	}
	defer r.pinBytes.Release(int64(len(write.Value)))
	copies, successTime := r.listValueCopies(), r.pinSuccessTime.Load()
	if joinCopyErrors(copies) == nil && (successTime == nil || time.Since(*successTime) > probeTimeout) {
		r.renewPins(copies, &write.Write, probeTimeout, func(*valueCopy) bool { return true })
	}
	if err := joinCopyErrors(copies); err != nil {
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
	if err = joinCopyErrors(copies); err == nil {
		r.pinSuccessTime.Store(new(time.Now()))
	}
	return expirySize, err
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
		r.node.Logger.Warn("a replica did not store a large value; such values go through the Raft log", "replica", target.key, "duration", pinSuspension, "error", err)
	}
}

func joinCopyErrors(copies []*valueCopy) (err error) {
	for _, next := range copies {
		err = errors.Join(err, next.err)
	}
	return err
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
