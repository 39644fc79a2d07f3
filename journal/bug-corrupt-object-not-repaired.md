# An aggregator that had read a corrupt object never repaired it

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With one object truncated, the aggregator stayed ready, and each export from it failed.

**Cause.** The check after a failed read only asked whether the object exists.

**Fix.** A node remembers each object whose content was wrong, and its checks download that one until it is right. A server finds it in its next periodic pass.

**Cost.** None for intact objects. A corrupt one that nobody reads is still not noticed.

**Test.** `TestObjectThatAReadFoundCorruptIsNotShared`.
