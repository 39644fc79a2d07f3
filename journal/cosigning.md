# Cosigning in the aggregator

**Decision.** The audit core cosigns the checkpoint of its synced log after each replayed page. It stores nothing for a cosignature, and the handover between configurations
reuses the peers' summaries. Only the retirement has a new message.

## What is stored

A cosigned checkpoint must be synced as a view. The replay already syncs the checkpoint with its entries, and the log only grows, so a second fsync would add nothing.
A snapshot is the one exception. The head before it becomes a stored view that suspends cosigning until it is proven.

An aggregator must stop under a configuration durably. Its acknowledgment epoch and final sequence were already synced and monotonic, so they select the configuration.
A summary from after that point has the sender's log checkpoint, which extends its last head. A separate signed message was not needed: each new member asks the old ones itself.

The contract lists only the oldest replaced configuration. If another one lies between that and the one in force, a new member cannot find its members.
It then cosigns only after a `consistent` verdict.

A view below the node's hashes does not suspend it after 2 s, as other missing views do, but once a request for its proof has gone unanswered.
Otherwise any client with an old checkpoint could suspend a rebuilt node.

## Latency

The attestations' fsync ran under the core's lock, and the transport left requests unread for up to 17 ms between attestation batches. Both were removed before the first
measurement, so neither has a figure of its own.

One run of 25 s with 4,000 writes and 500 reads a second, on a 32-core machine that other work loaded fully: of 4,049 streamed pages, one aggregator answered 91% within 4 ms,
98.0% within 8 ms and 99.2% within 16 ms. The mean was 3.0 ms.

## CPU

In that run the four aggregators used 39.2 s of CPU, against 21.5 s on ec8cefd (one run each): 0.7 cores more, including the values. In a profile, the core's steps with the signature took 6%,
the log's writes and syncs 15%, signature checks 25% and the scheduler 11%. Cosigning itself is cheap. The cost is replaying every 6 ms tick instead of every 50 ms.

## View queries

A query passes through the attestations' pipeline, so that unknown views share an fsync, but has its own queue. Answers are cached by view and state.
`BenchmarkViewQuery`, on 4 cores with the client and the other nodes, gave 272,000 queries a second for matched views. Unknown views gave 16,900, which is the benchmark's 4,096 calls divided by the hold.

## Bundle proofs

Only two epochs' trees were cached, so proofs over more epochs each scanned a file. A tree now keeps a 4-byte prefix of each leaf and the hashes from level 6 up, about 5 bytes instead of 64
for each attestation, and a proof rereads 64 attestations. `BenchmarkBundleProof` (35 epochs of 100,000, 64 calls at a time, 4 cores, empty cache) alternated three times:
14.4, 13.9 and 14.0 proofs a second before, and 5,963, 6,009 and 6,032 after.
