package diagnosis

import (
	"fmt"

	"github.com/tallyrod/tallyrod/internal/contract"
)

// describeHandover says what a change of the log's nodes waits for. It returns "" if there is none.
func describeHandover(final *contract.LogState) string {
	proposal, latest, missing := final.GetProposal(), final.LatestConfiguration(), final.ListMissingStarts()
	switch {
	case len(missing) > 0:
		return fmt.Sprintf("configuration %d is proposed; these aggregators have not reported their start: %s", proposal.Sequence, listURLs(missing))
	case proposal != nil:
		return fmt.Sprintf("configuration %d is proposed, and waits for earlier handovers", proposal.Sequence)
	case len(final.Configurations) > 1:
		return fmt.Sprintf("configuration %d is scheduled from epoch %d; keep the replaced aggregators running", latest.Sequence, latest.FirstEpoch)
	case final.Predecessor != nil:
		return fmt.Sprintf("configuration %d waits for its first consistent verdict; keep the replaced aggregators running", latest.Sequence)
	}
	return ""
}
