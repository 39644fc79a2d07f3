# Restored voters repeated a Raft term

**Symptom.** A read replica kept unconfirmed entries while the voters were restored. It later exited as corrupt, until its data directory was deleted.

**Cause.** The voters elected their leader in the term of the abandoned entries. Raft takes entries of equal term and index to be equal, so the replica appended the new history to the old one and computed another root.
The leader raised its term only before it loaded entries from the aggregators, and here there were none.

| Option | Assessment |
| --- | --- |
| A diverged replica replaces its store if its own entries were unconfirmed | Hides real corruption, and Raft would still mix two histories |
| Add the log's size to the term at every cold start | Two starts from one backup still get one term |
| Add a random number | Unique, but the abandoned history has the higher term in half of the cases in which it had a cold start too |
| Add the clock | Overflows 2^53 after 5 cold starts in microseconds, and collides in seconds |
| The term is the start time of the last voter, in microseconds (chosen) | The recovery answers already carry that time as an incarnation, so all voters compute one term and the start needs no further election |

If the known term is above the clock, the new term is the next one with the low 20 bits of that time. So a clock that was set back costs the order of the histories, but not their difference.

The raise before a load is deleted. With the new rule, none of 200 simulator seeds caught its mutant.

**Tests.** `TestReplicaReplacesItsStoreAfterARestoreWithoutALoad`. The simulator requires one leading process for each term across all restores, which the mutant `cold_start_repeats_a_term` violates.

The schedule "two candidates of one term" restarts two of three voters, which is now a cold start and hid the mutant `vote_in_the_recovered_term`. In half of its runs it now restarts only the leader.
