# An inventory of bounded collections

The first release let a provider turn a cheat into `consistent` by filling tables and quotas ([aggregator bounds](aggregator-bounds.md), [the adaptive adversary](adaptive-adversary.md)). The review that followed asks two questions of every collection, quota, budget and deferral: who can fill it, and what happens then? A full one may cost time, but must never convict an honest provider or make a cheated epoch `consistent`. Assume that the provider can act as any number of anonymous clients.

The answers were first a page of the manual. It grew to 5,600 words that no user needed, and its numbers drifted from the code and from other pages. The constants are now the only source of the numbers. These tables keep the reasoning, as of version 0.4.0.

## Contract

| Collection | Bound | Who can fill it | When it is full |
| --- | --- | --- | --- |
| Logs | 4 | Owner | The oldest generation is no longer audited |
| Replaced groups that have yet to hand over | 8 | Owner | The configuration is refused |
| Scheduled configurations | 3, each at most 8 epochs ahead | Owner | Refused with an error |
| Undecided epochs that take bundles | 8 | Nobody alone; delayed verdicts | Later bundles wait and are reposted |
| Late bundles | 3 per aggregator and verdict | That aggregator | They wait for the next verdict |
| Commitments per block | 4, none for a decided epoch | Server | The next block. Only the server's own commitments are delayed |
| Relayed commitments | 1 per 4 blocks | An aggregator | Waits 3 blocks, except the first that covers the next epoch |
| Commitments that reports can name | 64 blocks, and the latest | Time | The aggregator reports on a later one |
| Age of an `overdue` report | 4 blocks | Ledger outage | Not counted; the deadline pauses |
| Unresolved views of decided epochs | the largest per sender | Provider | `ok` reports vouch for the replaced ones |
| Direct attestations | 8 per block and log; 1 after 32 in an epoch that closes on time | Anyone with new views | They wait in the mempool, in order |
| Unresolved direct views | 64 | Provider | Others wait until a cross-check or that epoch's verdict, which cannot be `consistent` meanwhile |
| Direct receipts; remembered views | 256; 128 | Anyone with new views | The oldest is forgotten; its client posts again or uses `consistent_size` |
| Convictions | 128 per epoch | Provider | Evidence waits for the next epoch; the log is already convicted |
| Violation IDs | 512 | Provider | An old violation can be recorded twice |
| Commitments of a superseded log | k − 6 blocks | Time | Later views are never resolved: `unverified` or `convicted` |

## Mempool

| Collection | Bound | Who can fill it | When it is full |
| --- | --- | --- | --- |
| A log's first evidence | 4 blocks | Provider (valid evidence only) | 429; any of it convicts |
| Registered sender | 4 blocks and 1,024 transactions; 16 blocks for all | That sender | 429, or the largest sender is evicted. Smaller senders come first in each block |
| Direct attestations | 4 per key, 16 blocks | Anyone with new keys and new views | 429; nothing is evicted. It drains in at most 1,600 blocks. The client gets an error and keeps the attestation |
| Views of direct attestations | The latest 16,384; each aggregator reads 4,096 a second | Anyone with new views | The oldest is forgotten; its client posts again |
| Other traffic | 4 blocks per log; 4 unrelated | Anyone | 429; lowest priority |
| Orphans | 32 blocks, 16 for anonymous senders | Forks, a faulty leader | Dropped; posters repost, clients keep theirs until covered |
| Waiting time | 2,048 slots | As direct attestations | Dropped; the client posts again |
| Remembered refusals | 65,536 for 32 slots | Anyone | Verified again, within the queue's time share |

## Validator

