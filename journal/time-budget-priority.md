# Convictions and recovery with 108,000 phones, after the second connection fixes

**The questions,** which one machine cannot answer because the clients alone need over 100 cores in a fault:

1. Does a victim's report pass the other sessions' handshakes in a withholding, or is it lost before the aggregator reads its first bytes?
2. How long do 108,000 sessions need to recover from a pause of the edges and from an outage of everything, once their refused dials are bounded?

## A victim's report

It was delayed before the aggregator read it: the network from the clients queued for 3 to 8 s. Now that a session stops dialing once two members have its view, the report passes. [view-hints.md](view-hints.md) has every run.

| Cheats, after the start of the withholding | Half; 90%; the last | Limit | Why the last were last |
| --- | --- | --- | --- |
| 10 to 18 s, two runs | 7.1; 7.5; 7.7 s and 7.2; 7.6; 7.7 s | 6.5 s: finality | Mostly padded branches, which wait 0.5 s for the replay |
| 1 to 9 s, one run | 7.7; 10.8; **12.3 s** | The same | 50,000 first and second dials a second. One TCP connect in ten of the victims took over 0.9 s |

The aggregators were 68 to 93% busy during the cheats, and completed 12,000 to 18,000 handshakes a second. No run of that build had a slower cluster, and no history was checked.
