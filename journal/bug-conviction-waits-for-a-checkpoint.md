# A conviction for a stale read named no key

**Found by** one failure of `TestDemoConvictsAndItsFilesVerifyOffline` under the race detector. The cause is from reading the code, and was not reproduced on real processes.

**Cause.** A member compared a receipt only after a checkpoint covered its latest state. The conflicting view suspends cosigning, so that checkpoint may not come before the evidence without receipts is due.

**Fix.** While the state is pending, the member compares the receipt with the write of the next version, which its checkpoint already covers. `TestStaleReadConvictsWithoutAFurtherCheckpoint` checks it.

**Not covered.** A cheat whose evidence needs a state proof, such as a dropped write, can still be convicted first without its key.
