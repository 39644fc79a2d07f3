# One large put stopped all reads on slow links between the servers

**Found by** an independent, model-run test of the core.

**Symptom.** With 750 KB/s between three healthy voters, a put of 16 MiB ended `pending` after 195 s, and other clients' reads stopped for up to 127 s.

**Cause.** The copy to each replica had a fixed timeout of 2 s plus 1 s for each MiB. It failed although its bytes were moving, so the value went [through Raft](large-values.md), as did each retry.

**Fix.** A copy goes on while the connection takes 256 KiB/s, the rate that the SDKs' timeouts assume. So does the probe of another write, which waits behind it. The same put takes 52 s, and no read waits 2 s.

**Rejected.** A fixed timeout for that rate would make each large write wait 66 s for a replica with a frozen disk. With a lower rate, one slow read replica would make large puts time out.

**Failed attempt.** A value over 512 KiB needed only a majority of the voters, and a returning replica fetched it. That removed the pause, but was reverted, because it [stopped the cluster after ordinary faults](bug-missed-value-blocks-a-voter.md) on any link.

| One of three voters killed, 750 KB/s, a put of 16 MiB | Put | Longest pause of reads | Traffic between the servers | The voter is ready after its restart |
| --- | --- | --- | --- | --- |
| Through Raft, one run | 118 s | 51 s | 205 MB | Not within 100 s |
| With a majority, three runs on a busy machine | 22 to 25 s | 0.1 to 1.1 s | 18 MB | 23 to 32 s |

**Still open.** While a replica is down, runs an earlier release or is slower than that, the value goes through Raft, and every request waits behind it. Its origin sends it again after 1 s for each MiB.
The origin cannot tell a slow transfer between two other replicas from a lost one. A later resend would delay every large write that loses a message by as much, and leave the first pause.

**Cost.** Beside a replica that receives 256 KiB/s to 1 MiB/s, a large put now waits for that replica.

**Tests.** `TestLongLargeValueIsPinnedOverASlowLink`. `TestLargeSubmissionCrossesASlowLinkOnce` is the expected failure.
