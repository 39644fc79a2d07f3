# What a member does about heads without a checkpoint

**Problem.** When the server signs last, a member's log runs ahead of its checkpoint. Bundles, recovery and snapshots had all used that checkpoint to stand for the log.

| Fault | Rule |
| --- | --- |
| Only the client gets the checkpoint, and attests | The member verifies a view that matches above its checkpoint, and syncs it as the new one |
| That client never attests | Members exchange cosignatures. With 2f + 1, `ok` needs a commitment that covers the head |
| Two honest members and a faulty one confirm, and the third honest one is kept behind | It fetches from its peers, who stop 32,768 entries beyond their checkpoint. That number is not tuned |
| The third one is proposed another branch, so no verdict has a quorum | It joins f + 1 `overdue` reports while it lacks what f + 1 members have cosigned |
| A member with an empty disk is proposed a fork | Its log must contain the last heads of any 2f peers |

**Options.**

- A timer from the offer to the checkpoint would have been a second deadline. The epoch's deadline for a commitment does the same job.
- A recovering member could require every signed proposal that its first 2f peers show. One faulty peer with a proposal of an abandoned branch would then stop it for good. Counting only the peers whose heads the log contains needs no signature.
- A due head could also suspend cosigning. After a restart of every node without the cosignatures, the server could never sign that checkpoint. The window bounds cosigning instead.
- The last heads do not gate `/v1/retire`, because split members must still answer a migration.
