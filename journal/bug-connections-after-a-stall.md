# Clients' connections kept the nodes overloaded after a stall

Known from the project's own records: [the collapse on one machine](write-pipeline.md#the-collapse-on-one-machine).

## Cause

Nothing slowed a client's hedges while all nodes were slow. Each late call went to one more node every second, each new call started at a node that was not yet marked silent,
and each pipelined call opened a connection of its own. In a test with 12 silent replicas, both SDKs connected to all 12 within 4 s. The handshakes then kept the answers late.

## Fix

- Two silent replicas indicate a stall. Both SDKs then delay each further node that needs a connection: by 750 ms, doubling up to 4 s, or by 4 s with edges. New calls join a silent node meanwhile. A failed connection is still replaced at once.
- A Go session opens no third connection to a node that answers on neither, until 4 s after its latest request.

1,500 independent Go clients offered 910 operations a second. Three servers and three edges shared one core, and all servers were paused for 3 s.
Each row is one run, at a resolution of 5 s, on a machine that other work shared. No history was checked.

| Version | Policy | Load average | Backlog gone after the pause | Failed operations | Handshakes at the servers, of which about 250 precede the pause |
| --- | --- | --- | --- | --- | --- |
| Before | `wait` | 216 | Not within 30 s | 7,807 | 924 |
| Before | `require` | 119 | Within 10 s | 0 | 1,719 |
| The first change alone | `wait` | 187 | Within 25 s | 537 | 2,353 |
| Both | `wait` | 155 | Within 5 s | 0 | 390 |
| Both | `require` | 126 | Within 5 s | 0 | 349 |

The cost: a client whose two edges are both silent reaches the next node after 5 s instead of 2 s. One silent node costs what it did.
The run with 1,008,000 clients, which may have had this cause, needs many machines and was not repeated.

## Tests

`TestStalledClusterGetsFewConnections`, `TestCallPassesSeveralSilentNodesWithinItsTimeout`, `TestSessionOpensFewConnectionsToAStalledNode` and `sdk/typescript/test/overload.test.ts`.
