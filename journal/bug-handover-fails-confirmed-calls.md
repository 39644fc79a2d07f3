# A new configuration fails calls on a healthy cluster

**Found by** an independent, model-run test of the node fixes.

**Symptom.** At the start of a configuration's first epoch, new clients' calls under `require` fail as unconfirmed after about 1 s: 22 of 2,229 calls across two configurations.

**Cause.** All aggregators suspend cosigning together for the handover, for 0.1 to 0.9 s. By the code, the client does not repeat a view query that has been answered, so the call fails long before its timeout.

**Still open.** No fix was tried. Both SDKs would have to repeat the query, without adding to an overload of the aggregators.

**Test.** `TestReadOutlastsASuspensionOfCosigning` is the expected failure.
