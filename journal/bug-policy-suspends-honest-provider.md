# An owner policy suspended an honest provider

Found by an independent, model-run test on real processes. The aggregators cosign nothing while the log lacks the final policy, so every reason for which the leader does not store it stops all reads.

| Fault | Cause | Effect |
| --- | --- | --- |
| A policy becomes final while the log has no leader, and then the validators stop | The leader compared the policies only on a ledger update. A paused or restarted server also lacked the final block | `policy_withheld` until the ledger returned |
| The aggregators miss the final block, and then the validators stop | They asked other nodes for a final block only at their start, or for a takeover | `unknown_policy` until the ledger returned |
| A policy becomes final before a successor's servers first start | The leader waited for a cosigned checkpoint, and the aggregators for the policy | The successor never served |

The leader now compares the policies every 250 ms, with or without a checkpoint. The query for a takeover also carries the caller's policy sequence, so any node with a later policy returns its final block and proof.

The first fix used the replica's usual test of whether it serves. That includes the checkpoint, so the third case still failed.

A server without any final block sends the sequence of its log's policy, not 0. With 0, every server that restarts in an outage would adopt another node's block, and could then vouch for a site that was restored from a backup.

## A replaced key deleted a record

The same test stopped the servers, waited until a policy was final, and deleted a record with the replaced key. The aggregators checked the forced deletion against their log, which still had that key, and the honest servers applied it on their return, before the policy.
An aggregator now acknowledges no new deletion from a key that its final policy has replaced, and a server delays that key's writes until it has stored the policy. A deletion that was acknowledged earlier is kept, because it may be the owner's.

## A test that timed out

`TestMigrationAddsAPolicyThatTheProviderNeverStored` ran a `put` as soon as it had started the successor's processes, so their start counted toward the command's 10 s.
With eight copies on one core, seven failed there, and in one that was examined the servers took 26 s to listen. The test now reads a migrated record first.

That removes only the race. With four copies on one core, three still failed at the `put`: in the one examined, the successor served, and then its replicas lost their leader repeatedly and shed requests. No timeout was changed for that.
