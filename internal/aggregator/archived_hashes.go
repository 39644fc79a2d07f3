package aggregator

import (
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// HeadAt implements audit.Log. It starts to load archived hashes for a later call.
func (l *replayedLog) HeadAt(size uint64) (protocol.TreeHead, error) {
	head, err := l.Store.HeadAt(size)
	l.StartHashLoad(err, directory.LoadForClient)
	return head, err
}

// ReadNode implements audit.Log. The core reads old nodes only for open views, so their loads have priority.
func (l indexedLog) ReadNode(node protocol.NodeID) (protocol.Hash, error) {
	hash, err := l.Store.ReadNode(node)
	l.StartHashLoad(err, directory.LoadForAudit)
	return hash, err
}
