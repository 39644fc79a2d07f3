# A provider that withholds its checkpoints

## Problem

Members cosign proposals, so a provider can get a head confirmed, give the checkpoint only to the client, and go on committing to an older one.
Every simulated cheat streamed checkpoints. All 200 default seeds therefore passed while members had no rule for such a head.

The `proposals` workload streams only proposals. It starts no client, because one attestation would bring the members the checkpoint; each schedule collects the cosignatures itself.
Without the members' rules, four of its first five schedules failed. The fifth got no confirmation, so `TestEachProposalSchedule` now requires one of each.

## What each rule prevents

| Removed rule | Violation |
| --- | --- |
| The window | A member cosigns more entries beyond its checkpoint than the limit |
| A confirmed head is due | An epoch is `consistent` at size 2 although size 5 is confirmed |
| A matched view above the checkpoint is stored | A member restarts without a view that it acknowledged |
| Recovery needs the last heads of 2f peers | Two members lose their disks one after the other, and a fork is confirmed |
| A member on another branch joins its peers' overdue reports | No verdict within 6 epochs: two members report overdue, one reports `ok`, and the faulty one is silent |
| Members post a retired log's confirmed checkpoint | An honest provider that stops at its retirement is `unverified` |

## A confirmation that no member holds

The guess was that some member always ends up with 2f+1 cosignatures, since the members fetch each other's entries. The schedule with disk losses refuted it in 3 of the workload's first 60 seeds.
Members 0, 1 and 2 cosign a head, member 3 was proposed another branch, and member 1 loses its disk 100 ms later, before any peer has polled it. Two cosignatures remain, and the epoch is `consistent` without the head.
No conflicting head is confirmed. A faulty member that shows its cosignature only to the provider should have the same effect; that was not run.

| Option | Assessment |
| --- | --- |
| A head with f+1 cosignatures is due | Closes the gap, but the members of an honest provider see the same after a restore that splits them, or after a retirement. That provider may not sign the head, and would be `unverified` |
| A member sends its cosignature to its peers before it answers the server | Adds a round trip to every call, and a faulty member skips it |
| A member's `ok` covers its own cosigned heads, until 2f+1 members state that they never cosign them | Not built. After a retirement at four different heads, only two members can state that about the second largest, so an honest provider gets two `ok` reports |
| A member's `ok` covers its own cosigned heads, until it abandons them or the log is retired (chosen) | A confirmed head has f+1 honest cosigners and `consistent` needs 2f+1 `ok` reports, so one of them is missing. No new message or stored field |

Withholding `ok` only delays a verdict. `overdue` needs more, or two fast members and one that joins them would make slow links `unverified`: a peer's cosignature must be outside the member's log.
Otherwise the peers fetch the entries and cosign them, and the head becomes due as a confirmed one.

An independent, model-run test showed that this guard stops only a member that merely reports `overdue`: a faulty one can cosign an invented head itself, and with one slow member an honest provider is `unverified`.
To the two fast members, that looks like an honest member on another branch and a faulty one that pretends to be slow. Requiring f+1 such cosignatures would leave that cheat without a verdict.

The first conclusion was that a signed proposal proves nothing either, since an honest provider may abandon it. That overlooked that only a restore abandons one, and that the cheat needs one to put an honest member on another branch.
So summaries now carry the sender's proposal, and `overdue` also needs a valid one that the log lacks and that is larger than the latest commitment. Without the size rule, a faulty member could reuse one abandoned proposal for ever.
The mutant `invented_head_is_another_branch` removes the signature check. A restore, a faulty member with the abandoned proposal and a third that is slow until the deadline still give `unverified`: that is message for message the cheat.

Two further limits are inherent, because a faulty member can imitate an honest one that never cosigned the head:

- A restore that splits four members two against two looks like this cheat. That log confirms nothing any more, and its epochs are `unverified`.
- After a retirement, a head with f+1 visible cosignatures may or may not be confirmed. The verdict may omit it; the migration takes it from the last heads.

The due sizes were only in memory, so a restart also opened the gap. The stored log now counts as cosigned, and stored cosignatures as due, in every undecided epoch.

## A member that leaves the other branch

An independent, model-run test found an epoch without any verdict. Members 0 and 1 cosign a head that the provider never commits to, member 2 cosigns a longer branch, and member 3 is silent.
The provider then commits to a shorter prefix of the first branch, and member 2 replaces its log. It cosigns nothing before a commitment reaches the size of its old branch, so the head never becomes due.
Its summaries no longer have the other proposal, so its peers stopped reporting `overdue`, and it had no reason to join them.

A member now keeps a peer's proposal until its log contains it or a commitment reaches its size. A member with a replaced branch beyond the latest commitment joins f+1 `overdue` reports.
That proposal was only in memory, so a restart of member 0 or 1 brought the wait back. The epoch was never `consistent` in either case.

Storing it at members 0 and 1 would need a write for each slow peer, and would miss a branch that was replaced between two polls. So member 2 stores it with its retained head, and keeps showing both in its summaries.
Its cosignature is gone by then, so a last head outside the log now stands for it. A faulty member could already invent the cosignature, and still cannot invent the proposal. `TestOmittedHeadIsOverdueAfterAReplacedBranchAndARestart` restarts one member, and all three.
