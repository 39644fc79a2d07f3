package transfer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

// Action is what an import does with a key that differs from the input.
type Action string

// Actions.
const (
	ActionCreate Action = "create"
	ActionUpdate Action = "update"
	ActionDelete Action = "delete"
	// ActionRefuse stops the import, and ActionSkip leaves the key alone, because a write would undo a newer one.
	ActionRefuse Action = "refuse"
	ActionSkip   Action = "skip"
)

// NewerPolicy says what the import of an export does with a key that the directory has in another state.
//
// Every such key counts as newer, whatever its version. In the exported log and its successors its
// version is higher anyway, and in any other log the versions are unrelated (journal/restore.md).
type NewerPolicy int

// Policies.
const (
	RefuseNewer NewerPolicy = iota
	SkipNewer
	OverwriteNewer
)

// Change is a key that differs from the input.
type Change struct {
	Action Action `json:"action"`
	Key    string `json:"key"`
	// CurrentVersion is 0 for a key that was never written.
	CurrentVersion     uint64 `json:"current_version"`
	IsCurrentlyDeleted bool   `json:"currently_deleted,omitempty"`
	// ExportedVersion is 0 unless the input is an export that has versions.
	ExportedVersion uint64 `json:"exported_version,omitempty"`
}

// Describe returns the key with its versions.
func (c Change) Describe() string {
	if c.CurrentVersion == 0 {
		return fmt.Sprintf("%q", c.Key)
	}
	text := fmt.Sprintf("%q: now at version %d", c.Key, c.CurrentVersion)
	if c.IsCurrentlyDeleted {
		text = fmt.Sprintf("%q: deleted at version %d", c.Key, c.CurrentVersion)
	}
	if c.ExportedVersion > 0 {
		text += fmt.Sprintf(", exported at version %d", c.ExportedVersion)
	}
	return text
}

// planChange compares next, whose value has valueHash, with the current state of its key.
func planChange(next *item, valueHash protocol.Hash, current *client.Item, policy NewerPolicy) (_ Change, differs bool) {
	isWritten := current.Version > 0
	change := Change{Key: next.key, CurrentVersion: current.Version, IsCurrentlyDeleted: isWritten && !current.Found, ExportedVersion: next.version}
	switch {
	case isWritten && current.Found != next.isDeleted && current.ValueHash == valueHash:
		return change, false
	case isWritten && policy == RefuseNewer:
		change.Action = ActionRefuse
	case isWritten && policy == SkipNewer:
		change.Action = ActionSkip
	case next.isDeleted: // A tombstone for a key that was never written keeps an older export from restoring it.
		change.Action = ActionDelete
	case current.Found:
		change.Action = ActionUpdate
	default:
		change.Action = ActionCreate
	}
	return change, true
}

// NewerError lists the keys whose newer state the import of an export would undo.
type NewerError struct {
	// Changes are the first of ChangeCount, in the order of their keys.
	Changes     []Change
	ChangeCount int
}

func (e *NewerError) addChange(change Change) {
	index, _ := slices.BinarySearchFunc(e.Changes, change, func(left, right Change) int { return cmp.Compare(left.Key, right.Key) })
	e.Changes, e.ChangeCount = slices.Insert(e.Changes, index, change), e.ChangeCount+1
	e.Changes = e.Changes[:min(len(e.Changes), maxListedProblems)]
}

func (e *NewerError) Error() string {
	var lines []string
	for _, change := range e.Changes {
		lines = append(lines, change.Describe())
	}
	return fmt.Sprintf("the export would undo newer writes to %d keys:%s", e.ChangeCount, formatList(lines, e.ChangeCount))
}
