# What a restore of the voters cannot do

`TestRestoreAfterProcedure -all-procedures` takes a backup, runs one of 12 procedures and restores the voters, under a load that overwrites small and large values.
On 3 shared cores, service resumed after 1.1 to 6.1 s in 11 of them. After four rebuilt aggregators, `status` named a migration in that time, and the migration kept every confirmed write. `TestRestoreAfterRotation` covers a key rotation, without load. `replace_2_servers` was added later. A restore across an upgrade needs an earlier program, so it is `TestLoadedClusterUpgradesAndRestoresItsVoters`, which runs beside the upgrade test.
The runbook's remedies for a replaced majority and for larger abandoned stores were each followed once on real processes.

## An honest provider can be `unverified`

Take members A to D, and a proposal P that only A holds.

- In the first run the provider is honest. Its voters are restored while A is unreachable, and continue with B, C and D. A returns, and D becomes slow or stops, so the next head that B and C cosign gets no quorum.
- In the second run the provider cheats. It gives P to A, has B, C and the faulty D confirm a head of another branch for a victim, and never commits to it. D tells nobody else.

B and C receive the same messages in both runs: a valid proposal from A that their logs lack, no commitment that reaches it, and nothing from D. If they report nothing, the confirmed head is never audited. If they report `overdue`, the first run is `unverified`.
So no rule of the members separates the two, and a signed statement that a restore has happened is one that the cheat would sign too. A split of two against two is the same pair of runs, with D showing its peers P instead of nothing.

The argument assumes that a confirmed head must be audited even if its client never attests. The first attestation of that head would tell the runs apart. Both ways to give that up were tried, on the 60 seeds of the simulator's `proposals` workload:

| Rule of B and C | The expected failure | The cheat |
| --- | --- | --- |
| Report neither `overdue` nor `ok` | Passes | Seeds 2 and 19 have no verdict after 6 epochs. That would also hold up the verdicts of clients that have attested |
| Report `ok` without the cosigned head | Passes | In the same seeds an epoch is `consistent` without a confirmed operation |

Either is worse than a false alarm that a later epoch covers. That leaves the provider's side:

| Attempt | Result |
| --- | --- |
| Abandon nothing that is still in transit | Built: [the fence](bug-late-page-splits-the-log.md). It removes the cause of the only split that was seen without a deliberate partition |
| Wait for every member before serving | No proposal is abandoned, but one dead or faulty member blocks every cold start. The voters wait 2 s |
| Add ticks until a commitment passes P's size, which ends its effect | With A on another branch and D silent, only two members cosign, so there is no checkpoint to commit |
| A leaves its branch at the voters' word | A cheat could then have one member cosign two branches, and confirm both |

The verdict is `unverified` and never `convicted`, and a later `consistent` epoch covers it once D returns.

## Open: the voters cannot go back, or skip ahead

| Case | Why | Remedy that `status` names |
| --- | --- | --- |
| No member retains the entries after the backup | A load is a Raft entry, so it cannot be a listing of the directory | Newer disks, or a migration |
| The backup has a batch that was never committed, or an abandoned branch | The new leader commits and applies its Raft log before it loads, and a store cannot undo that | A migration |

The second case needs a change of leader just after the backup, or two restores. It ends 2 of 100 seeds of the simulator's schedule "all disks from a backup", which restores twice. Seed 7000546 of the default workloads shows it too: the second disks hold two entries that were never proposed.
Discarding the uncommitted end of the Raft log would avoid it. But a voter cannot tell a restore from a power loss, after which that end holds up to a second of confirmed entries, so every such start would depend on a load. It was not built.

### A prototype that loads a listing

Both cases have one cure, so neither is impossible to fix. In a prototype of 80 lines, one voter loaded the listing at the saved head with its values, copied the log's hashes, and took a new Raft position of a later term. A file in its data directory was the trigger. Each row is one run on real processes.

| Case | Result |
| --- | --- |
| Pruned entries, and the other voters keep running | Deadlock. They elect the new history and then find theirs abandoned. Only a recovering voter can be superseded, so they wait for a serving one, and the leader waits for their roots |
| Pruned entries, and all voters restart | Service resumed. The others were superseded and took snapshots |
| The same with a bucket | Service resumed after 5.6 s |
| An abandoned branch, and all voters restart | Service resumed after 2.9 s |

In the last three, a client with an old view could read, and the history had no violation. What the prototype lacks is a safe trigger:

- A follower that merely lags also finds its next entries pruned. With a later term and no entries, it could win an election and make a serving cluster's disks look abandoned.
- A leader that restarts to load loses the lead, and its successor would start a second listing. The first row shows that the others must also be made to give up their stores, which takes a new kind of Raft entry.
- The listing, its hashes and its Raft position must replace the store at once. They are three commits now, and a server copies missing hashes only from its peers.
- A listing has no entries, and would supersede the newest disks if an operator brought them back later.

That is a new way to delete every voter's disk, and the simulator's servers cannot load a listing, so nothing could check it. It was left out. A migration loses no confirmed write in either case.
