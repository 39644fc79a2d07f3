# A client never reaches a working node

**Found by** an earlier round's expected-failure tests.

**Symptom.** A client whose only healthy edge kept naming retry times dialed no server. With over about 7 servers that answered 503, a call timed out before it reached a working one.

**Cause.** Each retry time deferred the servers for 5 s more, without a bound. Each 503 used the dial budget for 1.5 s.

**Fix.** A busy edge holds its client [for a bounded time](provider-dial-budget.md), and answers 503 once another edge serves and it does not. After three refused dials, the remaining replicas share 6 s.

**Tests.** `TestClientLeavesItsOnlyEdgeIfThatKeepsNamingRetryTimes`, `TestFirstCallOfAClientLeavesABusyEdge`, `TestEdgeKeepsItsClientsOnlyIfNoOtherEdgeServes`, `TestCallReachesTheOnlyAvailableOfTwelveReplicas` and `nodes.test.ts`. `TestFirstCallReachesAServerIfBothEdgesAreBusy` shows the case that is still open.