| Collection | Bound | Who can fill it | When it is full |
| --- | --- | --- | --- |
| Call queues | 1,024 calls and 15% of a core, for each of submissions/queries × registered/anonymous | Anonymous callers fill theirs; each registered node only its own queue (served round-robin) | 429; posters retry. Verdicts are delayed, not changed |
| Peer inbox; that of forwarded transactions, which yields to it | 128 messages, 4 MiB per peer, each | That peer; anyone | Its messages are dropped and repaired by gossip |
| Blocks per slot; pending votes; endorsements | 2; 8 per validator; 1 per validator and topic | That validator | Ignored or replaced |
| Unfinalized blocks without a quorum | 1,024 | A partition | It stops proposing |
| Wait for outdated validators | 120 epochs | A faulty validator | The rules activate without it |

## Aggregator: audit

| Collection | Bound | Who can fill it | When it is full |
| --- | --- | --- | --- |
| Views beyond the log, in memory | 16,384 | The provider | Further views are synced to disk and prevent `ok` until compared, 256 per epoch in each step (at least 50 steps/s). Cosigning stops 2 s later, until they are drained |
| Views within the log (conflicting, or below its hashes), in memory | 16,384 | The provider; anyone, while hashes are backfilled | The same. A conflicting view convicts at once. After a conviction, further views are dropped |
| Epochs with overflowed views | 16 | The provider | A view joins an earlier epoch, which only prevents `ok` sooner |
| Overflowed views and stored receipts | The disk | The provider, as with log entries | The node pauses at its disk reserve |
| Receipts in memory | 16,384 | The provider; anyone during replay lag | The oldest move to disk (not synced), where 1,280 a second are compared again |
| Concurrent uploads | 512 for each of 2 routes | Anyone | 429 |
| Attested views remembered for uploads | 4,096 attestations | Anyone | One cheat may get a second conviction |
| Lookups of writes that are over 4 versions old | One at a time, outside the audit's lock; 1,024 queued; 65,536 results | The provider, with receipts of old versions | Those receipts wait for their turn; verdicts and other receipts do not |
| Evidence that is not final | 256; 128 without a key | The provider, already convicted | Views and receipts wait, for up to 8 epochs |
| Evidence from adopted views; evidence in the mempool | 8 an epoch; 32 | The provider, already convicted | No further evidence without a client; it waits |
| Proof requests for views below the hashes | 128 per 100 ms, earliest epoch first | Anyone, while hashes are backfilled | `ok` waits. A view is overdue only after 4 epochs of unanswered requests |
| Probes | 4 per 100 ms, largest first | The provider | Smaller views are not probed; receipts still convict |
| Queued attestations; distinct views of reports | 49,152 and 2 s, or 600 ms if relayed; 8,192, which go first, in up to half of each batch | Anyone | 429, nothing acknowledged. From half full, far views are not held for the replay |
| Cores that verify attestations | Half, at least 1 | Anyone | Attestations queue |
| Attestations in one epoch | 16,777,216 | Anyone | 429, nothing acknowledged |
| Held cosign requests | 4,096; 1,024 for anonymous callers | Anyone | Answered at once with the latest cosignature |
| Cached view answers | 2,048 | Anyone | Signed again |
| Further queries for those views | 16,384 | Anyone | 429. The view is adopted, and a query for another view is still taken |
| Wait of a view answer for the peers' cosignatures | 150 ms; none for 2 s after a failure | f+1 slow or faulty peers | The answer has one cosignature, and the member forwards the report |
| Uploads of receipts that wait for the audit's lock | 256; 64 share a step | Anyone | Receipts that contradict nothing are compared but not kept |
| Reports that wait for the peers | 8,192, for 750 ms | Anyone | The answer has one acknowledgment, and the client asks the next member |
| Hold of a report | Only within 16,384 entries of the log | The provider | Answered `unknown` at once |
| Background calls | 512 for each route and node | That node, by stalling | Dropped, and repeated by the core |
| A peer's gossip and summary requests | 2 MiB/s for each peer | That peer | 429 for that peer; summaries repair lost views each second |
| Views in a brief summary | The 64 largest | The provider | The holder withholds `ok`, and its bundle shows the largest |
| Concurrent calls of a route | Per route; registered nodes have as many again | Anyone | 429 |
| Cached bundle trees | 16,777,216 attestations or 1,024 epochs | Anyone | A file is scanned again, on one core |
| Wait before `overdue` | 4 blocks. Missing entries also get the node's own downtime, and a relayed proof `deadline_blocks` blocks with writes, at most 4 epochs | The provider | The epoch is reported once per block |
| Cosigned entries beyond the checkpoint | 32,768 | The provider | The member cosigns that prefix until it has a later checkpoint |
| Receipts that contradict nothing on arrival | 1,024/s, burst 16,384 | The provider; anyone during replay lag | A report is signed without `keeps_receipts`. An upload gets 429, and the client retries for 3 s. A receipt that misses a confirmed write is exempt; one that misses only an unconfirmed write may end `unverified` |
| One upload of receipts | 64 receipts, 1,152 KiB | The provider, through its proofs | Never full: the client narrows long proofs |

