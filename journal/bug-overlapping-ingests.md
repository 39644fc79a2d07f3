# Two ingests could share one file

**Found by** an independent, model-run review of the code.

**Symptom.** It was not seen on a node. In a test, overlapping ingests failed the store.

**Cause.** Each dataset had its own mutex, but all used one file name. A step of the replaced dataset can still run after a snapshot.

**Fix.** The database serializes its ingests.

**Cost.** None known.

**Tests.** `TestOverlappingIngestsKeepEveryTable`.
