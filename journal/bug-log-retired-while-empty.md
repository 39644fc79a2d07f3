# A log that was retired while empty stayed `unverified`

**Symptom.** In the simulator, the owner retired a log before its honest servers had a first checkpoint. Every later epoch of that log was `unverified`.

**Cause.** A verdict needed a commitment, a checkpoint needs cosignatures, and the members of a retired log give none.

| Option | Assessment |
| --- | --- |
| The servers sign one unconfirmed checkpoint after the retirement | They may be gone, and a restore could then convict them |
| The contract decides such an epoch from the bundles alone | Only an `ok` report says that its sender holds no view, also none that it had before it lost a disk |
| Members report `ok` on the empty head (chosen) | No encoding changes, and the verdict has 0 audited entries |

The contract takes that report only while the retired log has neither a commitment nor an open view. A member posts it only while it knows of no checkpoint and no confirmed head, so a later view makes the log `unverified` again.
Such a verdict completes no handover, because it does not show that the new members have the initial state.

**Tests.** `TestLogRetiredWhileEmptyIsConsistentUntilAViewAppears` and `TestRetiredLogWithAnUncommittedCheckpointIsNotEmpty`. The simulator reaches this state too rarely for a mutant.
