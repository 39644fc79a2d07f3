package mirror

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// ledgerFileName names the ledger that the mirror follows. Format version 1 allows a mirror without it.
const ledgerFileName = "ledger.json"

// ErrOtherLedger means that the mirror holds a copy that the validators know nothing of.
var ErrOtherLedger = errors.New("it is the copy of a directory on another ledger, so it is left unchanged; use another --mirror-directory")

type ledgerFile struct {
	FormatVersion uint64        `json:"format_version"`
	Ledger        protocol.Hash `json:"ledger"`
}

// OpenMirror is Open for a log on the ledger of r. It returns ErrOtherLedger, and changes
// nothing, if the mirror followed another ledger, such as that of a cluster that was recreated.
func (r *Remote) OpenMirror(ctx context.Context, options Options, descriptor protocol.LogDescriptor) (*Mirror, error) {
	path, expected := filepath.Join(options.Path, ledgerFileName), ledgerFile{protocol.FormatVersion, r.Genesis.ID()}
	var stored ledgerFile
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = r.checkCopy(ctx, options)
	} else if err == nil {
		if err = protocol.DecodeVersionedJSON(content, &stored); err == nil && stored != expected {
			err = fmt.Errorf("its ledger is %s, but the genesis file has %s: %w", stored.Ledger, expected.Ledger, ErrOtherLedger)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("mirror directory %s: %w", options.Path, err)
	}
	m, err := Open(options, descriptor)
	if err != nil {
		return nil, err
	}
	if content, err = json.Marshal(expected); err == nil && stored != expected {
		err = durable.ReplaceFile(path, content, 0o600)
	}
	if log := r.GetFinalState().FindLog(m.Log.ID); err == nil && log != nil {
		err = m.storeTarget(log.Progress.Saved.Size)
	}
	if err != nil {
		return nil, errors.Join(err, m.Close())
	}
	return m, nil
}

// checkCopy requires the ledger to have saved what a mirror without a ledger file has audited.
func (r *Remote) checkCopy(ctx context.Context, options Options) error {
	descriptor, err := ReadDescriptor(options.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	log := r.GetFinalState().FindLog(descriptor.ComputeID())
	if log == nil {
		return fmt.Errorf("the ledger does not list its log %s: %w", descriptor.ComputeID(), ErrOtherLedger)
	}
	m, err := Open(options, descriptor)
	if err != nil {
		return err
	}
	return errors.Join(r.checkSaved(ctx, m, log), m.Close())
}

func (r *Remote) checkSaved(ctx context.Context, m *Mirror, log *contract.LogState) (err error) {
	head := m.Store.GetStatus().Head
	isSaved := head.Size == 0
	if !isSaved && head.Size <= log.Progress.Saved.Size {
		isSaved, err = r.NewNetwork(log.ID, m.options.Logger).IsPrefix(ctx, head, log.Progress.Saved)
	}
	if follow.IsSourceError(err) { // The nodes of a replaced log are gone.
		isSaved, err = r.compareWithRecords(ctx, m, err)
	}
	if err == nil && !isSaved {
		return fmt.Errorf("its %d audited entries are not among the %d that the ledger has saved: %w", head.Size, log.Progress.Saved.Size, ErrOtherLedger)
	}
	return err
}

// compareWithRecords reports whether m has the largest saved head within its entries that the ledger has recorded. Without one it returns undecided.
func (r *Remote) compareWithRecords(ctx context.Context, m *Mirror, undecided error) (isSaved bool, err error) {
	var saved protocol.TreeHead
	err = r.Ledger.VisitRecords(ctx, 0, func(final api.Record) error {
		var record protocol.Record
		if err := wire.Decode(final.Data, &record); err != nil || record.Log != m.Log.ID || record.Progress == nil {
			return err
		} else if record.Progress.Saved.Size > m.GetHead().Size {
			return errRecordFound
		}
		saved = record.Progress.Saved
		return nil
	})
	switch {
	case err != nil && !errors.Is(err, errRecordFound):
		return false, err
	case saved.Size > m.Store.Size():
		err = m.VisitPending(saved.Size-1, saved.Size, func(page *follow.Page) error { isSaved = page.End == saved; return nil })
		return isSaved, err
	case saved.Size < max(1, m.Store.GetStatus().FirstHashIndex):
		return false, undecided
	}
	head, err := m.Store.HeadAt(saved.Size)
	return head == saved, err
}
