# Large values outside the ordered path

[Availability certificates](availability-certificates.md) have replaced this design.

**Decision.** Every replica syncs a value over 32 KiB before its write is submitted, and the batch has a reference that expires at a log size.
If any replica does not store it, the value goes through Raft as before. The code is in `server/value_copies.go` and `directory/pin.go`.

**Problem.** A value of 16 MiB crossed the network two or three times, was synced to the Raft log, and was then hashed and synced again by the apply loop. Every tick waited behind each step.
Beside such a publisher the others' read p99 was 622 ms against 13 ms alone on one machine, and 890 against 38 ms on seven. No rate limit can hide one value.

## Options

| Option | Outcome |
| --- | --- |
| Chunks in the Raft log, between the other batches | Rejected by reasoning. Partial values become replicated state, which snapshots, compaction and a damaged log must all preserve |
| A majority of the voters stores the value | Rejected by reasoning, and again [after an attempt](bug-missed-value-blocks-a-voter.md). A replica that is down may run the release, which would skip the submission and diverge, and each returning replica would fetch every value inside its apply loop |
| All replicas store it, or else Raft carries it | Chosen. It also needs no version negotiation: an old replica answers 404. The cost is the old latency while any replica is down |
| Expiry by time | Rejected: a delayed submission could commit after every copy was deleted. A log size is the same on all replicas, so a late reference is refused on all |

## Steps

Each row is one run of 9 s with the method of [fair-shares.md](fair-shares.md#method).

| Build | Others' read p99, ms; alone |
| --- | --- |
| Before | 622; 13 |
| References, and blobs synced 256 KiB at a time | 77; 20 |
| The copies of one value in turn, and aggregators that ask a second source after 600 ms instead of 200 | 29; 21, and 38; 20 |
| On seven machines: a pause of 1 ms after each 64 KiB of a large frame. Dropped | 70, 87 and 86; 50 to 76. Without it 99, 94 and 94; 58 to 97 |

The two changes of the third row were not measured apart. I expected garbage collections to wait for copies of 16 MiB, but the longest pause was 11 ms.

A replica without the value fetches it before it applies the write. If a peer has already pruned that write and its superseded value, the replica applies it without the value.
The deterministic simulator has no store, so it does not cover references; tests with real replicas do.

A paused replica delayed each such write by the timeout of its transfer, so the replicas are probed first.
One run of `tallyrod simulate` with values of 40 and 300 kB had two wiped disks, an old disk, a pause, a full disk and a kill of all servers. All 85,800 operations completed, and all checks passed.
During a rolling upgrade from the release, the released client wrote values of 3 MB and read all of them back.
