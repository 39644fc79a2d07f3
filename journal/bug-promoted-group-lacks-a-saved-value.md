# With the provider gone, a group that became group 0 never started

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The provider's last confirmed write replaced a saved value and was never saved. The owner exchanged two groups. The new members stayed at "fetching the saved values", although the old ones had that value, and `configure` timed out.

**Cause.** The repair asked for a value by its entry, which was pruned, and in the latest listing, which had its replacement. It never asked for the state at the saved head, which nodes keep for exactly this case.

**Fix.** If the latest listing has a later version, the repair asks for the records at the saved size. The [fix for rebuilt aggregators](bug-rebuilt-aggregators-lack-the-saved-state.md) had done so only for records from a listing, and at that listing's size.

**Cost.** One more request for each such value.

**Test.** `TestHolderWithoutValuesFetchesOneThatAnUnsavedWriteHasReplaced`.
