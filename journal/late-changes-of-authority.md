# A provider that applies a revocation or a policy late

**Problem.** A provider withholds a revocation or an owner policy, appends the thief's put, and then applies the change. The members cosign again, so the put becomes confirmed and saved.

**Why members cannot refuse it.** An honest provider produces the same log. Its servers commit a put of the still valid key, lose their links to the members for a minute, and then learn of the change and append it. In both runs the members see the change at one time, and the put a minute later, just before the change's entry.
Entry times are the provider's own, and a signature can prove that it was made after some block, but not before one.

| Option | Result |
| --- | --- |
| Never cosign a log with such a put | Any outage during a revocation ends an honest log. A thief can arrange the put |
| Cosign again once the owner has deleted or approved the record | An honest log waits for a person |
| Honest servers roll such a put back | Members have replayed it, so each case is a split log, which today needs a migration |
| Servers acknowledge each offer with their log's size | A dishonest one does not answer, like a partitioned one |
| The change also deletes what its key has written since some size | The server chooses that size, or the owner does and loses genuine writes of an outage |

**What holds instead.** The provider confirms nothing while it delays, and the thief gains nothing that a put just before the change would not have given. `publisher revoke --delete-records` lists the records only after the revocation is saved, so it finds that put.

**One case could be fixed.** A first guess was that a convicted log is the same. It is not, because its members never cosign again. See [the bug](bug-put-before-a-revocation-of-a-convicted-log.md).

**Two puts that a provider has kept** are similar. It can drop the first, apply the ordinary deletion at that version, and then append the second if that names no predecessor. So no rule of the members protects the deletion, and only a chained put does.

**Tests.** `TestPutOfTheReplacedKeyJustBeforeALatePolicyIsNotSaved` and `TestPutOfTheRevokedKeyJustBeforeALateRevocationIsNotSaved` are expected failures.
