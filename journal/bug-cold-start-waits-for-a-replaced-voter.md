# A cold start waited for a voter that no longer existed

**Found by** three independent, model-run tests of the operator's procedures.

**Symptom.** Voters on backups from before a server's replacement never served. Nor did four of five voters with intact disks after a joint restart, if the fifth had lost its key. Nothing named the voter that they waited for.

**Cause.** Without a leader, recovery needs every voter of the stored membership, because any may have the only current disk. The configured membership was ignored.

**Fix.** That rule is older than the one that the server signs last. Since then the aggregators decide what must be continued, and the last voter only keeps the loss of unconfirmed entries rare. A round may now end without a minority of the stored voters if

- the configuration is at least as new as the stored membership, and lists none of them as a voter;
- every configured voter has answered, because a new one may know a membership in which the others are a minority;
- the round's timeout has passed or every call has failed, so a replaced voter that still runs is heard;
- `signs_unconfirmed` is off.

Such a round counts as a cold start even if only one voter has restarted. The term is new, and the running voters compare their logs with the aggregators again. Otherwise the refusal names the absent voters and the remedy.

| Option | Assessment |
| --- | --- |
| Excuse any minority after a timeout | Needs no operator, and signs no second log. But a slow voter with the only current disk would be abandoned, and a leader behind a partition could split the members |
| Take the configured voters as the membership | Also covers a replaced majority. Replicas with different files would form different clusters, and the Raft log may hold unapplied changes. Not built |

Backups whose voters are mostly replaced have [a rule of their own](bug-backups-of-replaced-voters.md).

**Tests.** `TestColdStartDoesNotWaitForAReplacedVoter`, and `replace_server` in `TestRestoreAfterProcedure`. The simulator never removes a replica for good, so it runs the rule only where a demoted voter is down.
