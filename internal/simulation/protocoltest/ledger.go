package protocoltest

import (
	"fmt"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// ProveRecords returns quorum-mode finality proofs for one block that emits records, signed by the validators of NewGenesis.
func ProveRecords(genesis *protocol.Genesis, records ...protocol.Record) []*protocol.RecordProof {
	block := protocol.Header{Height: 80, Slot: 81, Parent: protocol.Hash{1}, Records: protocol.TreeHead{Size: uint64(len(records))}}
	var frontier protocol.Frontier
	tree := protocol.PartialTree{}
	for index := range records {
		leaf := block.HashRecord(wire.Encode(&records[index]))
		tree.AddLeaves(frontier.Size, leaf)
		frontier.Append(leaf)
	}
	block.Records = frontier.Head()
	finality := ProveFinality(genesis, block)
	var proofs []*protocol.RecordProof
	for index := range frontier.Size {
		proofs = append(proofs, &protocol.RecordProof{
			Record: wire.Encode(&records[index]), Index: index, Block: block, Finality: finality,
			Range: must(protocol.ProveRanges(protocol.NormalizeCuts(frontier.Size, index, index+1), tree.ReadNode)),
		})
	}
	return proofs
}

// ProveFinality returns the quorum-mode finality proof of block, signed by the validators of NewGenesis.
func ProveFinality(genesis *protocol.Genesis, block protocol.Header) protocol.FinalityProof {
	child := protocol.Header{Height: block.Height + 1, Slot: block.Slot + 1, Parent: block.Hash(), Records: block.Records}
	finality := protocol.FinalityProof{Header: block, Descendants: []protocol.Header{child}}
	finality.Signatures = signAsValidators(protocol.VoteStatement(genesis.ID(), block.Height, child.Hash()), genesis.GetValidatorQuorum())
	return finality
}

// ProveLogStatus returns the proof of status, signed by the validators of NewGenesis.
func ProveLogStatus(genesis *protocol.Genesis, status protocol.LogStatus) *protocol.LogStatusProof {
	proof := &protocol.LogStatusProof{Ledger: genesis.ID(), Status: status}
	proof.Signatures = signAsValidators(status.Statement(proof.Ledger), genesis.GetValidatorWitnessCount())
	return proof
}

// SignFreshStatus returns a relay's answer to a batch that has only request, signed by the validators of NewGenesis.
func SignFreshStatus(genesis *protocol.Genesis, status protocol.LogStatus, request protocol.StatusRequest) *protocol.StatusResponse {
	return SignLaggingStatus(genesis, status, request, 0)
}

// SignLaggingStatus is SignFreshStatus by validators that lag by lagSlots.
func SignLaggingStatus(genesis *protocol.Genesis, status protocol.LogStatus, request protocol.StatusRequest, lagSlots uint64) *protocol.StatusResponse {
	var signatures []protocol.StatusSignature
	for _, signed := range signAsValidators(status.FreshStatement(genesis.ID(), request.Challenge, lagSlots), genesis.GetValidatorWitnessCount()) {
		signatures = append(signatures, protocol.StatusSignature{ValidatorSignature: signed, LagSlots: lagSlots})
	}
	return &protocol.StatusResponse{Fresh: &protocol.FreshStatus{Status: status, Signatures: signatures}}
}

// SignUpgrade returns the transaction that activates rulesVersion, signed by the validators of NewGenesis.
func SignUpgrade(genesis *protocol.Genesis, rulesVersion uint64) []byte {
	upgrade := api.Upgrade{RulesVersion: rulesVersion}
	upgrade.Signatures = signAsValidators(api.UpgradeStatement(genesis.ID(), rulesVersion), genesis.GetValidatorQuorum())
	return upgrade.EncodeTransaction()
}

func signAsValidators(statement []byte, validatorCount int) (signatures []protocol.ValidatorSignature) {
	for validator := range uint64(validatorCount) {
		signatures = append(signatures, protocol.ValidatorSignature{Validator: validator, Signature: NewKey(fmt.Sprint("validator", validator)).Sign(statement)})
	}
	return signatures
}
