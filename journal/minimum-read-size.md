# A cosignature states a minimum read size

**Problem.** A cosignature confirms every prefix. A provider that withheld a forced deletion could append the tick of a new read and then the deletion, and the first cosignatures afterwards confirmed that read of the deleted record.

**Rule.** A member that sees a deletion become invalid after its 5 s stores the size of its log, and signs it in every later cosignature. A client repeats a read whose view is smaller than the largest such size in its confirmation.
A read that starts after the 5 s has its tick beyond everything that f + 1 honest members had cosigned, so each quorum for it has one of their later cosignatures.

| Question | Choice | Rejected |
| --- | --- | --- |
| What the size excludes | Reads | Every view. A write's receipt and the checkpoints under a long backlog need prefixes to stay confirmed |
| Which deletions raise it | Overdue ones | All, which needs no stored state. Any publisher could then make reads repeat at will |
| Which claim counts | The largest | The (f + 1)th largest. A quorum may have only one member that held the deletion |
| A faulty member's claim | The server ignores a new size above its confirmed one, unless a head is overdue | No filter: that member's cosignature would exclude the reads of every batch of ticks |
| The encoding | A flag in the member's index | A field in every cosignature, which released clients cannot decode. Only format 2 has forced deletions |
| A limit on a read's duration instead | | The provider can append the deletion directly after the tick |

The server still refuses the calls that it held during its suspension, because a read under `background` has no confirmation.

A member that is new or has lost its disk [takes the size from its peers](bug-forced-deletion-gaps.md).

The server's filter does not cover reports, which [have rules of their own](bug-one-member-excludes-every-read.md).

## Migration

A suspended member keeps replaying, so its last head had the puts that a revoked publisher made while the revocation was withheld, and `migrate` kept them.
A member now stores its log's size when a deletion becomes due, and signs it with its last head. `migrate` drops the writes of the affected keys beyond the (2f + 1)th smallest such size.

**Rejected.** Returning that head as the last one. A suspended member still answers reads of other keys, and promises that no migration drops those records.
