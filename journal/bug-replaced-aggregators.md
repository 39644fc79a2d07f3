# Replaced aggregators' keys confirmed a revoked key

**Found by** a review of the project's own records, and reproduced by an independent, model-run test.

**Symptom.** A provider with three keys of replaced aggregators signed confirmations and acknowledgments for a client that had been offline. The client returned a revoked key as confirmed, and every epoch was `consistent`.

**Cause.** A client asked the validators once in the life of its store, and trusted the stored configuration for ever.

**Fix.** Both SDKs count cosignatures, view answers and acknowledgments only within one epoch of a status check by more than a third of the validators. A hand-over takes longer than that.
The check runs in parallel with a process's first request. A client in use repeats it after half an epoch, so no later call waits. Its age includes the time for which the device slept.

Two options were rejected. Storing the time of the check would trust the client's clock across a restart, and a device without a real-time clock starts at the time at which it stopped.
A status relayed by the provider proves no freshness.

**What no fix can cover.** A client that reaches no honest validator cannot tell an attacker on its network from an outage of the ledger, through which reads must continue. It then uses the configuration that it knows.
A running client may also accept the old group for one epoch after the hand-over has finished. Assumption A4 states both.

**Cost.** One status check for each process start, and up to two an epoch for a client in use. A returning session thus contacts validators besides its one server. While they are silent,
a process's first call waits 2 s and three round trips. The validators' load was not measured.

**Tests.** `TestReplacedAggregatorsNeitherConfirmNorCover`, and "replaced aggregators neither confirm nor cover for a returning client" in TypeScript.