## Aggregator and mirror: replay and values

| Collection | Bound | Who can fill it | When it is full |
| --- | --- | --- | --- |
| Requests of one transfer (entries, hashes, values, listed values) | 1 per source (16 proofs for hashes); 20 s (values: behind 8 KiB/s), proofs 3 s, doubled up to 8 times as long after timeouts | Any source, only its own | The next source is asked after 100 ms (200 ms for hashes and values, 5 times that in a backlog); a failed one is skipped for 125 ms to 1 s |
| Page of entries or records | 8,192 items or 2 MiB, or one larger value | Publishers | The reader asks for the next page |
| Pushed pages awaiting replay; awaiting value storage | 1,024 pages and 64 MiB, each | The servers | The oldest is dropped, and fetched instead |
| Pushed pages of other callers | One for each new server-signed checkpoint; none for 1 s after a registered server's | Anyone who has the entries before the aggregator | Ignored; the aggregator polls every 50 ms |
| Signature checks of pushed pages ahead of the replay | 2, of proven pages only | The provider | The next page waits |
| Time of one listing | 3 s plus 1 s per 4 MiB; relaxed 4-fold, at most 3 times, once all sources missed it; then 2 epochs for its head to be held | Its source | The next source is tried, servers first |
| Records and entries of one listing | trusted size + 4,194,304 records (16-fold per relaxation for a successor log); 4,194,304 entries | Its source | The next source is tried |
| Aggregator's page builders | 8 per class (with or without values, registered or anonymous); 2 s of waiting | Callers of that class | 429 |
| Aggregator's waiting page requests | 12,288 per route | Anyone | 429; peers use the servers |
| Replaced values | none for unsaved entries; saved ones `entry_retention`, and 2 epochs if they are large or the disk is low | Publishers, the provider | The servers refuse puts, and later the aggregator pauses at its disk reserve; delete keys, add space or migrate |
| Missing values that await repair | One item per large value; about 16,384 after a listing | The disk, a listing | The scan pauses |
| Entries whose records are deferred, on servers too | One rotation, at most 4 GiB; more only while writes outrun the thread that stores records | Publishers | The oldest partition is stored. A longer backlog slows only the next start |
| Commits in memory that await a sync | 64 MiB; a sync starts at 1 MiB | Publishers, on a slow disk | The next commit waits for the disk |
| Open files of one commit log | 256 | Readers of old entries | One is closed, and reopened when it is needed |
| Directory size | `_max_stored_bytes`; none by default | Publishers | An honest server refuses growth with 413 |
| Mirror's pending pages | `--max-pending-bytes`, 16 GiB | Publishers, the provider | It warns and lags; `TallyrodMirrorStale` |
| Migration: catch-up; unsaved entries of servers; last heads; one branch | at least 16 KiB/s; 1 min; 30 s; 4,194,304 entries | The provider, f aggregators | An unserved head does not count toward 2f+1; otherwise an error, and a rerun resumes |
| Object storage | 8 uploads; 512 waiting reads; 128 MiB cache; 20 s idle, 30 min per request; backoff 1 s to 1 min | Publishers, readers | Values stay on the local disk; reads get 429 or 503 |
| Server store: gaps; snapshot link; versions that `FindWrite` walks | 1,024; 1,048,576 entries; about 60,000 | The provider; publishers | Import fails; the snapshot is unlinked; 410 |

