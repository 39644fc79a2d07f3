# Servers, aggregators and edges run one release

**Problem.** Eight fallbacks existed only so that nodes or clients of earlier releases could run beside this one. One of them, unsigned node routes, let an impostor answer for an aggregator. Signing last changes the messages between nodes again.

**Refusing another release.**

| Option | Result |
| --- | --- |
| An ALPN name for each release | Covers only TLS connections, and the caller sees "no application protocol" |
| A request header | An earlier release ignores it, so it still accepts this one's messages |
| The release in the path of node routes, `/v4/` | Chosen. Both directions fail, and the newer node names the cause |

**The quota's activation.** Deleting all of it looked safe, but the first release may have left unapplied batches in a Raft log, and those must ignore the quota on every replica.
New batches have a later format version and always enforce it. Only the stored start index remains.

**Measured.** `TestLoadedClusterUpgrades` passed with signing last, values and handovers in place: no `unverified` epoch, and the third release's Go and TypeScript clients kept writing.

**Cost of the whole redesign.** `scenarios/woodvale.yaml` for 20 s with 300,000 keys under `require`, without faults, on 32 idle cores, alternating. The candidate, `c1fb7b1e`, signs last and streams values, but has neither staging nor the members' window.

| | `34a6334` | `c1fb7b1e` |
| --- | --- | --- |
| Read p50, ms | 15.04; 14.62; 14.35 | 16.06; 15.89; 16.55 |
| Read p99, ms | 42; 32; 32 | 100; 36; 66 |
| Write p50, ms | 39.8; 38.1; 37.7 | 28.4; 28.2; 29.6 |
| Aggregators' CPU, s | 50.3; 48.3; 47.5 | 41.7; 40.2; 42.4 |

The 1.4 ms that a read lost are not traced.

With all rules, at `7eb70cf7`, the host was busy in four of six runs. Read p50 was 506; 14.09; 17.11 ms for the release, and 16.61; 18.74; 16.74 ms for the candidate.
The two quiet runs, 14.09 and 16.61 ms, differ by 18%, so the target of 10% is probably missed.
