# Entry format 2

A write of format 1 signs only its version, so a second write of a key cannot be sent before the first has applied: it could apply over another client's record. Format 2 lets it name that record.

| Question | Choice | Rejected |
| --- | --- | --- |
| How a write shows its format | A write nonce above 2^52, so the existing binding check also checks the format | A new entry version, which needs a second check and a new descriptor version |
| What a predecessor is | The record hash, with the signature | The hash of the signed fields, which was tried first because a client could then sign a chain in parallel. A trie leaf has only the record hash, so each node would read the previous record for each write, and a snapshot's link often lacks that record |
| Where the activation is | A tombstone in the state, held like a registration, so snapshots and rebuilds carry it and no node needs a value | A flag outside the state, which evidence cannot prove |
| When evidence proves the format | For a write of format 2, unless the descriptor has that format | Always. A write that is invalid under format 1 stays invalid after an activation, and released clients cannot decode the proof |

Nothing here was measured. No command creates a log of format 2 or writes an activation yet.
