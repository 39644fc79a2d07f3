# Restored voters load the log from the aggregators

**Problem.** Voters on old disks refused to serve until a migration. Since the server signs last, f + 1 honest members hold everything that it has signed, so the voters can continue instead.

## Which log

The first rule was "the longest valid log among 2f + 1 members". It is wrong after a second restore. Member 0 holds `axyz`, which the first restore abandoned. The others have confirmed `ab`. The longest log conflicts with a checkpoint, and the voters could never serve it.

The leader instead takes an entry only if the logs of some 2f + 1 members have it or end before it. One of those is honest and holds each confirmed entry. That costs one page from every member instead of one in all. A member that withholds a value counts as one that is down. A certificate replaces a large value if f + 1 members return the same one, which needs no old configuration's keys.

## How the entries reach the replicas

| Option | Why not |
| --- | --- |
| Each voter loads by itself | Voters would stop at different heads, and their unapplied batches would then apply on top |
| A Raft entry names a head, and each replica fetches it | If its only holder leaves, the apply loop waits for good |
| The leader loads, and sends snapshots | It copies the whole directory for a few seconds of entries |
| Chosen: a Raft entry has the entries, and applies only at its start head | It cannot start from a listing, so pruned entries need a migration |

None of the rejected options was built. The leader first applies its own Raft log, so an ordinary restart loads nothing.

## Replicas and members that were ahead

A restored cluster repeats Raft terms, so a replica that kept its disk could hold other entries at the same positions. The leader therefore raises its term by the log's size before it loads. The other replica then sees a later term at an applied index, and replaces its store once a voter serves. This replaces the copy of a newer disk by outdated voters.

A member replaces its log when the final `saved` head conflicts with it, not at the first conflicting confirmation. A listing needs that anchor anyway. The cost is that the member does not cosign until then.

## Limits

A backup can hold an uncommitted batch that a later leader replaced, or a branch that an earlier restore abandoned. The voters then conflict with the members, and report a split. Older or empty disks, or a migration, end that.

## Measured

`go test ./cmd/tallyrod -v -run RestoredVotersResume -voter-restores 34`, with 8 concurrent writers on 4 shared cores. After 30 restores from disks that were about 0.1 to 1.1 s old, service resumed in 0.7 to 1.4 s. After 4 starts from empty disks it took 0.6 to 2.1 s. None split the members, all of the over 7,400 confirmed writes were read back, and nobody was convicted.
