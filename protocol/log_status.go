package protocol

import (
	"cmp"
	"fmt"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteLogStatus is a validator's route: empty, LogStatusProof.
const RouteLogStatus = "/v1/log-status"

// MaxLogConfigurations bounds the configuration in force and the scheduled ones of one log.
const MaxLogConfigurations = 4

// LogStatus is the final status of the directory's latest log. Every other log is superseded.
// It changes about once per epoch.
type LogStatus struct {
	// Configurations starts with the one in force at epoch DecidedEpochs; later ones are scheduled.
	Configurations []LogConfiguration `json:"configurations"`
	// DecidedEpochs is the first epoch without a verdict.
	DecidedEpochs uint64 `json:"decided_epochs"`
	// Unverified says that the log's latest verdict is unverified.
	Unverified bool `json:"unverified"`
	// Retired says that the owner has retired the log and has not registered a successor yet.
	Retired   bool `json:"retired"`
	Convicted bool `json:"convicted"`
	// ConvictionIndex is the record index of the log's first conviction, if Convicted is set.
	ConvictionIndex uint64 `json:"conviction_index"`
}

// Code implements wire.Message.
func (s *LogStatus) Code(c *wire.Codec) {
	c.Version(FormatVersion)
	if wire.List(c, &s.Configurations, MaxLogConfigurations); len(s.Configurations) == 0 {
		c.Failf("log status has no configuration")
	}
	c.Uint(&s.DecidedEpochs)
	c.Bool(&s.Unverified)
	c.Bool(&s.Retired)
	c.Bool(&s.Convicted)
	c.Uint(&s.ConvictionIndex)
}

// LatestConfiguration returns the directory's last configuration. Its descriptor is that of the latest log.
func (s *LogStatus) LatestConfiguration() *LogConfiguration {
	return &s.Configurations[len(s.Configurations)-1]
}

// Compare orders two statuses of one ledger. It is positive if s is later than other.
func (s *LogStatus) Compare(other *LogStatus) int {
	countFlags := func(status *LogStatus) (flagCount int) {
		for _, flag := range []bool{status.Retired, status.Convicted} {
			if flag {
				flagCount++
			}
		}
		return flagCount
	}
	return cmp.Or(cmp.Compare(s.LatestConfiguration().Sequence, other.LatestConfiguration().Sequence),
		cmp.Compare(s.DecidedEpochs, other.DecidedEpochs), cmp.Compare(countFlags(s), countFlags(other)))
}

// Statement returns the bytes that a validator signs once the status is final.
func (s *LogStatus) Statement(ledgerID Hash) []byte { return Statement("log-status", &ledgerID, s) }

// LogStatusProof proves offline that Status was final. It does not prove that no later status is, so
// a client takes the latest among the answers of more than a third of the validators.
type LogStatusProof struct {
	// Ledger is the ledger ID, so that a client can tell another genesis file from an invalid proof.
	Ledger Hash      `json:"ledger"`
	Status LogStatus `json:"status"`
	// Signatures has exactly Genesis.GetValidatorWitnessCount entries, in ascending validator order.
	Signatures []ValidatorSignature `json:"signatures"`
}

// Code implements wire.Message.
func (p *LogStatusProof) Code(c *wire.Codec) {
	p.Ledger.Code(c)
	p.Status.Code(c)
	wire.List(c, &p.Signatures, MaxValidators)
}

// Verify checks the proof against genesis. cache may be nil. The proof of another ledger gives a *GenesisMismatchError.
func (p *LogStatusProof) Verify(genesis *Genesis, cache *SignatureCache) error {
	if err := CheckLedgerID(genesis.ID(), p.Ledger); err != nil {
		return err
	}
	if err := genesis.VerifyValidatorSignatures(cache, p.Status.Statement(p.Ledger), p.Signatures, genesis.GetValidatorWitnessCount()); err != nil {
		return fmt.Errorf("log status proof: %w", err)
	}
	return nil
}
