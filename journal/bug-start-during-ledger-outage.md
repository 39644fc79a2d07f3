# A node that started during a ledger outage did not know its log

**Found by** independent, model-run tests of storage, of upgrades and of the core.

**How it showed.** After a migration, no server started while the validators were down. On the first log, a server went back to the aggregators of the genesis file, and then confirmed nothing or did not serve.

**Cause.** No node stored the log's configuration.

**Fix.** Servers, edges and aggregators store the final configurations from the open epoch on, whenever those change, and start from that file. A missing or damaged file means the previous behavior.

**Cost.** One new file. A node must have reached the ledger once with this release. An aggregator that starts during the outage serves what it holds, but still cosigns only once it has the ledger's tip.

**Test.** `TestStoredConfigurationsNeedNoLedger`.
