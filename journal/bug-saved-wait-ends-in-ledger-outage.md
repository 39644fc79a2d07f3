# After a migration, the wait for `saved` ended 5 s into a ledger outage

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** `delete --wait saved` exited 1 after 5 s with `not saved after 1m0s`.

**Cause.** The wait uses a new `Network`, which knows only the first log. `WaitUntilSaved` asked the validators about the successor once, and the command took that timeout for its own.

**Fix.** It asks until they answer or its context ends. The command names its timeout only if that has expired.

**Cost.** None.

**Tests.** `TestWaitForASuccessorsWriteOutlastsALedgerOutage`.