## Server

| Collection | Bound | Who can fill it | When it is full |
| --- | --- | --- | --- |
| Keys of unanswered reads | 32,768, in equal parts beyond 4,096 per core; 1,024 or none on a leader that sheds load | Many connections; one holds at most half of what the others leave | 429, or 503 with 5 spare peers |
| Unanswered writes | 64 MiB of cost; an eighth while writes wait over 500 ms, in equal parts | Many connections, likewise | 429 |
| Requests beyond a share | 4 s for each connection or publisher, within the two rows above | That connection or publisher | 429 for it alone |
| Responses beyond a share | 4 s for each power of two of their size | Readers of values of that size | 429 for that size |
| Large values in transfer to the voters and aggregators | 16 MiB per replica | Publishers | The write waits |
| Staged values of unapplied writes, also on an aggregator | 2 GiB; for one publisher, a quarter of what the others leave | Publishers | 503 |
| Stored values whose write is not applied | Until the version is taken or 4,096 to 1,048,576 entries have passed | Publishers, within their share | A later reference gets 503, and the client sends the write again |
| Flows with a used share; heavy connections | Those of the last 3 s; 8 s | Any client | They expire |
| Responses awaiting a signature or confirmation | 256 MiB | Any client | 429 |
| Large values being loaded; slow calls | 128 MiB, and as much from a bucket; 4,096 | Any client | 429 |
| Writes that lost their version; keys reserved for them; delayed requests | 4,096; 1,024; 4 MiB | Any client; publishers; any client | Conflicts are forgotten, and requests are not delayed |
| Large responses that wait for their share or a value | 256 MiB of inline values, with 3 KiB per key; half for those over 256 KiB | Any client | 429 |
| Pages being built | 16 for each of registered/anonymous and fast/slow; edges are anonymous | That class | 429 after 1 s |
| Queued submissions | 128 MiB | Replicas | Dropped; the origin resends, then 503 |
| Proposed, unapplied writes | 2 MiB | Publishers | They wait 1 s, then 503; reads pass, and small submissions go first |
| Unreplayed entries; their bytes | 2,048 + 50 ms of replay; 64 KiB + 100 ms or two round trips | Publishers, or f+1 slow aggregators | Half of their progress, or `min_write_rate` |
| Rounds whose signature checks wait | 64 for each check | Publishers | The next round waits |
| Ticks without a second root; peers' reports | 4,096 each | Cut-off replica | Oldest fails with 503; reports are cleared |
| Held ticks and confirmation queries | 16,384; 2 s for a checkpoint, 250 ms for the confirmation of one | Any client | 503, or unconfirmed if the replica signs early |
| Cached answers to confirmation queries | 1,024 | Any client | The oldest is dropped, and built again on request |
| Time for which a silent aggregator that lagged still paces the writes | 10 s | f+1 aggregators | The write rate of an outage applies |
| Quorums kept; cosignatures per member | 512; 64 | The log's growth | Oldest dropped; the confirmation is longer |
| Pushes per aggregator | 16 in flight, 3 pages each | A slow aggregator | Ticks are merged; it fetches gaps |
| Wait for the aggregators to answer the leader | 500 ms | A partition, or f+1 failed aggregators | Each follower probes them; one that reaches 2f+1 streams |
| Relayed attestations; boundary queries; status requests; progress waiters | 16,384; 8,192; 8,192; 12,288. The first three fall as far as 512 while batches take over 300 ms | Any client | 429; the client goes to the aggregators |
| Status proof held by a relay; a client's request for it | 1; one per block interval, for at most 2 s | The owner; the provider | The client goes to the aggregators and validators |
| Raft appends in flight; uncommitted | 512 or 4 MiB per follower; 128 MiB | A slow follower | Sending pauses; proposals are dropped |
| Retained Raft log | `raft_log_bytes`, 8 times that for 2 min after a download, and for batches without an agreed root | Publishers | A lagging replica loads a snapshot |
| Page of a peer's Raft log for a snapshot | 65,536 batches or 8 MiB, and at least one batch | Replicas | The next page follows |
| Snapshot exports | One per peer, 20 s idle | Replicas | Replaced |
| Continuity check's wait for its second source; export's wait for a second root; unlinked snapshots | 2 s; 2 s; 5 s | Outages | One source suffices; exported with its unagreed batches; loaded if a third replica has its head |

