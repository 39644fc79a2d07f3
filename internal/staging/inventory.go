package staging

import (
	"maps"
	"slices"
	"strings"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// QuotaBytes bounds the values that a node keeps for writes whose versions are still free.
	QuotaBytes = 2 << 30
	// A publisher may use 1/publisherShareDivisor of the quota that the others leave, so none can exhaust it.
	publisherShareDivisor = 4
)

// PinID identifies the write for which a value is staged. An earlier release stored pins with only ValueHash.
type PinID struct {
	ValueHash, KeyHash protocol.Hash
	Version            uint64
}

// MakePinID returns the ID of write.
func MakePinID(write *protocol.Write) PinID {
	return PinID{write.ValueHash, protocol.HashKey(write.Key), write.Version}
}

// Pin is a node's durable promise to keep a value for as long as its write can get a log index below ExpiryIndex.
type Pin struct {
	PinID
	// Publisher is empty for a write of the owner.
	Publisher               string
	ValueBytes, ExpiryIndex uint64
}

// KeyState describes the latest write of a key in a node's log. It is zero for an absent key.
type KeyState struct {
	Version uint64
	// LogSize is the size of the shortest prefix that has the write.
	LogSize uint64
}

// NodeState is what CheckRequest needs to know about the node that has received a request.
type NodeState struct {
	// A pin lasts for at least MinLifetime entries after LogSize.
	LogSize, MinLifetime uint64
	// Version is the current one of the write's key, and Registration the record of that key's publisher, or nil.
	Version      uint64
	Registration *protocol.Write
}

// CheckRequest returns the pin that request asks for, or the refusal.
func CheckRequest(log *protocol.Log, request *api.StageRequest, state NodeState) (Pin, error) {
	write := &request.Write
	// Terms that have expired during a slow transfer are about to be renewed, so the value stays for MinLifetime.
	pin := Pin{PinID: MakePinID(write), ValueBytes: request.ValueBytes, ExpiryIndex: max(request.ExpiryIndex, state.LogSize+state.MinLifetime)}
	if write.RegistrationVersion > 0 {
		pin.Publisher, _, _ = strings.Cut(write.Key, "/")
	}
	if err := log.VerifyWriteSignature(write); err != nil {
		return pin, protocol.Errorf(protocol.CodeInvalid, "%v", err)
	}
	if err := log.CheckAuthorization(write, state.Registration); err != nil {
		return pin, err
	}
	switch {
	case write.Version <= state.Version:
		return pin, protocol.Errorf(protocol.CodeConflict, "write of key %q has version %d; the key already has version %d", write.Key, write.Version, state.Version)
	case len(request.Value) == 0:
		return pin, nil
	case uint64(len(request.Value)) != request.ValueBytes:
		return pin, protocol.Errorf(protocol.CodeInvalid, "value of key %q has %d bytes; the terms state %d", write.Key, len(request.Value), request.ValueBytes)
	}
	return pin, request.CheckValue()
}

// heldPin is a Pin with the state that is not stored.
type heldPin struct {
	Pin
	// isStored says that the value is durable.
	isStored bool
	// reservationCount is the number of calls between Reserve and Finish.
	reservationCount int
	// isTaken says that the log's first takenSize entries have a write of the key and version. The pin then uses no quota.
	isTaken   bool
	takenSize uint64
}

// Inventory is the set of a node's pins. It is not safe for concurrent use.
type Inventory struct {
	quotaBytes     uint64
	pins           map[PinID]*heldPin
	pinCounts      map[protocol.Hash]int
	publisherBytes map[string]uint64
	chargedBytes   uint64
}

// NewInventory returns an inventory with the pins that a node has stored. Of several with one ID, the latest expiry counts.
func NewInventory(quotaBytes uint64, stored []Pin) *Inventory {
	inventory := &Inventory{quotaBytes: quotaBytes, pins: map[PinID]*heldPin{}, pinCounts: map[protocol.Hash]int{}, publisherBytes: map[string]uint64{}}
	for _, pin := range stored {
		inventory.addPin(pin).isStored = true
	}
	return inventory
}

func (v *Inventory) addPin(pin Pin) *heldPin {
	held := v.pins[pin.PinID]
	if held == nil {
		held = &heldPin{Pin: pin}
		v.pins[pin.PinID] = held
		v.pinCounts[pin.ValueHash]++
		v.chargeQuota(held)
	}
	held.ExpiryIndex = max(held.ExpiryIndex, pin.ExpiryIndex)
	return held
}

