# No operation had a proof after its aggregators were replaced

**Found by** an independent, model-run test of clients' histories.

**Symptom.** `attestation prove` printed "no node is left to try", although the old aggregators still ran.

**Cause.** An acknowledgment names only a key, and the ledger's state drops a replaced configuration.

**Fix.** The Go SDK stores the endpoint of each aggregator that acknowledges. For an attestation that an earlier release delivered, it looks in the genesis file, and otherwise returns `ErrNotFound` with that reason.
Reading the ledger's configuration records was rejected: they have no index, and a scan grows with the ledger's age.

**Still open.** An earlier release's attestation has no proof once its group is replaced, unless that group is in the genesis file. Its verdict and its coverage are unaffected.

**Cost.** Three small entries in the commit that follows an attestation. The store keeps one for each aggregator that it has ever used.

**Tests.** `TestReplacedAggregatorsProveAnEarlierOperation`. `TestReplacedAggregatorsProveAnOperationOfAnEarlierRelease` is the expected failure.
