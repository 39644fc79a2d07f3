# `status` showed no problem after every copy of some log hashes was lost

**Found by** reading the [repair of lost hashes](bug-lost-bucket-loses-log-hashes.md), and then shown on real processes.

**Symptom.** Clients with older views failed. Only their own errors named the cause.

**Cause.** The server kept no record of a failed repair.

**Fix.** `/v1/status` has `lost_hash_group_count`, and the diagnosis the problem `hashes_lost`. A group counts from a failed repair until its next successful read.

**Remaining.** A lost group that nobody has read since the server's start is not counted. No client has failed for it either.

**Test.** `checkStatusOfLostHashes` in `TestLongOldViewsWorkAfterTheirHashesAreArchived`.
