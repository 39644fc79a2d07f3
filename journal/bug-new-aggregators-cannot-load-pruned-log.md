# New aggregators could never load a pruned log

**Found by** an independent, model-run test of the ledger and the aggregators.

**Symptom.** After three of four aggregators were replaced, the new ones stayed empty and every epoch was `unverified`.

**Cause.** A listing was accepted only under a commitment that f+1 members of the configuration in force held. Once the new members were in force, they waited for each other.

**Fix.** A listing is also accepted if it extends the trusted head and f+1 members of one group of any final configuration, the predecessor included, serve its last entry. Taking `held` reports from replaced members was rejected, because it fails while the provider posts no commitment.

**Cost.** One page of entries from each peer for each listing.

**Tests.** `TestNewGroupLoadsAPrunedLogAfterItsConfigurationIsInForce`.
