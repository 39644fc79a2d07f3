// Package contract is the audit contract: a pure, deterministic state machine
// that every validator executes. It cross-checks the server's commitments
// against the views that clients attested, and emits verdicts and convictions.
//
// A transaction only fills its sender's slot or adds verified facts. Epochs are
// closed and decided at the end of a block.
//
// In reading order: state.go has the state, and contract.go dispatches a transaction
// to views.go, direct.go, commitments.go, reports.go, configuration.go, proposal.go or upgrade.go.
// decide.go ends the block. admission.go, query.go, status.go and label.go change no state.
//
// # Handovers
//
// A group has changed if its keys differ from those at its index in the latest configuration. So new servers or URLs are scheduled at once.
// A proposal also waits while 3 configurations are scheduled, or more than 8 groups are listed. The groups of a configuration that is
// replaced before its handover is complete join the predecessor, and must hand over too.
//
// One proof stops the old members and starts the new ones, so one set cosigns wherever the ledger stops. Each aggregator stores the proof.
// A server, edge or aggregator without a new final block for 2 block intervals asks one other node every 100 ms on /v4/takeover, with its
// active sequence and that of its owner policy. A node with a later one of either returns its final state and proof.
//
// Attestations follow their epochs: a new member acknowledges for first_epoch once the schedule is final, and an old one stops at the end
// of its last window or at the proof, whichever comes first. A new member reports neither ok nor overdue before it has the answers of the
// stopped members. It then has half an epoch to replay their last heads before it reports overdue.
//
// # Rules versions
//
// The latest is version 5, which validators activate in a new ledger's first blocks, and otherwise once no handover of a live log is
// pending. Version 4 takes a server key of small order, and does not bind the approvals of a proposal to the one that it replaces.
// Version 3 schedules a configuration at once, and lets the owner replace one without a quorum of start reports after 2f + 1 abort
// reports of each replaced group. It also makes a ledger in depth mode vote. Version 2 has no reports without values, no start or abort and
// no write nonces, keeps a promoted member's held, adds no group to a predecessor, and needs a retired log's commitment in each epoch.
// Version 1 also takes commitments from anyone and for any epoch, opens every view of a direct attestation, shares one direct lane among
// all logs, lets any group raise saved, and freezes no log.
//
// All have one state layout, because clients decode it. Versions from 2 on append elements with the zero key to each log's list of
// aggregators (key, TreeHead, uint). The first has the freeze height as its size, 1 as its root's first byte if the log is frozen, and the
// rules version. Each further one has a view of a direct attestation and its epoch. One of size 0 is a start or abort report of version 3:
// its root is the sender's key, and its number is twice the sequence, plus 1 for an abort. With the number 0, its root is a byte count and
// up to 31 bytes of the proposal, which is a LogConfiguration and the keys that have reported start.
package contract
