# Silent validators delay a victim's report

**Found by** the project's mock provider ([mock-provider.md](mock-provider.md)).

**How it showed.** With all nodes echoing probes and answering no other datagram, a conviction took 10.9 s against the promised 10. With the status check at a client's start it took 12.7 s.

**Cause.** The Go SDK repeated a failed view query only after its status query had ended. The repeat then waited another second before it used a connection.

**Fix.** The repeat runs beside the status query, as in the TypeScript SDK. A call after 2 s without an answer uses a connection at once.

**Cost.** A node that answers nothing for 2 s gets its clients' handshakes up to 1 s sooner. That was not measured under load.

**Still open.** A new client's first view query follows its first status check, which takes 3 s in that state, so the conviction takes 11.7 s.
An earlier connection to the validators would overload them in an outage ([datagrams.md](datagrams.md)).

**Tests.** `TestViewQueryIsRepeatedWhileTheValidatorsAreSilent`. `TestEchoesOfAllNodesDelayNoConviction` is the expected failure.
