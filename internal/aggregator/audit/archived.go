package audit

import "github.com/tallyrod/tallyrod/protocol"

// Log returns CodeUnavailable for old hashes that it has yet to load from object storage. That is this node's
// gap, so such a view delays its ok report, but neither suspends it nor counts against the server.
// Only the ledger and a peer's complete summary open one. A client that shows one is refused, and repeats it.

// maxArchivedViews bounds those in one summary. It is above the number of views that the ledger keeps open.
const maxArchivedViews = 256

// IsArchived reports whether err of a Log is due to hashes in object storage.
func IsArchived(err error) bool { return protocol.HasCode(err, protocol.CodeUnavailable) }

// isViewArchived also makes Log load the hashes, with priority over those for clients.
func (c *Core) isViewArchived(view protocol.Checkpoint) bool {
	if view.Size > c.log.Size {
		return false
	}
	_, err := protocol.ProveRanges([]uint64{view.Size}, c.config.Log.ReadNode)
	return IsArchived(err)
}
