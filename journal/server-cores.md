# The server's cores

**Decision.** Three deterministic cores hold the server's decisions: `replication`, `sequencing` and `cosigning`. Each has one mutex in its driver, and the goroutine that has an event also performs its effects.
The leader streams to the aggregators unless it cannot reach them (stream-uplink.md), and it paces writes by a window. Of four earlier tunings, only the encoding of responses before their signature stays.

**Problem.** No seed had explored the decision to sign, and confirmation had to be added to the same code.

The simulator then found a defect of the release within 96,000 seeds: if the configured voters changed while a new cluster started, its replicas could start with two lists of voters and sign two logs.
It also showed that three voters stop for good if one computes a wrong root while another needs a snapshot. That stays, because the exporter cannot know which root the third replica had agreed to.

## CPU

`BenchmarkCluster/mix/stream`: 60,000 reads and 4,000 writes a second on three server processes with 1 ms of timer slack. The builds alternated, six runs each on each of three virtual machines with 8 cores. Cells are medians.

| Build | µs per operation | p99 in ms |
| --- | --- | --- |
| The release | 28.8; 30.7; 32.6 | 17.9; 18.9; 21.0 |
| The cores | 29.6; 32.3; 31.8 | 20.8; 19.7; 22.1 |
| With the stream to mock aggregators, the relay, the probes and the transport's admission | 34.0; 36.2; 35.1 | 20.2; 20.3; 20.2 |
| That without `GODEBUG=schedtrace` | 34.1; 35.2; 37.0 | 19.5; 19.4; 21.3 |
| That without direct I/O | 33.8; 35.0; 36.7 | 19.2; 19.5; 21.4 |
| That with responses encoded after the signature | 35.4; 36.4; 38.1 | 22.7; 19.6; 22.6 |

Runs of one build on one machine differ by 2 to 6 µs. The scheduler trace and direct I/O gained nothing on two of the machines and are removed, although each is 3% better in the mean of all runs.
Encoding early gained on all three. It now joins the encoded checkpoint, the rest of the receipt and the confirmation, and needs no offset of the signature.

The split alone later ran eight times in turn with the release, on a quiet 32-core machine:

| | `ec8cefd` | The cores alone, `869dc34` |
| --- | --- | --- |
| µs per operation | 22.4; 21.4; 20.4; 22.4; 21.3; 20.8; 23.8; 24.0 | 24.4; 20.7; 23.4; 20.9; 23.5; 21.8; 24.3; 24.4 |
| p99, ms | 16.1; 16.2; 15.6; 16.8; 15.2; 15.6; 17.3; 16.5 | 17.9; 16.8; 17.3; 15.1; 16.3; 15.6; 17.3; 17.2 |

Against a limit of 5%, the medians are **7.1** and **5.2%** higher, and the means 3.8 and 3.2%. Both medians lie within the release's range.

`awaitQuorum` went with the SDK's old delivery, and was measured afterwards on a copy of `ec8cefd`: 2,000 attestations on one core, alternately, with the mock aggregators' CPU included and a load average of 50 to 130.

| | CPU per attestation, ms | Bytes allocated per session |
| --- | --- | --- |
| With, taken in 1,999 of 2,000 | 3.79; 4.23; 4.82 | 20,906 |
| Without | 4.44; 4.82; 5.02 | 23,551 |

It gains 4 to 15% in each pair, although runs of one build differ by more. It stays removed, because it served only the delivery straight to the aggregators, which is now the fallback of the relay.

## The stream

| Option | Why, or why not |
| --- | --- |
| Every replica polls every aggregator | Not built: calls and signature checks per tick grow with the replicas |
| The leader streams, verifies, and announces each quorum | Chosen, for one more hop. At first a leader that could not reach the aggregators confirmed nothing; a follower now streams for it |
| Small values always in the stream | Four more copies of each on the leader's uplink. It leaves them out while it is busy; that gain was not measured alone |

With real aggregators on one machine and 3,400 operations a second, sampled confirmations followed their signature by 2 to 4 ms, also with one aggregator paused or dead, and no response was unconfirmed until a second one died.

## Backpressure

Switching between no limit and the minimum rate would release bursts of 20,000 admitted writes, whose replay takes longer than a confirmation may be held; I did not build that.
The window is 2,048 entries plus the last 100 ms of replay. In virtual time it keeps aggregators of 30,000 writes a second busy with a backlog under 200 ms.
