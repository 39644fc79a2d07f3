package transfer

import (
	"context"
	"errors"
	"testing"

	"github.com/tallyrod/tallyrod/client"
)

// mockWriter ends each batch with result.
type mockWriter struct{ result client.WriteResult }

func (w mockWriter) WriteBatch(context.Context, []client.Mutation) []client.WriteResult {
	return []client.WriteResult{w.result}
}

func (mockWriter) WaitForWrite(_ context.Context, write client.WriteStatus, _ client.WriteState) (client.WriteStatus, error) {
	return write, nil
}

func TestImportAcceptsAWriteThatIsSavedBeforeItIsConfirmed(t *testing.T) {
	saved := client.WriteStatus{Key: "key", State: client.WriteSaved}
	writer := mockWriter{client.WriteResult{WriteStatus: saved, Err: errors.Join(client.ErrUnknownOutcome, client.ErrUnconfirmed)}}
	var lastWrite client.WriteStatus
	if _, err := submitMutations(t.Context(), writer, []client.Mutation{{Key: "key"}}, &lastWrite); err != nil || lastWrite.State != client.WriteSaved {
		t.Errorf("the last write has state %q, error %v; expected a saved write", lastWrite.State, err)
	}
}
