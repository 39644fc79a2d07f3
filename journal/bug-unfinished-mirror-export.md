# A mirror that never caught up exported revoked keys

**Found by** an independent, model-run test of the data tools.

**Symptom.** A new mirror was stopped during its first copy. Its export exited 0 with 3,005 of 40,000 keys, among them a publisher whose revocation was saved before the mirror started.

**Cause.** The export compared the copy with its `as_of` mark, which a mirror stores only once it has caught up.

**Fix.** A copy without that mark stores the ledger's saved size before it fetches a page, also in `migrate`. Its export fails below that size, unless `--allow-incomplete` is passed.

**Rejected on paper.** Refusing every copy without `as_of`: complete mirrors of the first release have none.

**Cost.** A new file, `target.json`. An unfinished copy that only an earlier release has opened has no such file, so its export still lacks only the `as_of`.

**Tests.** `TestMirrorThatNeverCaughtUpIsIncomplete`.
