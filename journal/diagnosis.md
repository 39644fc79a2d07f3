# One diagnosis

**Decision.** `internal/operations/diagnosis` is a pure function of the contract state and every node's status. `status` and the dashboard call it, and the dashboard exports its result for the alerts.

`status` (Go), the dashboard (JavaScript) and the alerts (PromQL) each had their own rules, and the first two read only the contract state. That state cannot tell missing aggregators from
a ledger that takes no writes: in both cases the bundles are missing.

| Signal of an outage | Outcome |
| --- | --- |
| Empty blocks | Not enough alone: an idle ledger has them too. Used once an epoch is late and a quorum of aggregators runs |
| A real test write | Not built: every viewer would use the ledger's capacity |
| **Submitting the empty transaction** | Chosen. A working validator answers 400, and one that takes no writes 503 |

Ages come from the median of the validators' own slots, so a wrong clock on the operator's machine changes nothing. The rules that use single nodes' metrics stay, since they work without a dashboard.
