# `migrate` took a proxy's error page for a missing value

**Found by** an independent, model-run review of the migration fixes.

**Symptom.** With the servers gone and a proxy that answered 404, 500 or a maintenance page in front of the aggregators, `--delete-missing-values` deleted keys whose values every aggregator had.

**Cause.** Every error other than a timeout, 429 and 503 counted as the node's answer that it lacks the data.

**Fix.** Nodes mark their refusals with the header `Tallyrod-Refusal`. Only a decodable page, or a marked 404, 410 or 500, is an answer, in the downloads of entries, branches and values alike.
For a value, the node must also serve the empty end of its listing, which excludes the 404 of a path that a proxy has rewritten.

**Rejected on paper.** The listing check alone: a proxy can fail only large responses. Counting no status at all: aggregators that have lost a value answer 500, so its deletion would need `--without-aggregators`.

**Cost.** Earlier releases send no such header, so their refusals are no answers. A download from them gives up 2.5 s later, and a value that they have lost can be deleted only after their upgrade, which the changelog asks for anyway.

**Tests.** `TestLongMigrationDeletesNoValueAfterAProxyError`, `TestOnlyTheNodesOwnRefusalIsAnAnswer`.
