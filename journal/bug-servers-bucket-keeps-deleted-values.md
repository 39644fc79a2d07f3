# The servers' bucket kept every replaced or deleted large value

**Found by** an independent, model-run review of the code.

**Symptom.** A lifecycle rule on `entries/` deleted small values with their archives, but no rule could delete a value above 32 KiB. So the bucket outgrew the retention and the quota.

**Cause.** An object was named by its content, and all replicas share it. A replica that is paused between its check and its deletion could remove bytes that a later write uses again, and that the others have since dropped from their disks. So nothing was deleted.

Only the last option was built. The others were rejected by reasoning.

| Option | Assessment |
| --- | --- |
| Sign the deletion before the check, and keep local copies until it has expired | Safe only while the clocks agree and the service delays no accepted request |
| A marker object before the check, which each upload reads | The check must be linearizable with the log, and a crash leaves a marker that nobody may remove |
| `If-Match` on the deletion | The ETag follows from the content, so it is the same for the later write |
| Delete a value when its archive is gone | Needs an index of every archive that refers to the same bytes |
| **A name for each write, and a copy below `entries/` at its release** | A saved replacement is final, so the deletion is right whenever it arrives. The lifecycle rule does the rest |

**Fix.** A value's object is `values/SHA256-KEY_HASH-VERSION`. Each current write has one, and so has the latest write of those bytes. In each round of retention a server lists `values/`.
It moves an object if the saved log has replaced its write and the entry is pruned, unless the server still lacks a part of its history. It always uploads the copy again, so that it expires no earlier than the archive.
A replica that finds only another copy of a current write's value, as after a restore, stores that on its disk and uploads it under the write's name. A staged value that never applied goes straight to `entries/values/`.

**Cost.** The servers need `s3:DeleteObject`; without it they log an error and the values stay. Keys with the same large value no longer share an object. A move transfers the value three times.
A read of a value from an earlier release takes two requests, one of an archived value three, and a missing one four. The listing takes one request for each 1,000 objects, every 10 minutes.
Objects of earlier releases stay, because any write may use them. Earlier releases cannot read the new names.

**Tests.** The cases `expired-archive`, `late-deletion`, `unsaved-replacement`, `write-without-value` and `earlier-release` of `TestSeaweedFS`, and `TestObjectStorage` on processes.
