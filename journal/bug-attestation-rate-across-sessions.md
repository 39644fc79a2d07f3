# A client exceeds the attestation rate across sessions

**Found by** the project's own records ([independent-check.md](independent-check.md)). Those runs kept no trace, so this cause comes from reading, and a test shows it.

**How it shows.** A client whose boundary queries fail attests at 7.5 and 10 s, is opened again, and attests a third time within one epoch.

**Cause.** The schedule's rate is kept in memory, on the monotonic clock, so each opened client starts with a full allowance.

**Not fixed.** Storing it needs the wall clock. A clock that was set back would then postpone an attestation, and G2 would depend on it.

**Test.** `TestAttestationRateHoldsAcrossSessions` is the expected failure.
