package ledger

import (
	"github.com/tallyrod/tallyrod/internal/platform/kvstore"
)

// store is a consensus.Storage.
type store struct{ *kvstore.Store }

// List implements consensus.Storage.
func (s store) List(prefix string) (values [][]byte, err error) {
	err = s.Scan(prefix, func(_ string, value []byte) { values = append(values, value) })
	return values, err
}
