# Rebuilt aggregators lacked the saved state, so no export could be made

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The provider was gone, with confirmed writes that were not saved. The aggregators were then rebuilt from empty disks, one at a time. All were ready, but `export` failed, and a new mirror stayed empty.

**Cause.** An empty aggregator loaded a listing of its peers' latest state, from which it cannot go back. That is harmless only while the saved head advances past it.

**Fix.** It first asks for the state at the saved head, and replays the rest. A value that an unsaved write has replaced comes from that state too. A listed store also serves the entry that anchors it, without which the second rebuilt node could not have verified the first one's listing.
If no node provides that state, it loads the latest one as before.

**Rejected.** Staying unready without the saved state would block the operator for ever once no node has it.

**Cost.** On a busy log, a listing that outlasts 2 epochs fails once before the latest state is loaded.

**Test.** `TestRebuiltHolderGetsTheSavedStateOfALogThatIsNeverSavedAgain`.
