# The handover workload checked no client

Found by an independent, model-run test. A check of the replicas' confirmations had replaced that of a client's read. With the latter restored, 1 of 150 seeds failed:
each probe that finished had drawn an outdated list marked as checked, and never learned the new one. The probes do have timers.

A probe with only the genesis list and no status check failed in 10 seeds below 117. That was not traced; the Go driver's `resolveConfiguration` is outside the simulated core.
On real nodes, new Go and TypeScript clients read during a ledger outage after one replacement. The workload now checks the replicas and a client that knows the final configurations.
