# Only the ledger replaces aggregators

## Problem

Rules version 3 scheduled the owner's list at once, and the old members stopped at its first epoch. A list that never started therefore stopped the service, so the owner could *correct* it.
A correction was safe only if the list had signed nothing. A takeover during a ledger outage had to sign without a final start. To tell the two apart, the old members cast commits and aborts: a second agreement protocol, without rounds.

Its open defects were not local. With lost disks a list could both confirm writes and be corrected. Split votes allowed neither. A correction left a gap in the sequences, which kept the corrected list from cosigning, and
`configure --wait handover` took a correction for its own success. The entries `bug-commit-*`, `bug-replaced-disks-erase-commits` and `bug-absent-member-prevents-aborts` are earlier patches of the same protocol.

## Decision

A list is only proposed until a quorum of each changed group reports its start, and is irrevocable afterwards. One final block then stops the old members and starts the new ones. See [the rules](../docs/contract.md#handovers).
Nothing is decided outside the ledger, so a lost disk loses no vote. The price is that no takeover happens while finality pauses. The old set goes on instead.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is the proposal? | In elements of size 0 and number 0 of the state's extension. Released decoders take them for start votes of configuration 0, which have no effect | In `Configurations` with a distant first epoch: released clients trust the cosignatures of every scheduled list |
| What prevents the replay of a replaced proposal? | It keeps the sequence, and needs a greater `first_epoch` | A new sequence each time: the search of configuration records and the check for reused signing keys need consecutive ones |
| What does a start name? | The proposal's hash | Its sequence: a member that had started in group 1 of one proposal would count, without values, for group 0 of the next |
| Which block activates it? | The first whose height plus k is at the end of the previous window. Cosignatures and acknowledgments then move together | The first block of the epoch: with k below W, its proof cuts the last window short |
| When is the start reported? | In the last k + 12 blocks of an epoch | At once: the takeover is no earlier, and the list is irrevocable for up to an epoch longer |
| How does a server get the proof? | Any node without a new final block for 2 intervals polls the others | A field of the cosign response: edges and aggregators need it too, and that response is on the hot path |
| A second change during a handover? | Allowed. Every listed earlier group hands over | Waiting for a consistent verdict: a provider that stays `unverified` could then keep a list in force |

## What the plain rule misses

- **Acknowledgments cannot wait for the proof.** The first plan kept the old members in their last epoch until they had it. But a client raises its epoch from the aggregators' tips, and then skips the old group.
  So a new member acknowledges once the schedule is final, which is safe because it is irrevocable.
- **A pause of finality ages the old set in the client.** A client distrusts a configuration that was replaced two epochs ago, and took the epoch from the tip, while the old set was the only one to cosign. Boundary answers therefore stay at the first epoch of a configuration that is not active.
- **The proof must be stored, not only the stop.** One member can be the only witness. If it restarts in an outage while another is down, neither set has a quorum (mutant `proof_is_not_stored`).
- **A lost disk loses the stop.** The node could follow lagging validators and resume. A peer with a later active configuration therefore does not count for its recovery (mutant `recovery_ignores_a_stop`). A faulty peer that claims one only excludes itself.
- **A member of both lists recovers from the active one.** With abcd replaced by abef, a and the recovered peers b, c and d need not hold what a, e and f have confirmed.
- **A replaced member recovers from the final state's list.** The first version used the tip's, where the handover can already be complete. During a pause of finality, wiped old members then never recovered, and a restarted new one waited for them.
- **A last head is no view.** It may have only a proposal, so it cannot convict, and an unsigned one may be a lie. A peer counts once the log contains its head, which makes a liar a silent member.
  An `ok` report needs those heads with their values. If f + 1 stay missing for half an epoch, the epoch is `overdue`; without that, a provider that split the two sets prevented every verdict.

## Measurements

One run of the manual's procedure with 15 processes on 4 shared cores, default ledger parameters, 500 reads and 100 writes a second, before last heads were compared: `configure --wait handover` took 72 s. All 78,000 operations were confirmed and audited,
also after a second old member was stopped. The slowest read took 102 ms and the slowest write 151 ms. The third release's `get` and `status` succeeded 125 times each meanwhile.

The simulator's first check of `recovery_ignores_a_stop` waited for a cosignature, and missed the mutant in 100 seeds. It now checks the recovery itself.
The mutant `every_summary_counts_for_closed_epochs` was deleted: its trigger was a long handover, in which nothing is `overdue` any more.

## A new client in a ledger outage

A client accepted a relayed change of members only after a status check. Without validators it went on trusting its genesis file's members, and so refused a list that kept three of those four.
Each quorum of such a list has f + 1 members of the genesis file, so the stricter rule protected nothing that the client did not already assume. It still refuses a second relayed change, and one that keeps fewer than 2f + 1 members.
After those, a new client needs the validators or a newer state: nothing else shows that its list is not an old one with leaked keys.
