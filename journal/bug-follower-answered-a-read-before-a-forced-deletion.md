# A follower could answer a read that preceded a forced deletion

Found by CI, and analyzed in an independent, model-run test.

**Symptom.** In one run of `forced.test.ts`, the first read after a censorship returned the deleted record as confirmed.

**Cause.** A replica refuses its held calls if it applies a forced deletion while its confirmations are overdue. It took that from `HasQuorum`, which the leader's announcement sets, also before a follower has applied the cosigned entries. The cause is inferred from the code. A test of the core reproduces that order, but no run of processes has.

**Fix.** A replica is overdue until its own log contains a quorum for its overdue heads.

**Rejected.** Refusing the held calls at every forced deletion, or the reads of its key. A faulty member can submit invalid deletions, and so could fail reads at will.
