# A victim's report passes the other sessions

**Decision.** A dial for a report names its signed view in the ClientHello. A member ranks the connection right after `accept`, and a session that f + 1 members have left waiting stops dialing.

## Problem

While a provider withholds confirmations and relays, 108,000 sessions dial four members, which complete 9,000 to 20,000 handshakes a second. [Convictions took 11 to 58 s](time-budget-connections.md), and no victim that exited after 5 s convicted.
That entry says that a victim cannot be told from the others before its handshake. But a member has replayed its log, so no receipt under a view in that log can convict. Only the view is needed, and it is public.

## Design

| Rule | Why |
| --- | --- |
| The hint is the whole checkpoint, in an ALPN name | The signature keeps anonymous callers out. It precedes the key share, so it is in the first TCP segment. Old members and proxies ignore it |
| A view gets priority once a second | Evidence is public, and hundreds of sessions share an honest view |
| A view beyond the log waits 0.5 s in the ordinary queue, and then has its own | Nearly every honest report precedes its entries. A padded branch never matches |
| The three queues take turns | A provider can sign any number of views |
| A view that is still unmatched after 3 s is adopted | The provider knows the victim's view, and could use up its priority. That now convicts it, or makes it `unverified` |
| Accepting never blocks, and the connections' goroutines help with it | A full accept queue drops every SYN alike |
| A new hint starts its own dial after 0.5 s, and ends a dial backoff | The provider can start a queued dial with a harmless view first |
| With the hint pending at f + 1 members, or [refused by them with an alert](bug-lost-hints-silence-a-victim.md), a session waits 10 to 30 s, also while it closes. It still probes the provider every 4 s | An honest member would have served a victim |
| An eviction is a reset | One packet instead of four |

Rejected: serving dials without a hint before matched ones. It would favor browsers, but any flood would then starve the Go SDK's reads. Not built: a key in the hint, which would show every observer what a client reads.

## Full size

The set-up is that of [time-budget-connections.md](time-budget-connections.md). The withholding starts at 11 s, and 100 cheats of five kinds follow from 21 to 29 s. Ten victims exit after 5 s. Each row is one run, with counters in the load's build. Times are from the cheat to the final conviction.
**Clusters differ by a factor of 2, and only rows with one letter compare.** No run of the final design had a cluster as slow as A.

| Cluster, handshakes a second | Build | Convictions | Dials a second at 12; 16; 20; 24 s, thousands |
| --- | --- | --- | --- |
| A, 9,000 | Priority alone | 26 by 39 s, and 55 by 43.5 s | Not counted |
| B, 14,000 to 18,000 | Also the helped accept, and one slow member's pause of 4 s | 57 of the 80 whose key the log shows, after 7.2 to 29.9 s | 50; 43; 37; 34 |
| B | Also the long backoff | All; p50 8.1 s, p90 11.9 s, at most 15.4 s | 48; 38; 33; 30 |
| C, 17,000 to 20,000 | Also the resets, and a late hint extends the backoff | All; p50 7.2 s, at most 7.7 s | 51; 41; 26; 17 |
| C | The same with the earlier pause: **the final design** | All; p50 7.1 s, at most 7.7 s | 49; 26; 12; 12 |
| D, 15,000 to 18,000 | Final | All; p50 7.2 s, at most 7.7 s | 52; 30; 15; 11 |
| D | Final, with the cheats from 12 to 20 s | All; p50 7.7 s, **p90 10.8 s, at most 12.3 s** | 52; 39; 21; 14 |

The limit is about 6.5 s, which is finality. On D, reads recovered from 15 s of withholding in about 8 s. No history of these runs was checked.

**Why priority alone failed.** On B, a TCP round trip from a load machine to a member rose to 3 to 8 s, while one from a validator stayed under 40 ms. The tunnel queued each peer's packets, at 80,000 a second for a member. So the hints arrived late, and each delayed SYN was sent five times. No ranking in the member helps with that, and the sessions had to send less.

**What remains.** In the first 8 s every session dials up to two members, and that can still fill the network. The second dial cannot go, because the first member may be faulty.

## One machine

The stress checks have 3,400 sessions, and four members on half a core. The builds alternated on cores of their own, but other work kept the disk and the other cores busy. The old build is `192f07f2`.

| Check | Old | New |
| --- | --- | --- |
| 21 cheats in a withholding: convicted by 26 s | 1, 2, 1 | 21, 21, 21 |
| The slowest of those, with a limit of 10 s | 14.4, 18.6, 19.8 s | 9.5, 9.6, **10.6 s** |
| Without a withholding, all 21 convicted: the slowest | 10.8, 11.3, 9.1 s | 8.5, 9.0, 8.7 s |
| Recovery from a 3 s pause of the members | 2 s, one run | 1 s, 1 s, **none** |

The last of those runs recovered within 3 s, and slowed again 12 s later while every role had idle CPU. That suggests the shared disk, and was not traced.
The remaining delay of a conviction is that of a member whose goroutines wait 200 to 800 ms for each step. With ports of 560 connections and an accept queue of 256, builds without the long backoff convicted 18 to 20 of 21, within 12.2 s. The helped accept cut the queue's overflows there from 153,000 to 71,000 and 53,000.

## Who gains nothing

- **Browsers and Node.js:** `fetch` sets no ALPN name. They wait in the ordinary queue, which is shorter if the others use the Go SDK. An installation with only browsers is as before.
- **Members behind a proxy that terminates TLS, members of an earlier release, and the stream transport.** A victim's third dial then waits until one of its first two has failed.
- **A victim whose view is beyond the log, if all are,** or if over 1,000 such hints a second arrive. Only its receipt tells it apart. Test: `TestFloodOfHintsLeavesPriorityToAPaddedBranch`. Forged conflicting hints at that rate end the priority of conflicting views too, and the longer backoff applies then as well.

## Wrong guesses

- The accept queue. It overflowed on one machine, where a member has an eighth of a core. At full size it never did, and the scheduler's delay was 20 ms.
- Closing sessions, which asked every member, looked like the main source of dials. They were a tenth.
- The first version adopted only conflicting views, which let the provider cancel a padded view's priority for free.

## One slow member still pauses reads

A session's first answer after over 1 s pauses its reads for up to 30 s, although that member alone may be slow. Each fix costs every session of a withholding one more dial, since only another member can show the difference.

| Pause until f + 1 members were slow | Slowest report in the model from 10 s; from 20 s, three seeds | Dials a second at 20 s on C |
| --- | --- | --- |
| None | 8.0 to 10 s; 4.2 to 5.1 s | |
| Up to 4 s | 5.7 to 7.8 s; 1.5 to 2.7 s | 26,000 |
| Up to 8 s | 5.4 to 6.9 s; 0.3 to 0.9 s | |
| Up to 30 s, kept | 5.0 to 5.2 s; 0.2 to 1.3 s | 12,000 |

Late convictions are worse than slow reads, so the 4 s were built in both SDKs and taken out again. Test: `TestOneSlowMemberPausesNoReadForLong`.

Tests: `TestVictimThatCompletesNoHandshakeConvicts`, `TestUrgentHintPassesAStalledAndFullPort`, `TestOnlySignedViewsThatTheLogLacksGetPriority`, `TestNewHintDoesNotWaitForAQueuedHandshake`, `TestHintedReportMakesNoFurtherDialAndKeepsProbingTheProvider`, and the simulator's workload `overload`.