## Edges

| Collection | Bound | Who can fill it | When it is full |
| --- | --- | --- | --- |
| Keys of unanswered reads | 32,768, in equal parts beyond 4,096 per core | Many connections; one holds no more than it leaves free | 429 |
| One batch | 1,024 keys, 4,096 older log hashes | Any client | Another batch in the same tick |
| A server's response to a batch | 2 MiB of values, none over 32 KiB; the last 256 ticks | Anyone | The edge forwards the affected reads one by one |
| A server's unanswered batches | Its 32,768 keys of reads; 16 older hashes or 64 leaves count as a key | Anyone | 429 |
| Cache of log hashes | 2^18 leaves, at least 4,096 nodes a level; 22 MiB | The log's growth | The oldest are overwritten, and fetched with the batch that needs them |
| Forwarded calls | 16,384, in equal parts beyond 2,048; of them 256 large writes, 16 large reads and 16 pages. A large read without a response for 250 ms and 3 round trips lets another start once no large response is being received, up to 256 | Any client; the 16 are first come, first served | They wait 3 s, then 429 |
| Wait for any server; for a detached confirmation | 3 s; 300 ms | Servers | 503; the response has no confirmation |
| Lateness of a connection's deadline, on any node's poller | 100 ms per 512 connections | Any client | Idle connections close later |

## Go SDK

