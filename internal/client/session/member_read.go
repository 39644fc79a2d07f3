package session

import (
	"fmt"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

// ListCosigners returns group 0 of the configuration in force, and then of each scheduled one.
func (s *LogStatus) ListCosigners() (cosigners []*protocol.Cosigners) {
	for index := range s.Configurations {
		if next := &s.Configurations[index]; next.Sequence >= s.FindConfiguration(s.Epoch).Sequence {
			cosigners = append(cosigners, protocol.NewCosigners(s.Ledger, s.Log, next))
		}
	}
	return cosigners
}

// CheckMemberRead returns an error unless a read without the provider may rest on the claims of cosigners. s must be recent.
func (s *LogStatus) CheckMemberRead(cosigners *protocol.Cosigners) error {
	switch {
	case s.Retired:
		return clienterror.ErrRetired
	case cosigners.Log.ID != s.ID || !s.isCosigning(cosigners.ConfigurationSequence):
		return fmt.Errorf("the aggregators of configuration %d have been replaced", cosigners.ConfigurationSequence)
	}
	return nil
}
