# Server CPU per operation

All figures are from `BenchmarkCluster`: 3 server processes, TLS, 100,000 keys with 256-byte values, open loop for 5 s, on a 32-core
AMD EPYC virtual machine. The clients do not verify receipts.

## Where it stands

One run on an otherwise idle machine, 4 ms ticks:

| Workload | Server CPU per operation | Target | p50 / p99 |
| --- | --- | --- | --- |
| 60,000 reads/s, stream | 33 µs | 12 µs | 9.4 / 14 ms |
| 4,000 writes/s, stream | 567 µs | 140 µs | 10 / 15 ms |
| 20,000 writes/s, stream | 213 µs | 140 µs | 13 / 27 ms |
| 60,000 reads/s and 4,000 writes/s, stream | 43 µs | 19 µs | 9.7 / 25 ms |
| 60,000 reads/s, HTTP | 129 µs | 26 µs | did not keep up: 4.3 / 5.1 s |
| The mix, HTTP | 148 µs | 33 µs | 164 / 304 ms |

The two write rates fit about 125 µs per write plus 1.8 cores that do not depend on the rate: ticks, their wake-ups and system
calls, and the transport's flushes. In a profile of stream reads, building proofs was 21%, the Go scheduler 19% and system calls 22%.
Over HTTP the scheduler was 31%, the connection goroutines 44%, and proofs 5%. I did not establish whether the HTTP runs were limited
by the server or by the benchmark's 512 connections per replica and its backlog of goroutines.

## What each change gained

| Change | Result |
| --- | --- |
| Raft log: appending to a file, then `fallocate`, then overwriting zeros (chosen). 7 KiB and fdatasync, 3 runs each on a busy disk | CPU 243 to 265, 190 to 200, 88 to 120 µs; p50 0.64 to 0.78, 0.49 to 0.56, 0.25 to 0.35 ms |
| Roots go through the leader (4 messages per tick instead of 6), and a new commit index alone causes no write or acknowledgment | The mix, idle machine, alternating: 50.1, 44.0, 44.0 µs before; 42.8, 41.3, 42.2 µs after |
| Each of those two alone | Not resolved: at a load average of 75 to 100 the runs spread from 27 to 48 µs |
| 8 ms ticks | Busy machine: 29, 36, 37 µs against 28, 48, 41 µs, with p50 near 19 ms. Not adopted |
| `GOMAXPROCS=2` for each server | Busy machine: 34, 36, 33 µs against 35, 43, 39 µs, with a higher p50. Not adopted |

**Wrong guess.** I estimated the fixed cost of ticks at 0.2 cores from message counts. Waking a thread on this virtual machine costs
far more than the message does, and a tick passes through about ten goroutines on each replica.

## Not tried

- Aligning the replicas' submissions with the leader's batches. A read now waits for two independent intervals; aligned, a longer tick would give the same latency.
- Merging the Raft, log and signer goroutines while the disk is fast.
- Sharing one range proof among the reads of a tick that name the same views.
