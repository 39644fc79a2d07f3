# A call with another ledger's genesis file times out without naming it

**Found by** an independent, model-run test.

**How it showed.** `put` failed after 10 s with a TLS error, or with the error of a node that was down.

**Cause.** Another ledger has other node keys, so no call reaches the comparison of ledger IDs. A call reported only its last error.

**Fix.** The error for another key than the pinned one names a genesis mismatch, and a node that is down does not replace it. The call still waits for its timeout, because the nodes may have been replaced.

**Test.** `TestNodeThatIsDownDoesNotHideAKeyMismatch`.
