# Reports while the provider withholds everything

## Problem

Without confirmations and relays, each of 108,000 sessions must reach a member within seconds, and none can know whether it is a victim. The four aggregators of the full-size runs complete 10,000 handshakes a second, since tunnels and the kernel take almost half of their 24 cores, and they hold 72,000 connections.
So the first dial of every session is 11 s of work, beside 3,600 new sessions a second. No order of service gives a victim at the start less than that. What can change is the waste, and whether the queue ever drains.

It did not drain. An answered session was evicted and dialed again for its next read, and a refused one dialed all four members within a second.

## Design

| Rule | Why |
| --- | --- |
| The second member is still asked after 2.75 s | A faulty member that accepts and stalls looks like a busy one. That dial is closed once the report is answered |
| After f + 1 late or dropped members, each attempt waits 2 to 6 s, and asks the provider first | One of them is honest, so a third dial adds no safety |
| A late member that answers first gets the next report, unless it alone has caused a pause | It has the connection. But an independent, model-run test kept a client paused for good with one slow member, so that now happens once in a session |
| An answer after over 1 s pauses the session's *reads* for 12 to 24 times the excess, up to 30 s | Pausing before the read delays no report. Delay is the one signal that a browser has too |
| A confirmation from the provider ends the pause, but not twice in a row | Recovery needs the first. Otherwise the provider answers the probes and withholds on reads |

Only `require` backs off and pauses. Under the other policies a call returns once the members have been asked, so a backoff would slow every first call in an outage.
The cost: while the provider withholds *and* the members are overloaded, most reads fail. A provider can do that anyway.

## The model

`withholding_model_test.go` runs 540 real session cores against a 200th of those members, in 2 s. Each cell is the slowest 1% of the reports that started in the 5 s from that time, capped at the call's 10 s. One seed.

| Variant | From 10 s | 20 s | 40 s | Dials per session in 15 s |
| --- | --- | --- | --- | --- |
| No backoff | 10 | 10 | 10 | 95 |
| Backoff of 1 to 3 s, no pause | 10 | 10 | 10 | 4.5 |
| Both | 7.9 | 3.0 | 10 | 3.2 |
| Backoff of 2 to 6 s | 5.1 | 1.0 | 10 | 2.3 |
| 3 to 9 s | 5.1 | 1.2 | 10 | 1.9 |
| 2 to 6 s, with a pause four times as long | 4.9 | 0.9 | 10 | 2.0 |
| 2 to 6 s, pausing from 0.25 s at twice the factor | 4.8 | 0.8 | 5.3 | 2.0 |
| 1 to 3 s, with 65,536 connections for each member | 4.0 | 0.1 | 0.1 | 1.6 |
| 1 to 3 s, with handshakes of 0.7 ms | 0.1 | 0.3 | 0.1 | 2.0 |

The pause in those rows is 6 to 12 times the excess, up to 20 s. At full size its repeats were still 7,000 dials a second, so it is twice as long now. A threshold of 0.25 s was rejected because a phone's handshake takes that long without any queue.

**What remains.** If the members cannot hold a connection for every session, a second wave follows after about 30 s: the paused sessions have ended, the new ones have seen no slow answer, and evictions overload the members again. The Go SDK could take an eviction as the signal, but a browser cannot see one.

## Wrong guesses

- Backing off after any f + 1 failures delayed the status check of a client whose aggregators are down. A refused TCP connection costs no node anything, so it does not count.
- The first model charged an accepted dial 0.3 handshakes, and never completed one. The full-size runs give about 0.12.

## The small stress checks

On a machine whose host took much of its CPU, the one-machine checks of convictions (10 of 21 within 26 s; none with withholding) and of the attestation fallback (no recovery in 18 s) still failed at `da6e2751`, once each. Their aggregators share 30 to 50% of one core, and used all of that before the trigger.
The check of one key's share failed there too, at 1,232 of 2,000 writes a second, and those of a stall and a crowd did not reach their baseline.

`woodvale-revocations.yaml` on an idle machine, alternating with `73e681da`: write p99 7,483, 82 and 84 ms against 26,978, 95 and 97. The host withheld CPU in the first pair, in which only the new code completed every operation.
