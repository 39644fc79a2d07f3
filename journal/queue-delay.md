# Admission by queue delay

**Decision.** Scheduler delay is not the signal for refusing calls. The existing limits stay.

## Problem

Independent clients sustain an overload after a stall or a flash crowd. One rule per node should replace the separate limits.

## What was tried

A goroutine measured how late it ran after each sleep of 20 ms. A level integrated the difference from a target of 20 ms.
It first cut the duty cycle of the handshake slots to 10%, and then refused up to 90% of anonymous reads.

The cluster had 3 servers, 4 aggregators, 7 validators and no edges. Clients were independent, used `require`, had no retry budget and ignored retry times.
Each cell is one run on a machine with other work, so small differences mean nothing.

| Case | Goodput per second in each 2 s, existing limits | With the rule |
| --- | --- | --- |
| The 12 s after a 4 s stall of all nodes; 4,000 operations/s; nodes on 2 cores | 494, 2,936, 2,462, 2,838, 8,558, 10,636 | 987, 5,052, 5,249, 5,026, 5,490, 6,932 |
| The first 8 s of 24,000 operations/s; nodes on 1 core | 3,806, 3,180, 5,102, 4,384 | 1,709, 690, 2,117, 1,421 |

No run regained its normal latency before it ended. After the stall the load generator used 5.7 to 5.9 of its 6 cores, so that row does not isolate the nodes.

## The wrong guess

Refusing a read was expected to free the CPU. In the flash crowd the servers' refusals rose from 3,120 to 7,683 a second, and their CPU only fell from 0.58 to 0.56 cores.
Two likely causes were not tested separately:

- An HTTP refusal leaves the poller's inline path for a goroutine and the general server, so it may cost more than a batched read.
- Scheduler delay includes the other processes on the core, which no refusal of this node removes.

A next attempt should send refusals inline, and measure the wait in the node's own request queue.

## The wire fields

The retry time ends the refusal's text. A header would need other encodings for streams and datagrams, and a CORS rule. Earlier clients show it as part of the message.
