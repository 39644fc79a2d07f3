# Aggregators that restarted with silent buckets stopped `saved` for 40 s

**Found by** an independent, model-run test of the core.

**Symptom.** Two aggregators with 60 large values restarted while their buckets accepted connections and never answered. A small put was saved after 43 to 46 s, instead of 7.

**Cause.** A start examined the local values alone only after its pass over the bucket had failed, which took two idle timeouts. The existing test's bucket refused at once. [Examining only changed values](bug-restart-stops-saved-and-verdicts.md) kept that order.

**Fix.** The local pass comes first, and sends no request. An unsaved value that is not local counts as missing until the bucket confirms it or a peer provides it.

**Cost.** A value that was uploaded just before the restart may be fetched again.

**Test.** `TestRestartDoesNotWaitForASilentBucket`.
