package audit

import "github.com/tallyrod/tallyrod/protocol"

// checkStart returns an error while the owner could still replace the configuration of the acknowledgment epoch
// without a handover from it. What this node signed meanwhile would then be lost.
func (c *Core) checkStart() error {
	if sequence := c.GetConfigurationSequence(); !c.final.HasStarted(sequence) {
		return protocol.Errorf(protocol.CodeUnavailable, "the start of configuration %d is not final", sequence)
	}
	return nil
}

// listMissingStart reports as late as lets the start be final at the takeover, even
// after two forks. A group that fails before its report can still be replaced.
func (c *Core) listMissingStart() []protocol.Transaction {
	epoch := c.parameters.OpenEpochAt(c.tipHeight + c.parameters.ConfirmationDepth + 2*protocol.MaxForkDepth)
	for _, configuration := range c.tip.Configurations {
		_, _, isMember := configuration.FindAggregator(c.self)
		if isMember && configuration.FirstEpoch <= epoch && !c.tip.HasStarted(configuration.Sequence) && !c.tip.HasReported(c.self) {
			return []protocol.Transaction{{Report: &protocol.Report{Start: &protocol.StartReport{Sequence: configuration.Sequence}}}}
		}
	}
	return nil
}
