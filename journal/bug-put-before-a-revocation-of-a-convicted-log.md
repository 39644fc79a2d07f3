# A convicted log served a put from after its publisher's revocation

**Found by** the script of an independent, model-run test, which still failed after [the members took every deletion](deletion-backlog.md).

**Symptom.** The members had acknowledged a revocation 10 s earlier. The thief put a key, a read from the aggregators returned that value as confirmed, and the migration kept it.

**Cause.** Members do not probe convicted servers, so the thief's put started the stream that delivered the revocation. The log had the put and then the revocation. A member forgot the size at which a deletion became due as soon as the log applied it, although it never cosigned either entry.

**Fix.** A member keeps that size until its next cosignature, and refuses later values of that key or publisher meanwhile. After a conviction it takes the size when it offers the deletion, since no cosignature can follow.

**Tests.** `TestPutBeforeALateRevocationOfAConvictedLogIsNeitherServedNorMigrated` and `TestMemberThatCosignsAgainStatesNoWithheldSize`.

**Cost.** On a convicted log, a put that follows a forced deletion of its key is not served either, and its writer submits it to the successor again.
