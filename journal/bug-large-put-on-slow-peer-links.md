# One large put stopped all reads on slow links between the servers

**Found by** an independent, model-run test of the core.

**Symptom.** With 750 KB/s between three healthy voters, a put of 16 MiB ended `pending` after 195 s, and other clients' reads stopped for up to 127 s.

**Cause.** The copy to each replica had a fixed timeout of 2 s plus 1 s for each MiB. It failed although its bytes were moving, so the value went [through Raft](large-values.md), as did each retry.

**Fix.** A copy goes on while the connection takes 256 KiB/s, the rate that the SDKs' timeouts assume. So does the probe of another write, which waits behind it. The same put takes 52 s, and no read waits 2 s.

**Rejected.** A fixed timeout for that rate would make each large write wait 66 s for a replica with a frozen disk. With a lower rate, one slow read replica would make large puts time out.

**Second fix.** While a replica was down or slower than that, the value still went through Raft. Now one over 512 KiB needs only a majority of the voters, and gets 503 without one.
A receipt still needs the roots of most voters, and none applies a reference without its value, so as many disks have an acknowledged value as through Raft.
The first release would skip a reference. A cluster ID or the quota's activation shows that no replica runs it, not even one that is down.

| One of three voters killed, 750 KB/s, a put of 16 MiB | Put | Longest pause of reads | Traffic between the servers | The voter is ready after its restart |
| --- | --- | --- | --- | --- |
| Before, one run | 118 s | 51 s | 205 MB | Not within 100 s |
| After, three runs on a busy machine | 22 to 25 s | 0.1 to 1.1 s | 18 MB | 23 to 32 s |

**Failed attempts.** The returning replica's log stood still during the fetch, so it took its store for an outdated one and loaded a snapshot too. Exempting only the download left the same mistake during a slow sync:
the replica reported ready while it loaded the snapshot, and a kill of another voter stopped reads for 20 s. A fetch now counts as progress until its batch is applied, unless every peer has failed.

**Still open.** Values go through Raft during a rolling upgrade, and those of up to 512 KiB while a replica is down. Every request waits behind a submission with many MiB of them, and its origin sends it again after 1 s for each MiB.
The origin cannot tell a slow transfer between two other replicas from a lost one. A later resend would delay every large write that loses a message by as much, and leave the first pause. A majority for the smaller values would cost a returning replica a round trip for each 32 KiB.

**Cost.** Beside a replica that receives 256 KiB/s to 1 MiB/s, a large put now waits for that replica.
A returning replica fetches the values that it missed one at a time, and waits for a bucket to which its peers have moved them.

**Tests.** `TestLongLargeValueIsPinnedOverASlowLink`, `TestLargeValueBypassesRaftWhileAReplicaIsDown`, `TestLargeValueNeedsAMajorityOfTheVoters`, `TestSlowFetchOfAValueStartsNoSnapshot`. `TestLargeSubmissionCrossesASlowLinkOnce` is the expected failure.
