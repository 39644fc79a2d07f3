# An unconfirmed response made a saved write fail

**Found by** independent, model-run tests of a dishonest provider and of the Go SDK.

**Symptom.** The provider applied a write, and answered from a private branch on which another write had its version. The client reported `failed`, also under `require`.

**Cause.** The outbox took each holder as proof when the response arrived, before its confirmation.

**Fix.** Another holder counts only in a confirmed response. Otherwise it is a refusal, which a read under `require` inspects.

**Failed attempts.** Without any exception, `TestSimulateScoresCombinedCheats` failed: its clients go on writing to a convicted log, which nobody confirms, and a conflict blocked their key.
So a waiting call of a client that continues after a violation inspects under `wait`, unless its policy is `require`. Such a client can still be deceived. Background resends always use `require`.

**Cost.** While the aggregators cannot confirm, a write that lost its version stays `pending` under every policy.

**Tests.** `TestUnconfirmedConflictFailsNoWrite`.
