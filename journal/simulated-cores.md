# The server, the client and confirmation in the simulator

**Decision.** An honest provider is 3 or 5 voters and up to 3 read replicas that run the `replication`, `sequencing` and `cosigning` cores. Clients run the `session` and
`outbox` cores, and aggregators select their sources with `follow.Selector`. Only the cheating server and the faulty aggregator are models. Random faults search for
unknown defects; one directed schedule per recovery rule shows that the rule is needed.

## Design

- **Time is in milliseconds.** The earlier step of 50 ms was too long for a Raft round inside a hold of 250 ms.
- **G3 is checked at each signature.** A checkpoint that is not on the one signed log is a violation, whether or not anybody posts it.
- **G8** compares every pair of confirmed operations by branch, version and real time, and counts a confirmed view as attested. One of the owner's last heads must contain it (C8).
- **G9** records when each aggregator first held evidence or the retirement, and refuses a confirmed call that started after f+1 did. A distant view and an overdue value count likewise (C2).
- **Directed schedules are coroutines**, resumed every millisecond. They stay within A5, so the unmodified code must pass them.
- **A run ends when its messages multiply.** Two Raft mutants made leader and follower exchange ever more messages, and ran for over 8 minutes before this limit existed.

## Defects found

| Seed | Defect | Outcome |
| --- | --- | --- |
| 21851, and as a replica that never hears the leader, 62326 and 96056 (3 of 96,000) | The voters' configuration changed while a new cluster was starting. Two groups bootstrapped with different voter lists, both were majorities, and both signed: G3 | Fixed. It is now a schedule and a mutant |
| 448 (10 of 96,000 had this verdict) | An epoch stayed undecided because one aggregator was isolated. After each ledger outage the healthy ones reported `overdue` at once, the counts added up, and an honest provider was `unverified` | Fixed |
| 74601 (1 of 100,000) | A voter's demotion committed on the leader and the leaving voter while the other one lagged. The leader lost its disk, recovery asked only the two voters, and applied entries were lost with one disk | Fixed: the leaving voter's acknowledgment does not count for that entry or later ones (`replication/demotion.go`). It is now a schedule and a mutant |
| 5901 (1 of 100,000) | Two voters were replaced at once. The current one was demoted before the stopped one, so only the leader held a signed checkpoint's entries | Fixed: a lagging voter leaves first |
| 31656 (1 of 100,000) | A read replica's old disk listed it as a voter, so it refused relayed appends, and an idle leader never sent others | Fixed: a recovery query takes its sender out of its relay group |
| 67 of the `cluster` workload | With 3 voters, one corrupt replica and one that needs a snapshot block each other for ever | Accepted: two of three voters have failed, and refusing is safe. The simulator performs the operator's repair in this case only |
| 19 | Two writes of one key leave in one lost request. Another client takes the first version, and the resent second write replaces it | Linearizable, because the outcome was unknown. The check exempts writes that left behind an unresolved one during their call |

These seeds belong to the workloads of their time. Failures that were the simulator's own:

| Failure | Correction |
| --- | --- |
| A replacement was scheduled after the timeout for progress | The slot is drawn within the faults |
| No conviction although every aggregator got only the side branch and probes were refused | That server withholds its log, so `unverified` is right |
| A validator that had voted with its clock an hour ahead lost its disk and voted for an earlier slot | The rule check forgets such votes with the disk. A2 counts that validator as faulty, and G4 is still checked |
| `consistent` after the successor was final | It was on a minority branch without the registration, which cannot become final |
| No conviction within 8 blocks | That cheat causes a 6-block fork without transactions, which now extends the timeout by 7 |

## Rules that random seeds do not show

| Rule | Schedule | Violation without the rule |
| --- | --- | --- |
| No vote in the recovered term | A leader restarts before it has synced an entry of its term, while the one voter with such an entry loses its disk. It then votes for a second candidate of that term | G3 |
| The aggregator syncs | Every aggregator loses power just after it has acknowledged a distant view | G2 |
| The aggregator recovers | Each loses its disk once the previous one has recovered, which exceeds A4 | G2 |
| Cosigned heads extend the recovered views | Two cosigners of the main log lose their disks in turn, also beyond A4, and replay a shorter branch | G8 |
| No `ok` with overflowed views | A conflicting view is on disk behind 100 valid ones, and the entries arrive after the epoch has closed | G2 |

The first had survived 60 seeds, and an argument said that it was redundant: a leader of that term is in the floor. That was wrong, because the leader's entries need not be on any voter's disk.
Two leaders in one term were not enough either. With only the empty entry in flight nothing differed, and with a batch at the read replica alone that replica stopped. The batch must also reach the voter.

Six mutants are caught only by a rule check, and three of the server's as a lack of progress.

| Mutant | Why no guarantee breaks |
| --- | --- |
| A signature during recovery | Such a head is committed and agreed all the same. No G3 violation in 100 seeds |
| A validator's vote after a restart | It matters only after a disk loss, and A2 counts that validator as faulty |
| A vote that ignores earlier votes | G4 needs two justified branches whose certificates are withheld in turn. That schedule was not built |
| The bundle quorum, a decreasing acknowledgment epoch, a deadline of one block | Other defences overlap them ([deterministic-simulator.md](deterministic-simulator.md)) |

Edges are not simulated. They have no core and no state, so a model of their subtree would run none of their code.

## 100,000 seeds

Seeds 0 to 99,999 at commit `94a2238`: **0 violations**. Forty 8-core machines took 96 to 171 s each. Three earlier runs of these seeds found most of the defects above;
in one, 421 seeds panicked in the simulator's own adversary, and in two, one machine's share did not finish.

| | Count |
| --- | --- |
| clusters of 3 voters, of 5 | 26,669; 12,085 |
| random losses of a replica's disk, voter replacements | 30,027; 4,598 |
| clock steps of replicas, of validators | 55,684; 17,022 |
| clients | 3,783,179 |
| confirmed calls under `require`, `wait`, `background` | 1,076,753; 1,094,407; 668,243 |
| final verdicts: `consistent`, `convicted`, `unverified` | 218,354; 160,666; 73,247 |

All 71 mutants were caught at that commit, in at most 143 s with one workload on each of four 8-core machines. The latest first catches were seeds 270 (`C3_no_view_query`)
and 331 (`C1_cosigns_before_the_replay`); any change to a core moves them, so the suite allows 800. The default test took 50 s on 2 cores.

### After the datagrams, the faster elections and the new pacing

The same seeds at `072e60c` gave two violations. At `0ea24c1` they gave **0**, in 215 to 344 s on each of twenty 8-core machines.

| Seed | Violation | Outcome |
| --- | --- | --- |
| 41450 | A cheated epoch had no verdict after 2 epochs. A new member counted the time before it joined as its own delay, and the provider kept it behind, so that allowance never ended. With one faulty member, only two reported `overdue` | Fixed: the allowance ends once f + 1 members report the epoch. Letting it decay with each catch-up was rejected on paper, since the provider sets that pace too. Two such members beside a faulty one can still defer, for up to 4 epochs |
| 12135 | An aggregator recovered without a view that its peers held only on disk | The check was wrong, and had just stopped skipping overflows. Such a node reports no `ok` and goes on asking; the check now requires the latter. A second reader accepted both changes |

At `28a7ee6`, which changes the SDK's direct posts, 57,000 of these seeds gave no violation. They ran mostly in batches of 500, a few of which failed the coverage assertion for a rare tactic.