| Collection | Bound | Who can fill it | When it is full |
| --- | --- | --- | --- |
| Uncovered attestations | 64 | Whoever keeps the client from the aggregators and the ledger | No new one is signed; the session keeps its views. `Attest` and `Close` fail with `ErrOutboxFull` and `ErrNotCovered`. Without a store, `Close` signs all the same |
| Unattested views; operations | 1,024; 8,388,608 | The provider, with unlinked or rejected responses | Calls fail with `ErrOutboxFull` until the next attestation. No view is dropped |
| Views per attestation or request | 16 | The same | Further views go into further attestations. A request names the largest, and links the others later |
| Views that wait for a confirmation | One per view, and those whose query runs (2 s and 3 round trips for each of steps 2 and 3) | The provider, by withholding confirmations | Bounded by the unattested views and by time |
| Receipts not yet offered | Those of 1.5 s | The application's read rate | At 256 the client asks for the confirmation at once. None is evicted, unless the application sets `MaxReceipts` |
| Receipts that fewer than f+1 aggregators have | 16,384 | Whoever keeps the client from the aggregators, or spends their budget | None is dropped. Calls get the policy `require`, and keep no receipt |
| Receipts that f+1 aggregators have or do not need | 64 | The provider, by withholding confirmations | The oldest is dropped; its view is kept |
| Covered attestations that wait to deliver their receipts | 32 of the outbox's 64 | Whoever keeps the receipts from the aggregators | The receipts are dropped |
| Confirmed or attested views that no response has linked | 64 | Concurrent calls | The smallest is dropped |
| Keys whose latest version is remembered | 65,536 | The application | The half that was seen longest ago is forgotten. Only a confirmation then excludes their rollback |
| Reports in flight | One attempt with 256 receipts, or 64 after a failure; a late request lasts 10 s | The provider | Further views wait for the attempt, and linked ones share a report |
| Repeats of a report | Until it is delivered, 2 to 4 s apart after the first rounds | The network; anyone who saturates the aggregators | Reads under `require` pause |
| Shared view answers and verified confirmations per process | The checkpoints of 1.5 s | The provider | They expire; an answer other than `matched` is never shared, and a failed query is not kept |
| Reuse of the log's status | 1/8 epoch per session, 2 blocks per process | A relay, by up to 4 s | An unconfirmed result rests on a status at most that old |
| Wait for the relay | 1 s and 3 round trips, at most 2 s; for an attestation at most half of the caller's deadline | The provider | The client asks the aggregators |
| Wait for a successor of a retired log | 10 s | The owner | `ErrRetired` |
| Postponement of a scheduled attestation | 2 epochs | A slow or halted ledger | The client attests |
| Delay of a confirmed session's attestation | Half the window | Nobody | It attests |
| Deliveries in flight per process | 4,096, fewer after timeouts | The process's clients | Others wait up to an epoch, then stay in the outbox |
| Direct posts per process | 8 per block after 256 | The process's clients | `ErrNotCovered`; the attestation stays in the outbox |
| Writes not covered by a consistent epoch | 1 GiB | The application, while the audit lags | Finished writes are evicted; then `ErrOutboxFull`, and nothing is signed |
| Failed, superseded and withdrawn writes | 256 | Other writers of the key; the provider, with 413 | The oldest is no longer listed, a withdrawn one last. A forgotten withdrawn write can no longer be canceled by ID; any write of its key supersedes it |
| Outcomes of writes that left the outbox | 4,096 | The application | The oldest is forgotten. A wait for it gives `ErrUnknownOutcome`, unless the log has it at the status's version |
| Known versions; registrations | 4,096 each, 10 min | The application | The next write reads first |
| Writes per request | 128, one for each key; 16 MiB | The application | Further requests |
| Refusals of one write before backoff | 3 | The provider | `ErrUnknownOutcome`; resent every 250 ms to 8 s, or `superseded` |
| Retained operations with receipts | 100,000 (mobile 1,000) | The application | The oldest cannot be proven |
| Pipelined calls on the only connection | 8, with 8 KiB of requests; 4 if it connected in under 100 ms | The application; the provider, by answering slowly | The call waits or opens a connection. It is sent again if its turn does not come |
| Calls that hedge, per process | 256 | A stalled provider | Others keep their first attempt and wait for a slot until their timeout |
| Calls in flight after 429 | What the servers admitted, at least 1 | The provider | Others wait in order. A read fails after 2 s if a server names a retry time, and at once in a lasting overload |
| Unanswered dials to further replicas | 1 in 1.5 to 4 s | A stalled provider | The call waits, or uses a connected replica |
| Retry time of a refusal | 2 s | Any node | A longer one counts as 2 s |
| Wait for a slow node that answers other calls | 1.5 s | That node | The call hedges |
| Wait after most nodes refused | 2 s | The provider, proxies | The call fails with that refusal |
| Round-trip estimate; hedge delay | 2 s; 3 s | The provider, by answering slowly | Other hedges grow with it; a report still goes to the next member after 1.5 s, and an attestation to a spare one after 1.7 s |
| Advertised edges; those stored | 1,024; 2 | The provider | The list is refused |
| Hedge delay behind edges; time on a fallback server | A round trip and 1 s; 30 s | An edge | The next node is tried; edges are tried again |
| Extension of the default timeout | 60 µs per byte moved, about 19 min for the largest message. The response to a write, or to a read of one record without its value, adds at most 32 s from each server | The provider, by sending at 16 KiB/s | `ErrUnavailable`. A caller's own deadline is never extended |
| Keys per read request | 1,024, 16 MiB of values | The application | `GetMany` splits (above 64 keys) |
| Batch path of an observation, in a read of over 64 keys | 32 siblings | The provider | The response is rejected |
| CLI: wait for earlier writes; for `saved` by default | 2 s, and an upload that makes progress; 2 epochs, at least 60 s | The provider | Reported as pending; exit 1 |

