# Bug: an election counted as a stall of the aggregators

**Found by** a model-run reading of the 429 that the servers' fault tests had come to accept. It was not seen in a run.

**Cause.** A replica refuses reads with 429 once no checkpoint has followed its head for 1 s. That second included the time without a leader. After a long election, a first cosignature that took 250 ms was enough, and the clients then waited for up to 1 s instead of asking another replica.

**Fix.** The oldest unconfirmed head of the current leader must be 1 s old too.

**Cost.** After a change of the leader during an outage of the aggregators, the refusals resume 750 ms later.

**Test.** `TestElectionDoesNotCountAsASigningStall`.
