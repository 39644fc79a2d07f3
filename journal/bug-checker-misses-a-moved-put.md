# The checker reported a version that no client wrote

**Found by** a full-size run with a power loss, and reproduced by an independent, model-run test of the core.

**Symptom.** After an outage in which a deletion was forced, `tallyrod load` failed `linearizability`, G2 and G8 with "implies version 587915, which no client wrote". The servers were right.

**Cause.** A pending write can get another version after its call has timed out, as when it moves above its client's forced deletion. The history had the version of the call's end. G1 also looked up the write's states by that version, so it never checked that such a write was saved or read back.

**Fix.** A failed write and every write state now carry the operation ID. The last state with the same ID, client, key and value gives the write its version. The drain records the writes that are still pending, because a change of version alone is no event.
A call that succeeded or proved a conflict keeps its version. A write has one version in the check, so one that applies with both is still a violation.

| Option | Result |
| --- | --- |
| Match by client and value, with no new field | Deletions have no value, and they move too |
| Record the write only once it is resolved | A killed process would lose it |
| Match by operation ID | Chosen |

**Cost.** A write state takes 56 bytes in memory instead of 48, and 50 more in `history.jsonl`. The field is optional, so earlier histories are checked as before.

**Tests.** `TestWriteThatGetsAnotherVersionAfterItsCall`. Nine of its cases plant a fault: another ID, client or value, a conflict, a skip without a deletion, a read before the call, two applications, a loss after `saved`, and a write that stays pending.
