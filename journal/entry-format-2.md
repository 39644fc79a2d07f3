# Entry format 2

A write of format 1 signs only its version, so a second write of a key cannot be sent before the first has applied: it could apply over another client's record. Format 2 lets it name that record.

| Question | Choice | Rejected |
| --- | --- | --- |
| How a write shows its format | A write nonce above 2^52, so the existing binding check also checks the format | A new entry version, which needs a second check and a new descriptor version |
| What a predecessor is | The record hash, with the signature | The hash of the signed fields, which was tried first because a client could then sign a chain in parallel. A trie leaf has only the record hash, so each node would read the previous record for each write, and a snapshot's link often lacks that record |
| Where the activation is | A tombstone in the state, held like a registration, so snapshots and rebuilds carry it and no node needs a value | A flag outside the state, which evidence cannot prove |
| When evidence proves the format | For a write of format 2, unless the descriptor has that format | Always. A write that is invalid under format 1 stays invalid after an activation, and released clients cannot decode the proof |

## Evidence

The first draft added a third state proof to all evidence against a write of format 2. A provider could then have made its conviction undecodable for released clients, by one such entry in a log of format 1.
Released verifiers convict a write of another nonce without reading its `key` proof, so that field now carries the proof that no activation exists. The third proof appears only in an upgraded log.

The draft also let the offline verifier apply the earlier rules, since a verdict file does not say which were active. Colluding validators could then have convicted any upgraded log with a file that verifies.
The verifier is now strict. The cost is that a conviction from before rules version 4, for an entry that happens to decode as format 2, needs the earlier release's `verify`. The contract still replays it.

A genesis file with a write nonce fails the released validation. So no released validator, which would take a chained write for a malformed entry, can join a new cluster, and only the activation needs a check of the rules version.

## Chains that arrive out of order

| Option | Problem |
| --- | --- |
| Refuse, and let the client resend | Each refusal costs an inspection, and every later write of the chain is refused meanwhile |
| Submit again after the refusal | Newer requests of the chain get ahead of the repeated one, so a steady stream never recovers |
| Keep the order of one replica's submissions | Their signatures are checked by different replicas, and a hedged request goes to another origin |
| Hold until the previous version is applied | One request of a key per commit |
| **Hold, and release a whole waiting chain into one submission** | Chosen. A request waits for at most one more commit. A large request has its own submission, so it ends a chain |

## How a writer learns of an activation

The ledger's status cannot say it, because the log alone decides an entry's format. A writer reads the activation key with its first version read and with each inspection, which follows any refusal.
It adopts the nonce only from a confirmed read. An inspection that began earlier is discarded: it may show a state in which the old signature can still apply, and signing again for another version would then apply the write twice.
