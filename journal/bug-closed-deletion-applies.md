# A deletion failed with `ErrClosed`, and applied

**Found by** an independent, model-run test of the clients, on real processes.

**Symptom.** A deletion without a version was forced during a stall, and its client was closed. The call returned a definite error, the outbox was empty, and the key was deleted later.

**Cause.** The enforcer returned `ErrClosed` and `ErrUnauthorized` without checking whether it had sent a copy.

**Fix.** Part of [the move of forcing into the outbox](forced-deletions-in-the-outbox.md). A copy always has an entry, and the core gives every call with a pending entry an unknown outcome.

**Cost.** None.

**Tests.** `TestClosingAfterACopyLeavesTheOutcomeUnknown`. The model also requires that only a failed write gets a definite error.
