# Changes of stored formats up to version 0.4.0

Every release must open all that an earlier one stored, and none can be downgraded. So formats gain optional fields and new kinds of keys, and only a few are converted at the first start. This is the list since the first release (`ec8cefd`), through the second (`6f73e8b`) and the third (`34a6334`). [Stored formats](../docs/formats.md) describes the present.

| Data | Addition |
| --- | --- |
| Validator's `ledger/` | The upgrade transaction, the contract state of rules versions 2 to 4, `start` and `abort` reports, reports without values, and in `depth` mode votes and proposals. The second release cannot execute version 3 |
| Log and records, also a mirror's | Layout 2, with a commit log. The first start copies up to about 32 MiB of entries there, and survives a power loss. The layout has version 127 meanwhile, which earlier releases refuse. History pages are unchanged. A snapshot without an agreed root has the frames `t`, `u` and `r`, but only on a route that earlier releases do not use |
| Aggregator's audit state | Key kind `o`: the latest final owner policy, and the log's size at its arrival |
| Both SDKs' outboxes | A flag for a deletion with a forced copy; in TypeScript a trailing field |
| Aggregator's audit state | Key kind `m` for the minimum read size. A pending deletion has the log's size when it became overdue |
| Server's `raft/` and `directory/` | Submissions with references in place of values over 32 KiB; key kind `p` for the values that they pin |
| Server's `directory/` | The Raft metadata of a new cluster has version 2: an 8-byte cluster ID, and then version 1. An existing cluster keeps version 1. The key of a pin also has its write's key hash and version |
| Server's `raft/` | Batch version 3, in which a reference has an availability certificate. Batches with large values or plain references still apply. A proposal that starts with a zero byte and version 1 has entries loaded from the aggregators |
| Server's `directory/`, aggregator's `log/` | A pin has its publisher's name after the value's length |
| Aggregator's `audit/` | Key kinds `c` (cosigning state), `d` (forced deletions), `n` (present until a node with an empty disk has caught up), `q` (cosignatures of a retired or overdue log), `s` and `x` (overflowed views), `k` (the proof of a takeover), `t` (votes of the third release, now ignored), `y` (receipts) and `z` (last height) |
| Go SDK's `state.db` | Withdrawn, queued and unconditional writes; more than 64 receipts with an attestation. Unreadable for the second release too: a write's known version, its receipt in an earlier log and five more flags. Unreadable for the third: a stopped write, the versions that the original of a copied store may have sent, and those of a write's chained signatures. A checksum of all entries is added at the first commit |
| TypeScript SDK's store | Three write states, and a write's predecessor. Unreadable for the second release too: a write's sequence number, known version, receipt in an earlier log and two flags; an `unverified` verdict; version 2 of the IndexedDB database. Unreadable for the third: eight more flags, the versions to search and those of chained signatures; removed writes under `archive/`, in place of `outcomes`; version 3 of that database. A state directory has a checksum entry, a `checksum` file with the number of commits at the last open or close and, for the original directory alone, at the last commit, and an empty database `guard/` for its lock |
| Attestation file | `receipt`. A file without it does not prove its operation, and `verify` exits 1 |
| `node.yaml`, `client.yaml`, descriptions | New optional fields, such as `admin_listen_address` and `confirmation` |
| Export | Version 2 |
| New or upgraded log | Entry format 2: a `write_nonce` in the genesis file or an activation record, chained writes and endorsements, and evidence with the proof of the activation. No earlier release reads these. Exports omit the activation |
| Owner policy | Its transactions, records, endorsements and evidence, the policy in the contract state, and request files of version 1. Exports omit its records |
| Successor log | Its descriptor has version 2 and a `write_nonce`, and its writes and endorsements have a binding. No node, client or verifier of an earlier release decodes these |
| Mirror | The saved head after `as_of`. A migration may add `recovery/`: a store without values, and a Pebble database of values under key hash and value hash |
| Migration | The outcome `conflict` in `later-writes.jsonl`. An aggregator's `initial-state.bin` is the servers' file, with the values, in the order of the key hashes |

An aggregator's first start moves the values in `generation-N/values/` of earlier releases into `log/`, under the key kind `l`, and deletes that directory. It survives a power loss, and needs
room for a second copy of the values of up to 32 KiB. The node then fetches the values that trailed their entries. `later-writes.jsonl` has the further outcomes `dropped` and `forced`.

The state of an aggregator's log store ends with a proposal while its entries are beyond its checkpoint. A state without one opens unchanged.
An aggregator's suspension ends with a proposal while it retains the head of a replaced log. One without it opens unchanged.

These are created when absent: a node's `node.probe`, a validator's record times, the Go SDK's URLs of acknowledging aggregators, the progress of the hash backfill in a log store, a mirror's `ledger.json`, `target.json` and `as_of`, and the keys under which an SDK keeps
the log's status, the first unconfirmed operation, the versions that it has seen, its last scheduled attestation, the coverage of an attestation that still has receipts to deliver, which attestations are matched, operations' receipts, the round trip, edges and TLS tickets. `history.jsonl` and `report.json` have new optional fields.

The tests open data that each release wrote:

| Data | First release | Second release |
| --- | --- | --- |
| Every node's directory, keys, YAML files and `genesis.json`, in `cmd/tallyrod/testdata` | `released-devnet.zip` | `second-release-devnet.zip`, also with a client's state and a mirror |
| A prepared migration, beside those | `released-migration.zip`, also with a mirror, a webhook's cursor and `history.jsonl` | `second-release-migration.zip` |
| A log's store, with a power loss at each step of its conversion | `internal/store/directory/testdata/released-store.zip` | Needs no conversion |
| The Go SDK's store, in `client/testdata` | `released` | `second-release` |
| The TypeScript SDK's store, in `sdk/typescript/test` | `released-store.json` | `second-release-store.json` |
| Verdict and attestation files; exports | `verify/testdata/released`; `internal/operations/transfer/testdata/version1` | `second-release-devnet.zip` |
| A bucket's archives and object names | Only their lines in `formats.txt`, of `internal/store/directory` and `internal/store/objectstore` | The same |

The third release's (`34a6334`) fixtures are beside the second's, with `third` in their names.
The fourth release's (`00d058a6`) have `fourth`. Its devnet also has an owner policy, a value proof, the cursor of `watch`, a client with a pending put and a forced deletion, and aggregators that were killed while they enforced that deletion.
`go test ./cmd/tallyrod -run TestLoadedClusterUpgrades -release-directory ABSOLUTE_PATH` upgrades the latest release's cluster under load; `.ci/run` shows how to build that directory.

## Since the fourth release

Nothing is converted but the name of a webhook's cursor. No earlier release reads the additions.

| Data | Addition |
| --- | --- |
| Validator's `ledger/` | Rules version 5 |
| Both SDKs' outboxes | A forced copy, and three flags of its order. The IndexedDB database has version 4, with a random ID |
| Aggregator's audit state | Two trailing fields of a pending deletion |
| Aggregator's store and bucket | Key kind `c` (the complete size), and its own prefix for values |
| Server's `raft/` | A load may have an empty value for a replaced write |
| Value proof | A Progress record. [One without it](bug-value-proof-of-an-unsaved-write.md#proofs-of-the-fourth-release) is accepted only on request |
| Owner's request file; cursor of `watch` | `replaced_proposal`; `prefix` |
