package audit

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// MissingValue is a write whose value this node lacks.
type MissingValue struct {
	Index uint64
	// Write and Certificate are set if its entry has an availability certificate, which may be of any configuration.
	Write       *protocol.Write
	Certificate []byte
}

// lacksValues reports whether a cosignature would cover a write for which this node has neither the value nor a
// certificate of its own configuration. A quorum holds the saved values, and the latest cosignature has covered the earlier ones.
func (c *Core) lacksValues(membership *Membership) bool {
	coveredSize := c.final.Progress.Saved.Size
	if latest := c.cosigner.latest; latest != nil && latest.ConfigurationSequence == membership.ConfigurationSequence {
		coveredSize = max(coveredSize, latest.Head.Size)
	}
	missing, isComplete := c.config.Log.ListMissingValues(coveredSize)
	return !isComplete || slices.ContainsFunc(missing, func(value MissingValue) bool {
		certificate, err := api.DecodeCertificate(value.Certificate)
		return err != nil || certificate.Verify(membership.Cosigners, value.Write, value.Index) != nil
	})
}
