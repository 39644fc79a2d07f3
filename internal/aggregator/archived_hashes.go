package aggregator

import "github.com/tallyrod/tallyrod/protocol"

// ReadNode implements audit.Log. The core reads old nodes only for open views, so their loads have priority.
func (l indexedLog) ReadNode(node protocol.NodeID) (protocol.Hash, error) {
	hash, err := l.Store.ReadNode(node)
	l.StartAuditLoad(err)
	return hash, err
}
