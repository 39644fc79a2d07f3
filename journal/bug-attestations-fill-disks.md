# Anonymous attestations could fill the aggregators' disks

**Found by** a model-run reading of the journal, which had recorded it as open.

**Symptom.** An attestation needs no registered key, has up to 2 KiB, and is kept for 24 hours. Enough of them took over f aggregators to their reserve, after which every call failed, deletions included, and verdicts waited.

**Cause.** The only bound was 16 million attestations in each epoch. Servers refuse puts when the disks are low, but nothing refused or deleted attestations.

| Option | Assessment |
| --- | --- |
| A quota for each client key | Keys are free |
| A fixed quota in the configuration | It would waste a large disk, and not protect a small one |
| Refuse attestations on a low disk | A flood would then keep honest clients uncovered for 24 hours |
| A share of the free space, and early deletion (chosen) | Only proofs of old attestations are lost |

**Fix.** Attestations may take what leaves two reserves free, and always a quarter of a reserve. That cannot take a disk from "low" to "full". Beyond it, the node deletes the files of decided epochs, oldest first, and refuses attestations while the undecided ones exceed the share.
The views of a refused attestation are audited first, so a flood hides no cheat.

**Cost.** On a low disk, `attestation prove` can fail before the 24 hours. At Woodvale's load, 256 MiB hold 9 epochs.

**Test.** `TestAttestationsNeverFillTheDisk`. Without the fix its disk is full after 63 attestations.
