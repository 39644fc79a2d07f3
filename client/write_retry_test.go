package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

// Without a known version, the put retries the confirmation of its read instead of its receipt.
func TestPutThatRetriesItsConfirmationBlocksNoWriteUnderWait(t *testing.T) {
	t.Parallel()
	for _, isVersionKnown := range []bool{true, false} {
		t.Run(fmt.Sprint("isVersionKnown=", isVersionKnown), func(t *testing.T) {
			f := newFixture(t)
			c := f.newClient(client.Options{ManualResend: true})
			if isVersionKnown {
				f.put(c, "alice/key", "first")
			}
			f.change(func() { f.withholdsConfirmations = true })
			requireCtx, cancel := context.WithTimeout(client.WithConfirmation(f.ctx, client.ConfirmationRequire), time.Hour)
			defer cancel()
			putErrs, otherKeyErrs := make(chan error, 1), make(chan error, 1)
			queryCount := f.countCalls(protocol.RouteReport, f.aggregators...)
			go func() { putErrs <- getError(c.Put(requireCtx, "alice/key", []byte("second"))) }()
			waitUntil(t, "the put waits for a confirmation", func() bool { return f.countCalls(protocol.RouteReport, f.aggregators...) > queryCount })
			go func() { otherKeyErrs <- getError(c.Put(requireCtx, "alice/other", nil)) }()
			expectError(t, getError(c.Delete(f.ctx, "alice/key")), nil)
			expectError(t, <-putErrs, client.ErrUnconfirmed)
			expectEqual(t, "found", f.get(c, "alice/key").Found, false)
			expectEqual(t, "ended puts of another key", len(otherKeyErrs), 0)
		})
	}
}
