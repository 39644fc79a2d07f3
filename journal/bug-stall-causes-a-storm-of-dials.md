# Recovery from a stall takes several times its length

**Found by** an independent, model-run stress test, and by runs at Woodvale's size.

**Symptom.** After a pause of 4 s, clients needed 7 to 40 s to recover, and most did not recover from an outage of 10 s. A crowd below the servers' capacity lost a quarter of its goodput.

**Cause.** Hedges, second connections and failover each took a late answer for a dead node and dialed again. The handshakes kept the answers late. `crypto/tls` also deletes the ticket after any failed handshake, so the next one was a full one.

**Fix.** [One budget for all those dials](provider-dial-budget.md), and retry times from nodes that cannot serve. A handshake that is cut off keeps its ticket; a TLS alert still deletes it.

**Tests.** `TestStallOfEveryReplicaCausesAtMostOneDial`, `TestSlowButLiveReplicaCausesNoHandshake`, `TestRefusedHandshakeKeepsTheTicket`, `TestOutageOfEveryNodeCausesFewDials`, `edge_overload_test.go` and `overload.test.ts`.
