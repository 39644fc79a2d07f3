# `Close` did not end running calls

**Found by** an independent, model-run test of the clients, on real processes.

**Symptom.** A `Get` and a `Put` that waited for a stalled server returned at their own deadline, 38 s after `Close`, with `ErrUnavailable`.

**Cause.** Nothing ended a running request, and the router retried the closed transport.

**Fix.** A request to the provider, and a wait for the aggregators' answer to a read, also watch a channel that `Close` closes.

**Rejected.** A context for each request, which was the first version. The usual read needs no context, timer or goroutine, and would have lost that.

**Cost.** One channel for each client. A call ends at its next hedge delay, and not at once.

**Tests.** `TestCloseEndsTheRunningCalls`.
