# A second replacement omits the middle group from the handover

**Found by** an independent, model-run test, from reading the contract. A test of the contract with the aggregators' cores confirmed it.

**How it showed.** Group B replaced A and acknowledged a victim's view, while its bundles named a larger, withheld one. Its epoch was `unverified`. C replaced B, the provider released the larger view, and the next epoch was `consistent`.

**Cause.** The contract kept only the oldest replaced configuration as the predecessor, so C took over from A alone.

**Fix.** Under rules version 3 the groups of each further replaced configuration join the predecessor. Their members keep their values. A list of predecessors would have changed the state's layout, which clients decode.

**Cost.** A quorum of each replaced group must run until the handover ends. A configuration that could leave over 8 groups waiting is refused.

**Test.** `TestSecondHandoverTakesTheViewsOfTheMiddleGroup`.
