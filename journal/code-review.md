# Code review

**Decision.** A review by reading checks the code against the libraries and formats that it uses, and merges repeated logic. This is the first release's; its package paths are those of that time, and direct I/O has since been removed ([server-cores.md](server-cores.md)).

The packages were written in parallel. This review read them for duplicated logic, dead code, import direction, and
mismatches with the libraries and formats that they use. It was a reading with targeted tests, not a fault run.

## Bugs found

| Bug | How it was found | Fix |
| --- | --- | --- |
| The inline poller keyed epoll events by descriptor. If a connection closed and the next one got its descriptor between `epoll_wait` and the handling of the event, the new connection inherited the hang-up. Its `Read` would then loop on `EAGAIN` on the poller's goroutine, and stall that poller's other connections | Reading; the inherited hang-up was reproduced by driving the poller by hand. It was not seen under load | Events carry a key that is not reused |
| A request that stalled after inline calls had the idle timeout (2 min) instead of `IOTimeout` (20 s). fasthttp does not restart the deadline for the first request that it sees | fasthttp's `serveConn`; reproduced | The inline path sets the deadline when it hands bytes over |
| The inline path accepted headers of up to 16 KiB, the general server up to 8 KiB | Reading; reproduced | One limit |
| The gateway and the dashboard kept a connection with a stalled body for ever. `net/http` drains a body before it responds, and `ReadHeaderTimeout` does not cover that | Reading; reproduced | `ReadTimeout` |
| Depth mode accepted `confirmation_depth` above 1,024, the most headers that a finality proof holds, so no block could become final | Reading | Refused by the genesis file's validation |
| That fix left two limits: the genesis file accepted depths up to 1,024 (any in `quorum` mode), and every validator then refused those above 512 at its start | Reading the consensus core | One limit, 512, in the genesis file's validation |
| The gateway guide's order for a TUF release is safe only with consistent snapshots: without them `snapshot.json` is replaced before the timestamp that names its hash | TUF specification 1.0.37 | The guide says so |
| A JSON file of a later version was refused for its unknown fields, not for its version. `node.yaml`, scenarios and `report.json` had no version | Listing the formats for `docs/formats.md` | `protocol.DecodeVersionedJSON`; new fields |
| A scenario or `client.yaml` with a second YAML document was not refused, unlike `node.yaml` | Comparing the three decoders | One decoder |
| New directories (keys, data directories, the mirror's pending pages) and replaced files (verdict files, the webhook cursor) were not synced into their parent | Comparing the copies of the atomic write | `internal/durable`. No test covers the directory sync itself |
| A log that was pruned into its last tile refused the partial entry bundle of its current checkpoint. `tlog-tiles` allows a refusal only for full bundles | The specification; reproduced | That tile was on disk anyway, and is served |
| The directory store asked for `pebble.FormatNewest`, so a library upgrade would have converted every store irreversibly | Pebble's source | The format is pinned |

Suspected and not found: request smuggling between the inline path and the general server, and lost wake-ups. Seeded tests
pipeline and fragment ten kinds of request, with and without TLS, with a request embedded in the bodies. Others cover ambiguous
lengths, half-closed connections and a slow reader. Only the oversized header and the stalled request failed before the fixes.

One run of the SDK's tests had a read succeed although its servers were closed. The parallel fixtures share their keys and used
ephemeral ports, so the likely cause is another test's server on a freed port; it was not reproduced. They now reserve their ports.

Two wrong steps. The first test of the stale event passed on the faulty code, because closing the client freed a lower descriptor than
the one that had to be reused. And a default `format_version` set before decoding was lost for an empty scenario: goccy/go-yaml resets
the target of an empty document.

## Read without finding a mismatch

| Library or format | Checked |
| --- | --- |
| Pebble | `LogData` with `Sync` covers earlier unsynced commits (now tested on a crashable file system); `Fatalf` never returns; values are copied before the closer or iterator is released |
| bbolt | Values are copied inside their transaction; the file's directory entry is synced |
| etcd raft, asynchronous storage | Responses of an append follow its sync; the hard state is written after its entries; the commit index is clamped at load; compaction stays below the applied and synced index |
| curve25519-voi | Single and batch verification use the same ZIP-215 options |
| crypto/tls | `EAGAIN` is a temporary `net.Error`, so a partial record resumes |
| C2SP | Note key ID, checkpoint text, tile paths, partial tiles, entry bundles. The origin is not the log's URL, which `tlog-tiles` recommends, because a log has several replicas and its origin must hold the descriptor's hash. Bundles are not compressed, which it also recommends; they are mostly hashes and signatures |
| TUF | A missing file is a 404, and no response may be reused without revalidation |

The Go libraries were read in their source; `signed-note`, `tlog-checkpoint` and `tlog-tiles` in the C2SP editor's copy of December 2026; TUF in its
specification 1.0.37. An origin has at most 129 of the 255 bytes allowed, and none of the excluded characters.

A second reading covered the consensus core, the ledger's client, the contract, the audit core, the offline verifier, the gateway and the tiles, against
their pages in `docs/`. It found the depth limit and the TUF release order above, and no dead code.

An idle devnet's 31 validators take 1.0 to 1.3 cores. In a profile 39% was the Go runtime's monitor thread, which polls every 20 µs after each wake-up,
and 8% vote verification. `GOMAXPROCS=1` gave 1.0 against 1.3 cores in one run of both at once. The cost does not grow with the load, so it was left.

## S3

Read against the source of minio-go 7.4.1 (`api.go`, `api-error-response.go`, `api-put-object*.go`, `retry.go`, `endpoints.go`, `pkg/s3utils`), and the
reference texts of `GetObject` and `PutObject` as aws-sdk-go-v2 reproduces them. AWS's user guide could not be opened; its consistency model and key limit are
known here only from others' quotations. No request was sent to AWS.

| Mismatch | Effect | Fix |
| --- | --- | --- |
| For AWS the library replaces the endpoint's host with that of the region, and the region defaulted to `us-east-1` | `s3.eu-west-1.amazonaws.com` without `region` sent every request to another region | The region comes from the endpoint; a contradiction is refused |
| It also changes to the dual-stack host | A firewall that admits the configured host blocks the requests | Only if the endpoint says so |
| It reports `NoSuchKey` for any 404 without an error document | A proxy's 404 became 410 on `/v1/entries`, so a mirror gave up the entries for good and loaded a listing | That is 503 now |
| A name has at most 1,024 bytes | A long prefix failed every upload, and not the start | Checked at the start |

| Topic | Found in agreement |
| --- | --- |
| Consistency | Nothing depends on it: a name determines its content, a PUT is atomic, nothing is listed, and local data goes only after a verified read |
| Conditional writes | Not used, on purpose. Replicas that race write the same bytes, and a repair must overwrite. A versioned bucket keeps each copy |
| Errors | A missing object is 403 without `s3:ListBucket`, which gives 503 and never "pruned". An upload follows any failed read |
| Retries | 3 attempts for connection errors, 408, 429, 500, 502 to 504 and `SlowDown`; the body is seekable, so a PUT is repeated whole. A body that breaks off is not retried; the caller's next round does that |
| Multipart | Disabled, since an object has at most 34 MB, so no incomplete upload is left behind |
| Checksums | `Content-MD5`, which Object Lock requires; no trailing checksum; the ETag is not used |
| Credentials | From the environment; no provider that contacts another host |

Left: the library sends requests for an AWS region that its table lacks to `us-east-1`, where they fail.

## Second review, after the speed work

The Raft loop and the record storage had been rewritten since the first review. This one read them, and the other dependencies, with the sources open.

| Dependency | Version and files read |
| --- | --- |
| etcd raft | 3.7.0: `doc.go`, `node.go` (`Ready`), `rawnode.go`, `raft.go`, `log.go`, `log_unstable.go`, `storage.go`, `tracker/progress.go` |
| Pebble | 2.1.7: `db.go` (`applyInternal`, `rotateWAL`), `commit.go`, `batch.go` (`Close`), `open.go` (directories, WAL replay), `version_set.go`, `vfs/{vfs,syncing_file,mem_fs,default_linux}.go`, `vfs/atomicfs/marker.go`; pull request 5915 |
| Ed25519 | ZIP 215; curve25519-voi 1f23a7beb09a: `ed25519.go`, `batch_verify.go`, `ed25519_precomputation.go`, `extra/cache`; noble-ed25519 3.3.0: `_verify` and `Point.fromBytes` in `index.js` |
| fasthttp | 1.80.0: `serveConn` in `server.go`, `fasthttpadaptor/{adaptor,request}.go` |
| C2SP | `tlog-tiles.md` at 9e888bf, `tlog-checkpoint.md` at e5b2a17, `signed-note.md` at 1f701bb |
| TUF | `tuf-spec.md` at 01f8118, the client workflow |
| S3 | minio-go 7.4.1: `getObject` and `httpRespToErrorResponse`; the rest as in the section above. Still no request to AWS |

Each fix has a test that failed before it. None of these bugs had been seen in a run.

| Mismatch | Effect | Fix |
| --- | --- | --- |
| Raft queues a pre-vote response behind the voter's pending appends, and a pre-candidate takes any for its next term. The driver only withheld a recovering replica's own requests | A response to the replica's previous process made it campaign with an old log. With a lagging voter it could win and lose committed entries | A recovering replica drops the response |
| `restore` replaces the membership in `Step`, but the driver noted the snapshot's index only in the following `Ready`, and handled completions in between | An earlier membership change was applied on top of the snapshot's, so Raft counted other voters than the store listed | Completions come before the inbox |
| Raft campaigns with the membership at its commit index, and is safe only while that is at most one change behind its log. A torn write kept entries without the commit index that came with them | After a power loss during a write with two changes, two disjoint quorums were possible | A write takes effect only with its closing state record |
| Pebble syncs the directory entries of a new manifest and of its marker together, at every `Open` | On a file system that reorders them, a power loss left a store that does not open. Found by crash images; fixed upstream, but in no v2 release | `kvstore.ManifestSyncingFS`, for every Pebble store |
| The timeout after which a snapshot is loaded without a link to the audited state ran from the first attempt | One attempt and a partition of 5 s skipped the check | The attempts must span the timeout |
| The gateway guide gave 410 for a hash tile that a replica has yet to copy, which `tlog-tiles` allows only after pruning | None: the server answers 503 | The guide |

| Topic | Found in agreement |
| --- | --- |
| Raft's order | Messages go out at once, and responses after the sync of their append. Only stable entries are applied. The skipped commit-only write is what `MustSync` permits, and the next write carries the index. A dropped repeated acknowledgment is asked for again by the next heartbeat |
| Raft's storage | Compaction stays below both Raft's applied index and the store's synced one. Each snapshot offer is reported. The base index of a leader is never 0, for which Raft would panic. A relayed append is the leader's message with another recipient |
| Raft after a lost disk | Raft panics at a heartbeat's commit index beyond the log and never lowers a match index in a term; the driver clamps the one and starts a new term for the other |
| Pebble | A synced commit covers all earlier ones, also across WAL files. Every call waits for the background commit. The buffered table writer flushes in each of the three sync methods and in `Close`. No checkpoint is used: an export reads a `Snapshot`, which delays `Close` |
| Aggregator and validator | A replayed page is synced before its views count as confirmed; views are synced before their attestations; votes leave after their sync |
| fasthttp | A request body is copied before its handler runs, an unread one is drained or ends the connection, a raw response body is reused only after its write, and no mounted handler keeps a string of its request |

New tests:

- `TestPowerLossUnderLoad` cuts the power of all replicas, or of the leader and one other, six times under load. It fails without the Raft log's sync, and without the store's sync before a compaction.
- `TestPowerLossDuringCommitsImportsAndPruning` opens crash images taken between a store's file operations. After the manifest fix, a longer run opened 2,424 images without a failure. Both tests use Pebble's in-memory model of a disk, not a real one.
- `TestEveryVerifierFollowsZIP215` crafts signatures with torsion components, unreduced encodings and unreduced scalars, whose validity follows from their construction. Single, cached and batch verification agree at each batch size at which the library changes its algorithm. The TypeScript SDK judged 20,000 such signatures and keys alike, under Node 20. The contract and the offline verifier have no verification of their own.

### The rewritten retention test

`TestEveryVoterKeepsItsRaftLogDuringADownload` had failed once and was then rewritten. The old version wrote 4 MiB and required that nothing was compacted;
the new one requires that a compaction leaves 8 MiB. The new one failed 3 of 3 runs for each of four mutants: a retention factor of 1, one of 5, reports to the leader only,
and no allowance after a report. The old one wrote too little to tell a factor of 5 from 8.

The old failure was reproduced once, with four test processes on one core. The voter had the download's report, but resent submissions and repeated requests had made 11 MiB of log
out of the 4 MiB, so its compaction was correct. In another run the report had not arrived after the old test's 2 s sleep. Both are faults of that test.
The first failure left no record that shows which it was. With the race detector on that core, no run got through its writes.

The fixes 942dd41 and 7adea7c (a full outbox) and the refactoring 70b15c5 are correct. ebfdebf left the partition case in the table above.

### The last changes

The non-test changes to the server, the directory store, the transport, the aggregator and the contract from 70b15c5 to 6470612 were read for wrong answers, races and data loss,
apart from renames and moved code. None was found. The server's and the aggregator's tests passed with the race detector, before the last two of those commits.

| Change | Checked | Left |
| --- | --- | --- |
| Direct I/O for the Raft log | A write repeats the synced bytes of its first block unchanged, as the page cache did, and the sync remains | A file system that accepts `O_DIRECT` but needs an alignment above 4 KiB would fail the first write. None was tried |
| Decoding without copies | Raft entries and peer requests are never modified or reused; the cache and the stores copy values | |
| The leader's proposal window | It only delays or drops, and the origin then times out | A dropped submission's resends are suppressed until that timeout |
| Prefetched and reused signature batches | A page is still proven at the log's size when it is applied; `Verify` resets a batch | |
| Replacing an acknowledgment above the median epoch | An irreplaceable one still makes a quorum | With mixed epochs and a silent fourth aggregator, the client first waits for the quorum timeout |

## Logic that existed several times

| Logic | Copies | Now |
| --- | --- | --- |
| Sleep with a context, polling loops | 8 functions and 5 inline | `internal/wait` |
| A value whose changes goroutines wait for | 3 | `wait.Value` |
| Atomic file write; directory sync | 2; 4 | `internal/durable` |
| Pebble wrapper with its logger | 2 | `internal/kvstore` |
| Wire call; wire handler | 4; 4 | `transport.CallWire`, `transport.BlockingWire` |
| Strict YAML decoding | 3 | `internal/yamlfile` |
| Check of `format_version` | 10 | `protocol.CheckFormatVersion` |
| Lookup of a generation's configuration | 2 | `internal/logconfig` |
| Random 32 bytes | 4 | `protocol.GenerateHash` |
| Endpoint override | 4 | `protocol.Endpoint.Override` |
| Free ports in tests; polling in tests | 3; 6 | `internal/testutil`. Two port ranges overlapped a devnet's and an ephemeral range |

A text-based duplicate finder reported 155 pairs. Of the first 60, nearly all were import blocks or wire layouts of the same shape; it found the Pebble logger and none of the other rows.

Left as they are:

- The directory store's Pebble wrapper turns a failed commit into an error, because its caller must stop cleanly. `kvstore` ends the process.
- The SDK's and the ledger client's hedged calls differ in quorum, retries and what counts as a refusal.
- The trie's test model repeats `protocoltest`'s recursive hash on another leaf type. The deterministic simulator's log has one key and stores every head, so that thousands of seeds stay cheap. The cheating branch holds only proofs.
- The load generator's monitor guards more than its published state with its mutex, so it does not use `wait.Value`.
- The load generator has its own Zipf sampler because `math/rand` needs an exponent above 1.

## Dead code

`deadcode`, with and without tests, and a search for exported names and options that only their own tests use, removed
`SendCBOR`, `ReceiveCBOR`, `Store.ImportTile` with its mutex, and the devnet options `MaxProcs` and `ReadyTimeout`.
`load.Workload` is reported too, but `benchmarks/peers`, a separate module, uses it.

`internal/imports` tests the import rules. They already held.
