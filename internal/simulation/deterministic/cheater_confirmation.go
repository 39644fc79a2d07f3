package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// withholding says from whom the cheating server withholds confirmations.
type withholding string

const (
	withholdFromNobody    withholding = "from nobody"
	withholdFromVictims   withholding = "from victims"
	withholdFromEverybody withholding = "from everybody"
	// withholdBeforeCheat covers the half epoch before the cheat, so that sessions which are open then have lost their quorum.
	withholdBeforeCheat withholding = "before the cheat"
)

var withholdings = []withholding{withholdFromNobody, withholdFromVictims, withholdFromEverybody, withholdBeforeCheat}

func (s *cheater) withholdsConfirmation(sender *process) bool {
	w := s.world
	switch c, isClient := sender.node.(*client); w.plan.withholding {
	case withholdFromVictims:
		return isClient && c.branch != nil
	case withholdBeforeCheat:
		return w.getSlot()+epochBlocks/2 >= w.plan.cheatSlot && w.getSlot() <= w.plan.cheatSlot
	default:
		return w.plan.withholding == withholdFromEverybody
	}
}

// pushLog streams to each correct aggregator the branch that it may read.
func (s *cheater) pushLog() {
	for _, a := range s.world.aggregators {
		if source, isServed := s.getSource(a.index); isServed && source.size > a.log.size {
			s.world.send(s.process, a.process, func() { a.answerPush(source, 0, func(*api.CosignResponse) {}) })
		}
	}
}

// confirm implements endpoint. A withheld confirmation is refused or stalled. Any other has all cosignatures that fit, however few.
func (s *cheater) confirm(sender *process, view protocol.TreeHead, respond func(*protocol.DetachedConfirmation)) {
	w := s.world
	if s.withholdsConfirmation(sender) {
		w.countEvent("confirmation withheld " + string(w.plan.withholding))
		if c, isClient := sender.node.(*client); !isClient || c.noticeTactic != noticesHeld {
			w.scheduleOn(s.process, drawElement[uint64](w.random, 1, 2000), func() { respond(nil) })
		}
		return
	}
	w.scheduleOn(s.process, 2*stepMillis, func() {
		var best *protocol.DetachedConfirmation
		for _, b := range s.listServedBranches() {
			for index := range w.observer.finalConfigurations {
				cosignatures := s.collectCosignatures(b, view, &w.observer.finalConfigurations[index])
				if len(cosignatures) > 0 && (best == nil || len(cosignatures) >= len(best.Confirmation.Cosignatures)) {
					best = must(protocol.NewDetachedConfirmation(view.Size, cosignatures, b.nodes.ReadNode))
				}
			}
		}
		respond(best)
	})
}

// listServedBranches returns the branches that aggregators may have cosigned.
func (s *cheater) listServedBranches() []*branch {
	return s.world.branches[:min(2, len(s.world.branches))]
}

// collectCosignatures returns one cosignature of configuration for each member that has cosigned an extension of view on b.
func (s *cheater) collectCosignatures(b *branch, view protocol.TreeHead, configuration *protocol.LogConfiguration) (cosignatures []protocol.Cosignature) {
	w := s.world
	if !b.contains(view, b.getSize()) {
		return nil
	}
	if faulty := w.byzantine; faulty != nil {
		cosignatures = faulty.cosign(protocol.NewCosigners(w.ledgerID, w.identity, configuration), view)
	}
	for _, candidate := range s.cosignatures {
		isRepeated := func(other protocol.Cosignature) bool { return other.Member == candidate.Member }
		if candidate.Head.Size >= view.Size && candidate.ConfigurationSequence == configuration.Sequence &&
			b.contains(candidate.Head, b.getSize()) && !slices.ContainsFunc(cosignatures, isRepeated) {
			cosignatures = append(cosignatures, candidate)
		}
	}
	return cosignatures
}

// relay implements endpoint. A victim gets the real acknowledgments, forged ones, three of the faulty aggregator, or none.
func (s *cheater) relay(group protocol.AggregatorGroup, sent *attestation, respond func(*protocol.RelayedAcknowledgments)) {
	w := s.world
	switch choice := w.random.IntN(4); {
	case w.isProviderPartitioned():
	case !w.isCheated(sent.Views) || (choice == 0 && !w.plan.isolatesVictim && !w.plan.withholdsFromWitnesses):
		w.relayAttestation(s.process, group, sent, respond)
	case choice == 1:
		forged := new(protocol.RelayedAcknowledgments)
		for index := range uint64(aggregatorQuorum) {
			forged.Acknowledgments = append(forged.Acknowledgments, protocol.RelayedAcknowledgment{Member: index, Acknowledgment: protocol.Acknowledgment{Statuses: listMatchedStatuses(sent)}})
		}
		respond(forged)
	case choice == 2 && w.findAggregator(group[0].PublicKey) == nil:
		w.relayAttestation(s.process, group[:1], sent, func(relayed *protocol.RelayedAcknowledgments) {
			respond(&protocol.RelayedAcknowledgments{Acknowledgments: slices.Repeat(relayed.Acknowledgments, aggregatorQuorum)})
		})
	}
}

func listMatchedStatuses(sent *attestation) []protocol.ViewStatus {
	return slices.Repeat([]protocol.ViewStatus{protocol.ViewMatched}, len(sent.Views))
}
