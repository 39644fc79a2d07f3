# Silent validators delay a victim's report

**Found by** the project's mock provider ([mock-provider.md](mock-provider.md)).

**How it showed.** With all nodes echoing probes and answering no other datagram, a conviction took 10.9 s against the promised 10. With the status check at a client's start it took 12.7 s.

**Cause.** The Go SDK repeated a failed view query only after its status query had ended. The repeat then waited another second before it used a connection.

**Fix.** The repeat runs beside the status query, as in the TypeScript SDK. A call after 2 s without an answer uses a connection at once.

**Cost.** A node that answers nothing for 2 s gets its clients' handshakes up to 1 s sooner. That was not measured under load.

**Test.** `TestViewQueryIsRepeatedWhileTheValidatorsAreSilent`.

## A new client still took 11.6 s

**Cause.** A response with any confirmation, even an invalid one, waited for the first status check before its view was recorded. That check takes 3 s in this state. The Go core also held back a failed view query's result, and so its repeat, until the status.

**Fix.** In both SDKs, only a confirmation that is valid under the known configuration waits for the status. One that names an unknown configuration waits up to 1 s. The Go core takes a result at once unless it has f + 1 answers or a confirmation.
An earlier connection to the validators was rejected, because it would overload them in an outage ([datagrams.md](datagrams.md)).

**Cost.** A session's first confirmation is checked twice. After a change of aggregators, a client whose validators take over 1 s makes a view query that it did not need.

**Tests.** `TestEchoesOfAllNodesDelayNoConviction`, `TestViewQueryIsRepeatedBeforeTheFirstStatus`, `TestUnusableConfirmationIsReportedWhileTheValidatorsAreSilent`, and the two TypeScript tests "a response with … goes to the aggregators while the validators are silent".
