# Forced deletions in the deterministic simulator

**Problem.** The simulator forced deletions with one call that never ended. Publishers, restarts, restored stores and successor logs met the forcing only in the outbox's model, whose members and servers are stand-ins.

**Decision.** The workload `deletions` gives the simulator's writers a driver for the rounds. One to three of them put, delete and cancel one key, with and without conditions, through the real outbox, session, members and servers. The provider refuses them for up to 25 s, delays the members' copies, and applies kept writes and copies later. Clients crash, also between a copy's signature and its commit, and restore old stores. Every second seed has a publisher whose key is rotated. Every third has a migration, through which running calls continue.

| Check | Rule of the outbox |
| --- | --- |
| A copy is stored before it is offered | 10 |
| Without faults, no record outlasts a deletion that may replace it by 9 s | 11 |
| An operation applies once, also across logs, and meets its condition. It neither replaces nor is offered over a write that began after its call | 12 |
| A client's writes apply in the order of their calls | 13 |
| None applies after it has failed, and each has an outcome in the end | 14 |

`deletionMutants` has 12 mutants, at least two for each rule but 13, which has one. Each is caught within 30 seeds.

## What failed first

Random calls alone missed 6 of 12 mutants in 120 seeds. A session rarely lasted 9 s, and the key was rarely left alone for that long. Seven schedules of one deletion each now take two seeds in nine. The mutant that lets earlier writes be signed again is left to the model.

## What is still a stand-in

| Part | In the simulator |
| --- | --- |
| The registration | The trie has one leaf, so each node derives the registration from the size of its log. It is never deleted, so no revocation is forced, and the owner repeats no voided deletion |
| The migration | It takes the record of the largest last head, and applies the first valid copy that a member holds. The planner does not run, and there is one successor |
| The provider | It has one valid log. Forks and forged answers beside a writer's forcing are only in the model |
| The client | Its store and its signer never fail, and it has one key |

## Failing seeds

Of 20,000 seeds from 5000000 on, 10 failed. Each was a fault of the simulator. `oracle_test.go` has a test for each cause.

| Report | Seeds | Cause | Change |
| --- | --- | --- | --- |
| A client drops a pending write whose version no other client holds | 5004680, 5005767, 5010009, 5010097, 5012936, 5017079, 5017658 | Another client had written a version that the write did not know, so rule 5 failed it. The client reported that only after a search, and a new call had taken the write's version meanwhile. The check looked only at the holder of that version | A failure requires another client's write above the version for which the write was signed |
| A record outlasts a running deletion by 9 s | 5007793, 5013735 | The seeds drew no fault, but lost 60% of the client's requests. None of five rounds had 2f + 1 answers, which G1 assumes | The 9 s restart with each round that reaches fewer correct members |
| A client of the successor keeps a pending write | 5015522 | A lagging validator gave it the retired log's status. The simulated client took any other log's status for the retirement of its own. Both SDKs keep the logs apart | It ignores the status of an earlier log |

The first check is now stricter where nobody holds the write's version, which it used to accept. Two wrong versions of it failed 18 of 1,500 seeds:

- A revoked key's deletion takes the current registration version from the members, so the check must compare the signer too.
- A stopped write's known version still rises behind the client's own forced deletion, so the check must use the one for which it was signed.
