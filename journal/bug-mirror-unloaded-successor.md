# A mirror that could not load a successor could not be exported

**Found by** an independent, model-run test of the data tools.

**Symptom.** The export failed although the predecessor's copy was intact.

**Cause.** `current.json` named the successor before it had a record.

**Fix.** It changes only once the records are loaded.

**Cost.** None.

**Tests.** `TestUnloadedSuccessorLeavesThePredecessorAsItIs`.
