// Package consensus is one validator as a deterministic state machine: block
// tree, fork choice, finality votes, mempool, synchronization and pruning. It
// has no clock, disk, network or goroutine.
//
// The caller invokes [Core.Tick], [Core.Receive] or [Core.Submit], then carries
// out [Core.TakeEffects] before any other call. A Core is not safe for
// concurrent use. Messages are immutable and may be shared between cores.
//
// # Votes
//
// A quorum of votes for one target justifies it, whatever their sources. A quorum whose source is the target's parent locks that parent. A
// block is final when it or a descendant is locked and it is k deep. Let J be the justified block of the highest slot, and E the tip height
// − 7. While J is on its chain, a validator casts, with source J:
//
//   - direct: the child of J. Condition: its height is at most E, and the validator has voted for no slot later than J's.
//   - skip: the block at E rounded down to a multiple of 4. Condition: it is at least 4 above J, and its slot is later than that of every
//     earlier target.
//
// A vote is synced to disk before it is sent. Normally every vote is direct and a block is locked at depth 8, so with k of 9 or more it is
// final exactly at depth k, also during and after a 6-block fork. Skip votes bring validators back into step after a partition, a restart
// or lost votes. Two conflicting blocks cannot both be locked; the comment on castVotes has the proof. Without a quorum, finality pauses; a
// leader that cannot reach one stops at 1,024 unfinalized blocks.
//
// # Slots and clocks
//
// A validator's slot is normally the one that its clock shows, and clocks should agree to well within a slot. A chain can continue only in
// later slots, so the slot can also lead the clock:
//
//   - The clock steps forward: follows it.
//   - The clock steps back: keeps counting, with a lead.
//   - The witness count of validators report a later slot: moves forward to theirs.
//   - A quorum reports, and fewer than the witness count have reached its slot: moves back, but not below its clock. Its blocks of later
//     slots leave the fork choice.
//   - A justified or final block has a later slot, as after a restart: moves past that block.
//
// So the ledger continues within a few slots after any clocks are corrected. A lead shrinks by one in every 32 slots, so an hour's lasts 32
// hours. Meanwhile tallyrod_ledger_clock_lag_slots is above 0, and each validator stores its clock's time for each new record. verdicts
// shows the time by which the witness count of validators had the record, or the slot's if fewer report one. That time is not proven. A
// stored vote is never repeated, whatever the clock does. So a validator that voted on a branch of its own while it was both cut off and
// ahead reports that slot, and does not vote until the ledger reaches it. A validator with an old disk relies on its clock and its peers'
// slots.
//
// A step back of the clock, or forward during a lead, can hide a pause of the process. The validator then signs no status for relays until
// a quorum with agreeing clocks has confirmed its slot.
//
// # The mempool
//
//   - a log's first evidence: arrival. Waiting writes: 4 blocks per log. When it is full: 429.
//   - server, aggregators and owner; their further evidence counts as another sender: the sender with the fewest writes in this block
//     first, up to a quarter of a block each. Waiting writes: 4 blocks per sender, 16 in all. When it is full: The largest sender's newest
//     transactions are evicted.
//   - direct attestations of the latest log: arrival. Waiting writes: 4 transactions per sender, 16 blocks in all. When it is full: 429.
//     Nothing is evicted.
//   - all other traffic: arrival. Waiting writes: 4 blocks per log, and 4 of unrelated writes. When it is full: 429.
//
// Registered senders leave up to 8 writes of a block to waiting direct attestations, and at most half of writes_per_block − 80. Remaining
// capacity goes to what the quotas held back. A transaction that lacks only capacity waits, for at most 2,048 slots; one without an effect
// is dropped. Submitting one whose effect the ledger already has succeeds and uses no capacity. Orphaned transactions return first in their
// class, up to 32 blocks, of which anonymous senders can use 16.
//
// A validator keeps the last 16,384 distinct views of valid direct attestations, also of refused ones, for 2,048 slots. Every aggregator
// reads them once a second, so a full direct lane prevents no conviction.
package consensus
