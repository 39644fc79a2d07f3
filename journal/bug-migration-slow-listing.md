# A download of over 10 minutes could not be recovered

**Found by** an independent, model-run test of the data tools.

**Symptom.** Without the provider, 140 MiB at 200 KB/s failed after 600 s, and a rerun started again from nothing.

**Cause.** One timeout bounded the whole catch-up, and a listing with values was verified and stored only as a whole.

**Fix.** No timeout bounds a download that makes progress. A migration lists the records without values, and then fetches the values into a store of their own. Each is verified by its hash, so it can come from any node, from the old mirror or from an earlier run.

**Rejected on paper.** Keeping the pages of a listing with values: they are one state only with the entries since their start, and one node could spoil them all.

**Cost.** The records are transferred twice, and those that lack their value are held in memory. The listing without values still restarts after an interruption.

**Tests.** `TestFailoverFinishesOnSlowLinkAndLeavesSlowSource`; the rerun in `TestValueIsDeletedOnlyAfterAQuorumLacksIt`.
