# A mirror with a damaged large value stayed ready

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After one bit of a file in `blobs/` changed, the mirror ran for epochs beside a healthy cluster. Once that was gone, its export failed.

**Cause.** Only `export` and `migrate` read a mirror's values.

**Fix.** A running mirror reads them at its start and once a day, fetches the damaged ones again, and is not ready while it knows of one.

**Cost.** One read of all values a day.

**Test.** `TestMirrorReportsAndRepairsADamagedValue`.

## A value that was damaged after the last scan prevented any export

An independent, model-run review of the fix found that `export --mirror-directory` then exported no key, even with `--allow-incomplete`, which covered only missing pages.

That flag now omits such keys and names each. The manifest counts them and has no `as_of`, and `import` warns of them. Tombstones in their place were rejected, because a restore would delete live keys. `TestIncompleteExportOmitsOnlyTheDamagedValue` shows it.
