# The aggregators' share of the servers' uplinks

**Decision.** When the leader leaves values out of the stream, one aggregator fetches them from the servers and the others fetch them along a binary tree. A read replica that relays
a busy log serves no pages of values. The longer election timeout below has since become a backoff (leadership.md). The leader streams; a follower does only while the leader cannot reach 2f + 1 aggregators.

**Problem.** With confirmation, the full-uplink reproductions drained more slowly than the release, and some lost a quarter of their operations (leadership.md).

## Reproduction

One machine, a network namespace for each server, `tbf rate 200mbit burst 256kb latency 20ms` on each uplink, and the released load generator for 25 s. Values have 16 KiB, so that bandwidth is the limit.
Three servers get 1,750 reads and 75 writes a second, doubled from 5 to 10 s. Six get 3,000 and 150, with 1.5 times the reads and twice the writes. `ss` gave the acknowledged bytes by recipient.
The builds were interleaved, and other jobs shared the 32 cores. Runs at load averages above 60 say little about time, but their byte counts hold. Recovery is the time from the end
of the burst to the first second whose slowest read took under 100 ms. Traffic is from all servers to the aggregators, from 10 to 17 s. One copy of the values is 10 Mbit/s with three servers and 20 with six.

| Servers | Build | Mbit/s to aggregators | Slowest read, s | Recovery, s | Load average |
| --- | --- | --- | --- | --- | --- |
| 3 | The release | 0; 0; 5 | 2.2; 1.9; 1.9 | 3; 3; 3 | 91; 34; 16 |
| 3 | Before | 59; 73; 72 | 3.6; 2.8; 3.2 | 9; 9; 9 | 123; 25; 20 |
| 3 | The tree, first version | 65 | 3.1 | 9 | 93 |
| 3 | The tree and the longer timeout | 38 | 2.5 | 6 | 149 |
| 3 | Chosen, which has no relay at this size | 33; 32 | 2.1; 2.7 | 4; 4 | 25; 20 |
| 6 | The release | 0; 0; 1; 5 | 0.5; 1.4; 0.8; 0.3 | 4; 4; 8; 1 | 97; 85; 43; 32 |
| 6 | Before | 151; 160; 150 | 4.4; 9.5; 7.3 | 8; over 15; over 15 | 93; 31; 20 |
| 6 | The tree, first version, and the longer timeout | 157 | 5.3 | 11 | 105 |
| 6 | The tree and the longer timeout | 34; 19 | 4.9; 4.8 | over 15; 10 | 173; 129 |
| 6 | That, with a read replica's lag counted from the commit index. Dropped | 40; 26 | 4.1; 1.3 | 9; 6 | 107; 61 |
| 6 | Chosen: the tree, the longer timeout, no values from a relay | 22; 27; 23 | 0.5; 0.9; 1.0 | 0; 5; 2 | 31; 37; 38 |

Every operation completed, except 2 of 87,000 in one run of the build before.

## Causes and wrong guesses

| Guess | Finding |
| --- | --- |
| The stream fills the leader's uplink, so a follower should always stream | Wrong. A busy leader sent the aggregators 2 to 5 Mbit/s. They fetched up to 8 copies of the values from the followers, apparently because they hedge and ask every source when they are behind |
| The tree removes those copies | Not at first: the empty page of a parent that was still fetching counted as a failure. It is now an answer, and a lag of 2 s ends the use of that parent |
| Relay groups dissolve because a slow leader makes all their members lag | No gain shown. In the three runs with a working tree and a peak over 4 s, member 0 happened to fetch from the relay. Its group dissolved during the burst, and the leader then sent five copies of each append instead of three |
| Failure detection deposes a leader whose uplink is full | Runs of the build before reached terms 4 and 5, and followers lost their leader every few seconds. By the code, probes that wait 300 ms behind appends cut the timeout to one heartbeat, and a successor did not know that the log was busy. Both are fixed and tested in virtual time; the gain was not measured alone |

**Costs.** Above 2 MiB of writes a second, a paused or cut-off leader is replaced after 600 ms instead of 300; a killed one as before. A parent that answers with empty pages
can delay its children's values, and so `saved`, by 2 s. An aggregator with two children sends each fetched value twice.

**What remains.** With values of 20 KiB, no build recovered within 15 s on six servers. The release completed 92% and 96% of the operations (load averages 135 and 61), the build before 100% and 94% (215 and 48),
and the chosen one 100% (16) without a change of leader. Its relay group dissolved and the leader sent 190 Mbit/s to its peers. Not tried: a relay that sheds its clients before its group dissolves.

## The reproductions with 4 KiB values, repeated

One machine with a network namespace for each server, and each version with its own generator. The versions alternated while other jobs shared the cores, at a resolution of 5 s.

| Case | Now | The release |
| --- | --- | --- |
| 12 replicas, 400 Mbit/s, 4 KiB, as in separate-machines.md; 69fbf9a and cead993 | Recovered 5 to 10 s after the burst, twice | 5 to 15 s twice; not at load average 120 |
| The same at 5c9af58 (load average) | No backlog (40); recovered after about 20 s (101); still draining at the end (136). No failure | Within 5 s (81); collapsed with failures (248, 162) |
| 3 servers, 400 Mbit/s, 16,000 reads a second: operations/s from 20 to 35 s | 16,300; 16,700; 15,900; 16,400. The backlog stays about level | 12,200; 11,500; 12,500; 11,700. It grows |
| 6 servers, 200 Mbit/s | Draining in three runs, no failure | Collapsed twice, recovered once in 10 s |
| CPU overload and a killed leader, scaled to 10,000 operations/s on a virtual machine | No backlog from 30, 35 and 30 s on, no failure | From 35 to 40 s, never, and from 20 s; 50,659, 53,907 and 0 failed or shed |
| 3 servers, 200 Mbit/s, 7,000 reads a second; ddf97f6 | **Slower:** 13,700 and 6,300 in flight at 40 s, of 30,000; no failure | Drained by 30 to 35 s, from 22,000 |

The last case has only about 40 Mbit/s to spare. In one of its runs the leader pushed 23 Mbit/s to the aggregators, which the release does not. In both, its uplink was full, while the followers sent 152 to 174 Mbit/s against the release's 196 to 199.
A third to two thirds of the followers' responses were unconfirmed, and the lead moved twice. The released generator did not drain against the new nodes either.
Two changes that make the leader shed its clients earlier, on late rounds or at a quarter of the lag, left 3,700 and 9,900 in flight in one run each. Both were dropped.

## A leader that cannot reach the aggregators

A hand-over would interrupt the service, and would circulate when the aggregators themselves are down. So the leader announces the partition, the followers probe, and the one with the least key that reaches 2f + 1 streams.
With three real servers, 350 operations a second and the aggregators' packets to the leader dropped for 6 s, one run each: before, nothing was confirmed for the whole time, 2,152 responses. Now 273 were unconfirmed, all in the first second, and none at the partition's end.
The test in virtual time also showed that an aggregator whose pushes failed got up to 2,048 entries again every 100 ms. It now gets empty pushes until it answers.
