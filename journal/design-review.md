# Design review

**Decision.** Repeated logic and unused options are merged or removed, except those under [Left as it is](#left-as-it-is). This review is of the first release, and names its packages; [docs/architecture.md](../docs/architecture.md) has today's.

A second reading of the whole repository, after [code-review.md](code-review.md), for structure: import direction, repeated logic,
unused code and options, one job per file, names, and the formats. It was a reading with targeted tests, not a fault run.
Non-test code was read nearly in full; most tests were only searched by program.

## Bugs found

| Bug | How it was found | Fix |
| --- | --- | --- |
| A client refused an operation for a conviction that it had not stored yet. After a crash, its first read went to the convicted server. Both SDKs | One failure of `TestClientFollowsASuccessorLog`, which 300 further runs did not repeat; then reading | The conviction is stored before the refusal. The new tests fail without the fix |
| A YAML file of a later version with a new field was refused for the field, not for its version | Comparing the five copies of the version check | One check in `yamlfile.Decode`, before the fields |
| A scenario with `restart_cluster` after a cheat that replaces an aggregator was accepted, and failed only when the fault was due | A fault run | Validation refuses it. A restart during a fork still fails only at run time |
| `init` and `devnet` printed commands with unquoted paths | Reading | The paths are quoted for the shell |
| The TypeScript test of a full outbox failed on a busy machine: a consistent epoch covered its first attestations before the outbox was full | Reproduced with a pause of 20 s in the test | The test replays the first final state. Its assertions are the same |

`internal/objectstore` and its users, `internal/simulation/{load,scenario,cheat}` and the rest of the TypeScript SDK were read in full,
and showed no other bug. One suspicion was wrong: an aggregator's attestation file cannot get its version byte twice, because each step syncs.

## Formats

[docs/formats.md](../docs/formats.md) was compared with every encoder. The only fixture was `vectors.json`, which holds what a client reads.
It noticed neither two swapped counters in the contract's state nor a changed commitment statement, and nothing pinned the bytes
that a node or an SDK stores. Now each package with a format compares its encodings with `testdata/formats.txt`, and tests check that version 2 is refused.

Four deliberate changes tested the fixtures. Those in the contract, the protocol and the client were caught. A changed tile key in the
directory store was not; the key was added to the fixture, and the change is now caught.

## Removed or merged

| Kind | What |
| --- | --- |
| Written twice | The delivery limit, the YAML version check, the loopback test, URL overrides, the build version, the list of failed checks, the monitoring routes of nodes and gateways, the commands' common flags, the cheats' log provider, the load's key space, `Client.SetServer` beside `WithServer` |
| Never used | `simulation.Options.Executable`, `rpc.ForkOptions.WinnersIncludeTransactions`, `directory.Status.BaseSize`, `transfer.Source.ValueBytes`, `deployment.NewLedger`, heap and goroutine profiles of a node, and the devnet's memory and disk figures, which walked every data directory once per epoch |
| Two jobs in a file | The commands' input, writes and remote access; the contract's admission and configuration |
| Metaphors | `debt`, `salvage`, `lift`, `survey`, `obstacle`, `doubtful`, `liar`, a validator's `lane` |

One merge changed behavior: with `Network.deliveries` part of `deliveryLimiter`, a delivery without a deadline waits one epoch at most for its turn.

The contract has 1,200 lines in nine files, and its package comment gives the reading order. `verify` has 400 lines in three.

## Checked by program

| Question | Result |
| --- | --- |
| Import direction | The test of the import rules passes |
| `deadcode -test` | Only `load.Workload`, which the module in `benchmarks/peers` uses |
| Fields that nothing sets or reads, exported names that only tests use | Those above were removed; the rest is below |
| A text-based duplicate finder, from 5 lines | 481 pairs: imports, wire layouts and test set-up |
| Tests without an assertion, assertions of speed, comments with a history | None found |

## Left as it is

| What | Why |
| --- | --- |
| Idioms of a few lines: an atomic maximum (3 times), a bounded append (2), an LRU bounded in bytes (2), decoding a tip and a final state (5), `must` (4) | A shared package would be longer than the copies |
| A mirror and an aggregator both load a listing | They verify it against different anchors |
| `scenario.Role`, `FaultKind` and `Ledger` repeat names of `deployment` and `devnet` | `scenario` must not import either; the benchmarks' module reads scenarios too |
| The directory's append and its link verifier both compute a root per entry | Separately tuned hot paths |
| The deterministic simulator's follower repeats `rpc.Client.Follow` around the shared `api.ChooseHeader` | The production one has goroutines and a clock |
| The inline poller beside fasthttp, the timer slack, and WebCrypto beside `@noble` in TypeScript | Each is a second path around plumbing, with a measured gain |
| `transport.ClientOptions.MaxResponseBytes` and `IdleTimeout` | Only tests set them, to reach those limits quickly |
| The SDK's `PublicKey`, `GetViews`, `CompareAndSet` and `NewMemoryStore` | Public interface that no command needs |
