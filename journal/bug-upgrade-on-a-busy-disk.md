# A loaded upgrade served nothing for 15 s

**Found by** [the checks before the fourth release](checks-before-0.4.md), in 1 of 4 runs, while another test took 64 times as long on the same disk.

**Trace.** That run left no logs, so the disk was imitated: `strace` delayed each sync of the servers and aggregators by 200 ms. A devnet of `00d058a6` with 2,000 keys was upgraded, and then killed and started once more. Each figure is one run on a busy machine.

| Start | First put after |
| --- | --- |
| The upgrade | 12.4 s |
| The next restart | 12.8 s |

So the upgrade adds nothing, and a slow disk explains a pause of that length. A start waits for its syncs one after the other: 27 on an aggregator and 35 on a server before they listen, and then those of an election and a first cosignature.

**Fix, in part.** 16 of the server's syncs filled the first segment of its Raft log in steps of 1 MiB. The steps protect the log's own syncs, of which there are none at a start, so that segment is now synced once. A server then listened after 4.2 s instead of 7.1. The first put came after 9.4 and 13.6 s, so one run each shows no gain for the whole cluster.

**Remaining.** Half of the others are Pebble's, and the rest make the tail of each log durable before the node vouches for it. All nodes restart together in an upgrade, so it takes about 50 times the disk's sync time.

**Test.** `TestOpenWaitsForFewSyncs`.
