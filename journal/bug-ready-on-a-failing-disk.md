# `/readyz` was 200 on a failing disk, and on a mirror with a damaged value

**Found by** a model-written test of disk faults in each role.

**Symptom.** A node stayed ready after the write of its probe had failed. A mirror was ready just after its start, and its export then lacked a value, or failed for a missing page of unsaved entries.

**Cause.** The probe noticed only a write that blocks, so an idle node showed no error. The mirror counted no damaged values until it had read them all, and its readiness covered only the saved entries.

**Fix.** A node is not ready while its last probe has failed. It does not exit, because it can still serve what it has. A mirror is not ready before it has read its values, or while a page is missing.

**Cost.** A restarted mirror is ready later, by the time to read its values.

**Tests.** `TestNodeWithAFailingDiskIsNotReady`, `TestMirrorReportsAndRepairsADamagedValue`, `TestMirrorIsNotReadyWithoutAnUnsavedPage`, `TestLongDiskFaultsInEveryRole`.
