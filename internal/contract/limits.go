package contract

import "github.com/tallyrod/tallyrod/protocol"

// Bounds that posters also use.
const (
	// MaxPendingEpochs is the default of Limits.PendingEpochs.
	MaxPendingEpochs = 8
	// MaxConvictionsPerEpoch is the default of Limits.ConvictionsPerEpoch.
	MaxConvictionsPerEpoch = 128
	// OverdueHeightTolerance is how many blocks after its height an overdue report still counts.
	OverdueHeightTolerance = 4
)

// Bounds of the state's encoding. No field of Limits may exceed its counterpart.
const (
	maxLogs           = 4
	maxDirectReceipts = 256
	maxViolationIDs   = 4 * MaxConvictionsPerEpoch
	// maxListLength bounds the other lists; the rules keep each far below it.
	maxListLength = 1 << 14
)

// Limits bound the working state. None depends on clients, operations or history. They are consensus
// rules: every validator uses DefaultLimits, and only a simulation of a whole ledger lowers them.
type Limits struct {
	// Logs is the number of generations that are kept.
	Logs int
	// Configurations counts the one in force and the scheduled ones.
	Configurations int
	// PendingEpochs is how many undecided epochs accept bundles at a time.
	PendingEpochs uint64
	// LateBundles is per aggregator and verdict.
	LateBundles int
	// CommitmentBlocks is how long reports and cross-checks can name a commitment that is not the latest.
	CommitmentBlocks    uint64
	CommitmentsPerBlock int
	// DirectViews bounds the unresolved views of direct attestations.
	DirectViews    int
	DirectPerBlock int
	// While the aggregators close epochs on time, each block after an epoch's first
	// DirectBurst direct attestations takes only SustainedDirectPerBlock.
	DirectBurst, SustainedDirectPerBlock int
	DirectReceipts                       int
	// RememberedViews is how many of the latest views of direct attestations are not opened again.
	RememberedViews int
	// ConvictionsPerEpoch caps conviction records; further evidence waits for the next epoch.
	ConvictionsPerEpoch uint64
	ViolationIDs        int
}

// DefaultLimits returns the limits of every real ledger.
func DefaultLimits() Limits {
	return Limits{
		Logs: maxLogs, Configurations: protocol.MaxLogConfigurations, PendingEpochs: MaxPendingEpochs, LateBundles: 3,
		CommitmentBlocks: 64, CommitmentsPerBlock: 4,
		DirectViews: 64, DirectPerBlock: 8, DirectBurst: 32, SustainedDirectPerBlock: 1, DirectReceipts: maxDirectReceipts,
		RememberedViews: 128, ConvictionsPerEpoch: MaxConvictionsPerEpoch, ViolationIDs: maxViolationIDs,
	}
}
