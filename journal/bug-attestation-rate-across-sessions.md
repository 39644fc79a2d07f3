# A client exceeds the attestation rate across sessions

**Found by** the project's own records ([independent-check.md](independent-check.md)). Those runs kept no trace, so this cause comes from reading, and a test shows it.

**How it shows.** A client whose boundary queries fail attests at 7.5 and 10 s, is opened again, and attests a third time within one epoch.

**Cause.** The schedule's rate is kept in memory, on the monotonic clock, so each opened client starts with a full allowance.

**Fix.** Both SDKs store the epoch and wall-clock time of the schedule's last attestation. The next client counts that one attestation toward its rate, unless the time is in the future.
The rate admits an attestation at a known boundary even when it is one ahead, so no wrong clock can postpone that.

**Rejected on paper.** Restoring the whole count: a clock that was set back by about the time offline could then postpone an attestation past its boundary, and G2 would depend on the clock.

**Cost.** One more stored key. A reopened client that cannot learn the boundary attests up to an epoch after the previous scheduled attestation, instead of after a quarter of an epoch.
More than f lying aggregators can still get one attestation out of each reopened client, as its `Close` does anyway.

**Tests.** `TestAttestationRateHoldsAcrossSessions`, `TestWallClockPostponesNoAttestationAtAKnownBoundary`, and "the attestation rate holds across the clients of a store" in TypeScript.