func (v *Inventory) removePin(held *heldPin) {
	v.refundQuota(held)
	delete(v.pins, held.PinID)
	if v.pinCounts[held.ValueHash]--; v.pinCounts[held.ValueHash] == 0 {
		delete(v.pinCounts, held.ValueHash)
	}
}

func (v *Inventory) chargeQuota(held *heldPin) {
	if !held.isTaken {
		v.chargedBytes += held.ValueBytes
		v.publisherBytes[held.Publisher] += held.ValueBytes
	}
}

func (v *Inventory) refundQuota(held *heldPin) {
	if !held.isTaken {
		v.chargedBytes -= held.ValueBytes
		if v.publisherBytes[held.Publisher] -= held.ValueBytes; v.publisherBytes[held.Publisher] == 0 {
			delete(v.publisherBytes, held.Publisher)
		}
	}
}

// Reserve takes a result of CheckRequest, and whether that request has the value. If isReserved, the owner syncs
// any value and then pin, calls Finish, and only then signs. Otherwise the request is refused, or must bring the value.
func (v *Inventory) Reserve(pin Pin, hasValue bool) (isReserved bool, err error) {
	held, ownBytes := v.pins[pin.PinID], v.publisherBytes[pin.Publisher]
	limit := (v.quotaBytes - min(v.quotaBytes, v.chargedBytes-ownBytes)) / publisherShareDivisor
	switch {
	case held == nil && ownBytes+pin.ValueBytes > limit:
		return false, protocol.Errorf(protocol.CodeOverloaded, "the unapplied writes of publisher %q would have %d bytes of values; the limit is %d", pin.Publisher, ownBytes+pin.ValueBytes, limit)
	case held != nil && held.ValueBytes != pin.ValueBytes:
		return false, protocol.Errorf(protocol.CodeInvalid, "the staged value has %d bytes; the terms state %d", held.ValueBytes, pin.ValueBytes)
	case !hasValue && (held == nil || !held.isStored):
		return false, nil
	}
	v.addPin(pin).reservationCount++
	return true, nil
}

// Finish ends a reservation. isStored says that the value and the pin are durable.
func (v *Inventory) Finish(id PinID, isStored bool) {
	held := v.pins[id]
	held.reservationCount--
	if held.isStored = held.isStored || isStored; !held.isStored && held.reservationCount == 0 {
		v.removePin(held)
	}
}

// ListKeyHashes returns the keys whose state SetKeyStates needs, in no particular order.
func (v *Inventory) ListKeyHashes() []protocol.Hash {
	keyHashes := map[protocol.Hash]bool{}
	for id := range v.pins {
		keyHashes[id.KeyHash] = true
	}
	return slices.Collect(maps.Keys(keyHashes))
}

// SetKeyStates takes the state of the node's log by key hash, and refunds the quota of each pin whose version is taken.
func (v *Inventory) SetKeyStates(states map[protocol.Hash]KeyState) {
	for _, held := range v.pins {
		v.refundQuota(held)
		state := states[held.KeyHash]
		held.isTaken, held.takenSize = held.Version > 0 && state.Version >= held.Version, state.LogSize
		v.chargeQuota(held)
	}
}

// ReleasePins removes and returns, in no particular order, the pins whose writes cannot follow the first finalSize entries.
// Those entries must be in the node's log and in every branch that it may adopt later, or a fork could make it break a promise.
// The owner then deletes each value that neither an entry nor another pin needs.
func (v *Inventory) ReleasePins(finalSize uint64) (released []Pin) {
	for _, held := range v.pins {
		isExpired, isSettled := held.ExpiryIndex <= finalSize, held.isTaken && held.takenSize <= finalSize
		if held.reservationCount == 0 && (isExpired || isSettled) {
			v.removePin(held)
			released = append(released, held.Pin)
		}
	}
	return released
}

// HasPin reports whether a pin or a reservation needs the value with hash.
func (v *Inventory) HasPin(hash protocol.Hash) bool { return v.pinCounts[hash] > 0 }

// GetChargedBytes returns the size of the values that count against the quota.
func (v *Inventory) GetChargedBytes() uint64 { return v.chargedBytes }
