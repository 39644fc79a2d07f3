# One damaged object under `hashes/` locked out returning clients

**Found by** an independent, model-run test of the runbook.

**Symptom.** After one bit of the object had flipped, every read of a client whose view was in that tile failed, and `status` showed no problem. Deleting the object would have repaired it.

**Cause.** The bucket's reader repaired only a missing object. The store found the mismatch later, and only refused the read. A read of a whole group was not verified at all, so a rebuilt server got the damaged hashes from each peer.

**Fix.** The store passes its check against the local parent nodes to the reader. A wrong or truncated object is then fetched from an aggregator and uploaded again, like a missing one, or else counted for `status`.

**Cost.** A read of a whole group hashes its 65,536 leaves. An aggregator refuses its own damaged object, and still does not repair it.

**Test.** `TestCorruptHashGroupIsRepaired`.
