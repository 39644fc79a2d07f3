package session

import "github.com/tallyrod/tallyrod/protocol"

// AcceptsValues reports whether confirmation is valid for view, and from a configuration whose cosignatures count.
func (s *LogStatus) AcceptsValues(view protocol.TreeHead, confirmation *protocol.ValueConfirmation) bool {
	configuration := s.findCosigningConfiguration(confirmation.ConfigurationSequence)
	return configuration != nil && protocol.NewCosigners(s.Ledger, s.Log, configuration).VerifyValueConfirmation(view, confirmation) == nil
}
