package transfer

import (
	"context"
	"fmt"

	"github.com/tallyrod/tallyrod/internal/operations/mirror"
)

// ExportMirror is Export for the audited state of a mirror. It needs no network.
func ExportMirror(ctx context.Context, source *mirror.Mirror, options ExportOptions) (*Manifest, error) {
	if source.Store.NeedsInitialState() {
		return nil, fmt.Errorf("the mirror has not loaded generation %d yet", source.Log.Generation)
	}
	return runExport(ctx, options, func(_ string, write func(State) error) error {
		return write(newState(source.Store, source.Log.ID))
	})
}
