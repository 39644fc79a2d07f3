# Rebuilt aggregators forgot that a convicted log had applied a revocation late

**Found by** reading the code, and then shown on the audit core.

**Symptom.** A convicted log had a thief's put and then its revocation. After the members were rebuilt one at a time, each served that put, and no last head told a migration to drop it.

**Cause.** Summaries had only the deletions that the log lacked. A rebuilt member replayed the revocation without ever holding it, so it had no [withheld size](bug-put-before-a-revocation-of-a-convicted-log.md).

**Fix.** After a conviction, a summary also has the applied deletions with a withheld size, revocations first and 256 in all. A member that has caught up adopts one if f + 1 members state a size, and bounds the size by the existing rule, so no confirmed entry is beyond it.

**A wrong guess.** The first test still failed for the last two members, with sizes 23 and 27 instead of 20. Its provider had kept committing, and the bound includes the saved size. So if a convicted provider commits to the put and the revocation, both become saved, with or without a rebuild. That is the [open case](late-changes-of-authority.md) of a late revocation, and `publisher revoke --delete-records` finds the put.

**Cost.** Larger summaries on a convicted log. Their layout is unchanged.

**Tests.** `TestRebuiltMembersRecoverTheSizeOfALateRevocationOfAConvictedLog` and `TestOnePeerCannotMakeAMemberAdoptAnAppliedDeletion`.
