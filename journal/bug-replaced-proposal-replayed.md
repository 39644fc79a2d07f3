# Bug: the roots' approvals of a replaced proposal stayed valid

Found by an independent, model-run review, from reading, and reproduced in the contract's test. Under an owner policy, the roots approve a list of aggregators, learn that it is bad, and approve a replacement. While that is pending, the online key or any one root can post the withdrawn list again with its public approvals. It can also post the pending list again, which discards its members' start reports, and so delay it for ever.

**Cause.** A replacement has the sequence of the proposal that it replaces, and only `first_epoch` orders the two. The approvals omit that field, because the roots sign offline and it depends on the time of posting.

| Option | Assessment |
| --- | --- |
| The roots sign `first_epoch` | A request would expire within an epoch |
| A replacement takes the next sequence | Clients and handovers count on consecutive sequences |
| The state remembers each replaced proposal | Unbounded, and the pending one could still be repeated |
| The approvals name the ID of the replaced proposal (chosen) | That ID covers `first_epoch`, so each approval fits one state. The statement is unchanged when nothing is replaced |

**Cost.** This is rules version 5, which the validators activate as they did the others. A request that was signed before that, to replace a pending proposal, must be signed again. The request file has the new optional field `replaced_proposal`.

Test: `TestApprovalsOfAReplacedProposalCannotBeReplayed`.
