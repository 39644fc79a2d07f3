package server

import (
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/server/cosigning"
	"github.com/tallyrod/tallyrod/protocol"
)

// Aggregators cosign entries without their values. So the response to a write waits until 2f+1 of them
// have its value too, and a confirmed value outlives the provider (journal/bug-confirmed-values-lost.md).
const (
	// The wait ends after valueHoldTimeout and valueHoldPerByte for each byte of the request, which is half of a client's timeout.
	valueHoldTimeout = 5 * time.Second
	valueHoldPerByte = 2 * time.Microsecond
	maxValueHolds    = 64 << 10
)

type valueHold struct {
	// size is the log size that includes the values.
	size           uint64
	start, timeout time.Duration
	// send sends the response, or refusal if that is not nil.
	send    func(refusal error)
	refusal error
}

func (h *valueHold) respond() { h.send(h.refusal) }

// valueHolds is guarded by the confirmer's mutex.
type valueHolds struct {
	holds []valueHold
	// valuesSize is that of the latest status, and checkTime that of the latest scan of holds.
	valuesSize uint64
	checkTime  time.Duration
	// stallStart is since when a hold has waited without a change of valuesSize, if isStalled.
	stallStart time.Duration
	isStalled  bool
}

// isDue does not delay every write for aggregators that are unreachable or have stopped fetching.
func (v *valueHolds) isDue(hold *valueHold, status cosigning.Status, now time.Duration) bool {
	return status.ValuesSize >= hold.size || (status.IsUnreachable && status.ConfirmedSize < hold.size) ||
		now >= hold.start+hold.timeout || (v.isStalled && now >= v.stallStart+hold.timeout)
}

// checkValues returns an error if the response of a due hold may have a confirmation, although the aggregators lack its values.
func (h *valueHold) checkValues(status cosigning.Status) error {
	if status.ValuesSize >= h.size || status.ConfirmedSize < h.size {
		return nil
	}
	return protocol.Errorf(protocol.CodeUnavailable, "the write is in the log, but the aggregators have the values of only %d of %d entries; retry later", status.ValuesSize, h.size)
}

// takeDue removes and returns the holds that have ended.
func (v *valueHolds) takeDue(status cosigning.Status, now time.Duration) (due []valueHold) {
	if status.ValuesSize != v.valuesSize {
		v.valuesSize, v.isStalled = status.ValuesSize, false
	} else if now < v.checkTime+cosigning.TimerInterval {
		return nil
	}
	v.checkTime, v.holds = now, slices.DeleteFunc(v.holds, func(hold valueHold) bool {
		isDue := v.isDue(&hold, status, now)
		if isDue {
			hold.refusal = hold.checkValues(status)
			due = append(due, hold)
		}
		return isDue
	})
	if !v.isStalled && len(v.holds) > 0 {
		v.isStalled, v.stallStart = true, now
	}
	return due
}

// getValuesSize returns the log size that includes the values that w has a receipt for, or 0 without any.
func (w *writeCall) getValuesSize() (size uint64) {
	for position, result := range w.results {
		if result.Refusal == nil && len(w.request.Writes[position].Value) > 0 {
			size = max(size, result.Index+1)
		}
	}
	return size
}

// respondAfterValues sends response, which it does not retain, once the aggregators have the values of write.
func (f *confirmer) respondAfterValues(write *writeCall, response []byte) {
	call := write.call
	hold := valueHold{size: write.getValuesSize(), start: time.Since(f.startTime), timeout: valueHoldTimeout + time.Duration(len(call.Request))*valueHoldPerByte}
	f.mutex.Lock()
	status := f.core.GetStatus()
	isDue, isFull := !write.takesConfirmation || f.valueHolds.isDue(&hold, status, hold.start), len(f.valueHolds.holds) >= maxValueHolds
	if !isDue && !isFull {
		response := slices.Clone(response)
		hold.send = func(refusal error) {
			defer f.replica.heldTickCount.Add(-1)
			if refusal != nil {
				call.Fail(refusal)
			} else {
				call.Respond(response)
			}
		}
		f.replica.heldTickCount.Add(1)
		f.valueHolds.holds = append(f.valueHolds.holds, hold)
	}
	f.mutex.Unlock()
	switch {
	case isDue && write.takesConfirmation && hold.checkValues(status) != nil:
		call.Fail(hold.checkValues(status))
	case isDue:
		call.Respond(response)
	case isFull:
		call.Fail(protocol.Errorf(protocol.CodeOverloaded, "%d responses wait for the aggregators to fetch their values; retry later", maxValueHolds))
	}
}
