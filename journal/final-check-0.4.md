# The independent check of release 0.4

**Problem.** The simulator runs the cores without their drivers, and `tallyrod check` shares its authors' assumptions. A model that wrote none of the code therefore listed the promises of the requirements and the manual, recorded real clients under faults, and checked the records with its own program.

## Method

Each procedure starts 7 validators, 3 servers and 4 aggregators as processes with default settings, so an epoch lasts 30 s. Six Go clients, four TypeScript clients on Node.js and a gateway share 60 skewed keys, and one client writes batches to 2,000 more.
They use every confirmation policy, both transports, the fallback, conditional writes, deletions and values on both sides of 32 KiB. A tenth of the calls have a short timeout, and three clients are killed or closed every 4 to 25 s.
An observer copies the log and reads every ledger record from every validator. After the faults, each outbox is drained, and new clients of both SDKs and `export` read every key back.

| Procedure | Faults |
| --- | --- |
| Server faults | The leader is killed, paused, partitioned, and restarted with an old and an empty disk. Then all voters pause for 7 s, all get old disks, two get empty ones, and all get empty ones. The edge is killed, and the ledger forks three times |
| Auditor faults | Aggregators and validators are killed, paused, partitioned, and restarted with old and empty disks. Then two aggregators are down, the ledger refuses writes for 32 s, and every node restarts. Two forks |
| Cheating provider | A proxy with the signing key serves deleted and replaced records to victims of both SDKs under each policy, during a 6-block fork. An aggregator loses its disk within 0.3 s. A migration without the old servers follows |
| Change of aggregators | All four are replaced, with a fork. When the first old member stops, an old member and the leader are killed and the ledger halts for 8 s. Afterwards all voters lose their disks |
| Forced revocation | The servers refuse a publisher's revocation for 62 s while two thieves write. An aggregator loses its disk just after the offer, and the ledger forks twice. All aggregators restart during a second refused deletion |
| Migration under censorship | The same refusal never ends. An aggregator is killed at the retirement |
| Revocation in a handover | The refusal starts 4 to 9 s before four new aggregators take over. All voters then return to disks from before it |
| Key rotation | A migration to the same hosts, with a fork. One aggregator loses its disk as it moves |
| Owner rotation | The online key is replaced during a fork while two thieves write. All voters then return to disks from before that policy. The roots sign a migration |
| Migration | At the retirement all servers, an aggregator and the command are killed, and the ledger forks. The successor's leader loses its disk |

The checker is Python and imports nothing of the product. It recomputes the log's Merkle roots, and takes the log as the witness of linearizability: each result must equal the log's state at its head, and the positions must respect real time.
A second check uses only versions and times, so it also covers the gateway, the fallback and a migration. The recorder uses the product's decoders and its verification of finality proofs, and `tallyrod verify` judges the evidence.

It makes 34 checks. To show that it can fail, each run also plants 36 violations in its own records, one at a time and at least one for each check.

## Runs

One shared 32-core machine ran all procedures, three or six at a time, at a few hundred results a second each. A result is one key that a call read or wrote.

| Commit | Procedures passed | Results, and TypeScript's among them | Longest time to a verdict | Cheat to final conviction, with a fork | Planted violations found |
| --- | --- | --- | --- | --- | --- |
| `dfe3df36` | 7 of 10 | 247,076; 31,214 | 69.3 s | 12.1 s | 24 of 36 |
| `8f4512e3` | 10 of 10 | 291,143; 34,176 | 55.0 s | 12.1 s | 36 of 36 |
| `da6656cd` | 10 of 10 | 249,417; 34,396 | 49.9 s | 12.2 s | 36 of 36 |

The time to a verdict omits ledger outages, stopped validators' slots, withheld deletions and the time without a quorum of aggregators. No run had a stale confirmed read, a lost confirmed write, a changed verdict or a conviction of an honest provider. No epoch took more than 226 ledger writes.
Only victims with the policy `background` accepted a stale read, marked as unconfirmed, and a conviction named their key.

**The failed run.** Other programs stalled the disk for minutes, so that reads took seconds without any injected fault. In two procedures, verdicts, outcomes of writes, `Close` or the return of service were late. Those were not examined further, and passed later without such a stall.
The third ended with a [split log](bug-restore-during-a-slow-replay.md), which was a bug. The records of two of them were too short or sparse for 12 of the planted violations.

Rehearsals on earlier commits found [three kinds of write that stayed pending](bug-writes-that-stayed-pending.md). They also corrected the checker, which had expected more than the product promises. The manual lacked the second point, and now has it:

- A thief's put that starts during a withheld revocation can apply just before it. The order is linearizable, and `--delete-records` removes such records.
- An unconfirmed write at a migration may end `superseded`. So may a pending one: 5 to 32 writes did in each migration of the last two runs.

## The promises that the third release weakened

| Promise | Now |
| --- | --- |
| `consistent` implies that the aggregators hold the values | True again |
| Slow links make no honest provider `unverified` | True again, unless it sets `signs_unconfirmed` |
| An omission has one deadline | True again |
| Lost voter disks need no migration | True again while the aggregators retain the entries |
| No rollback reaches the application, also through the gateway | True again under the default policy. The others still remember only so many keys, and a read that misses an unconfirmed write leaves no evidence |
| A verdict within 2 epochs, without exceptions | Stays weaker, because a verdict needs 2f + 1 members that keep up |
| Servers restart without the aggregators and the ledger | Stays weaker, because a restart looks like a restore |
| Few causes of `superseded` and `withdrawn` | Stays weaker, because a pruned entry shows nothing and a signature cannot be revoked |
| `GetIfChanged` skips values after a migration | Stays weaker, because a version can name another value there. `GetIfValueChanged` does skip them |
| A read without a deadline is short | Stays weaker, because padding looks like a large value on a slow link |
| A key rotation on the same hosts is brief | Stays weaker, because an aggregator audits one log |

## Not checked

- Scale: 300,000 clients, 64,000 operations a second, 100,000 attestations at one boundary, 31 validators, and a cost that stays constant over a long history.
- Cheats other than stale reads on a private branch and refused deletions. That includes reordered or dropped writes, withheld logs, and withheld or forged owner policies.
- Lying aggregators or validators, several aggregator groups, and `signs_unconfirmed`.
- Power loss, which drops unsynced writes; full disks, clock steps, slow links and pruning.
- That an orphaned attestation is reposted. The check sees only that every epoch gets its verdict, and counts each session's attestations without proving their inclusion.
- The conviction within 10 s without a fork, browsers, phones, cancellation, operation and value proofs, `history`, `watch`, `import`, the mirror, object storage, upgrades, and the limits of input and overload.
