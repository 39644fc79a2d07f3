# A mirror with a damaged large value stayed ready

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After one bit of a file in `blobs/` changed, the mirror ran for epochs beside a healthy cluster. Once that was gone, its export failed.

**Cause.** Only `export` and `migrate` read a mirror's values.

**Fix.** A running mirror reads them at its start and once a day, fetches the damaged ones again, and is not ready while it knows of one.

**Cost.** One read of all values a day. `export` still fails as a whole if a value was damaged after the last scan.

**Test.** `TestMirrorReportsAndRepairsADamagedValue`.
