package protocol

import "fmt"

// GenesisMismatchError says that another process uses a different genesis file.
type GenesisMismatchError struct {
	// Local and Remote are ledger IDs.
	Local, Remote Hash
}

func (e *GenesisMismatchError) Error() string {
	return fmt.Sprintf("genesis mismatch: the local genesis file has ledger ID %.16s, but the remote node's has %.16s; "+
		"every field, start_time included, must be equal, except the validators' URLs", e.Local, e.Remote)
}

// CheckLedgerID returns a *GenesisMismatchError unless the two ledger IDs are equal.
func CheckLedgerID(local, remote Hash) error {
	if local != remote {
		return &GenesisMismatchError{Local: local, Remote: remote}
	}
	return nil
}

// RouteLedgerID is a route of every node: empty, the Hash that is its ledger ID.
const RouteLedgerID = "/v1/ledger-id"