## TypeScript SDK

| Collection | Bound | Who can fill it | When it is full |
| --- | --- | --- | --- |
| Uncovered attestations | 64 | Whoever keeps the client from the aggregators and the ledger | No new one is signed; the session keeps its views; `attest` and `close` fail with `outbox_full` |
| Unattested views; operations | 1,024; 8,388,608 | The provider | Calls fail with `outbox_full`. No view is dropped |
| Views per attestation or request; concurrent requests; of those, resends | 16; 16; 8 | The provider; the application | Further attestations; calls wait, within their timeout |
| Receipts not yet offered | Those of 1.5 s, and of a running report | The application's read rate | At 256 the client asks the provider at once. None is evicted |
| Receipts that fewer than f+1 aggregators have | 16,384 | Whoever keeps the client from the aggregators, or spends their budget | None is dropped. Calls get the policy `require`, and keep no receipt |
| Receipts that f+1 aggregators have or do not need | 64 | The provider, by withholding confirmations | The oldest is dropped; its view is kept |
| Covered attestations that wait to deliver their receipts | 32 of the outbox's 64 | Whoever keeps the receipts from the aggregators | The receipts are dropped |
| Confirmed or attested views that no response has linked | 16 | Concurrent calls | The smallest is dropped |
| Keys whose latest version is remembered | 16 buckets of 1,024 | The application | Those that changed longest ago are forgotten. Only a confirmation then excludes their rollback |
| Upload of receipts | 3 s per 64; retries for 3 s | An aggregator, or anyone who spends its budget | The answer stands without them; the attestation offers those still kept |
| Requests of a closing page | 3 attestations, 64 KiB | The provider | The newest attestations and receipts are sent; the rest wait for the next visit |
| Reports; reuse of the status; wait for the relay; for a successor; postponement of an attestation | As in the Go SDK | | |
| Outbox | `maxOutboxBytes`, 1 GiB | The application, while the audit lags | Finished writes are removed; then `outbox_full`, with nothing stored |
| Finished writes; outcomes of removed writes | 256; 1,024 | The application | The oldest is dropped. A wait for it without a receipt gives `not_found` |
| Known versions; node health, connection pools and TLS sessions; edges; verified signatures | 4,096; 512 each; 2; 1,024 | The application; the provider | Eviction costs a read, a handshake or a verification |

## Commands

| Collection | Bound | Who can fill it | When it is full |
| --- | --- | --- | --- |
| YAML file, with aliases expanded | 1 MiB; 32 levels in brackets or on one line | Its author | Error |
| Publisher list | 64 MiB | Its author | Error; nobody is registered |
| Paths to one directory of an import | 256 | The tree's author | Error; nothing is written |
| Import: values in flight | 64 MiB, 64 batches | The input | The reader waits |
| Import: uncovered attestations in the state directory | One per 4,096 keys or 4 MiB, plus 64, for each pass | Whoever keeps the client from the aggregators | None is dropped. From 64, the next command delivers them before it attests |
| Import: problems or newer keys named | 20 | The input | The rest are counted; `--dry-run` lists all newer keys |
| Operator command's wait for finality or `saved` | 4 epochs, at least 1 minute; twice that for a handover | Ledger, server or aggregator outage | Exit 1; a rerun resumes |
| `verdicts`: entries deferred until an unverified epoch is covered | 4,096 | The server | Printed without `covered_by` |
| Dashboard: records | 48 verdicts, first and last 128 convictions, 256 cached, one summary per log | Ledger, viewers | Others are fetched by ID |
