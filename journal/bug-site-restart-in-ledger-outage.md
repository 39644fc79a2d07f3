# Restarts with intact disks stopped all servers in a ledger outage

**Found by** an independent, model-run test of the fixes to the servers.

**How it showed.** With the validators down, two of four aggregators restarted, and later two voters. No server served.

**Cause.** The fix of [bug-majority-of-lost-disks.md](bug-majority-of-lost-disks.md) waits for 2f+1 recovered aggregators, and their recovery needs the ledger.

**Fix.** That recovery only merges the peers' stored views and the ledger's. So f+1 recovered aggregators suffice if all the others name their stored views, on a new route.

**Rejected.** With stored views alone, a site that is restored from one backup while its validators are down would sign a second log. After a restart of more than 2f aggregators, the servers therefore still wait for the ledger.

**Cost.** One route.

**Test.** `TestStoredViewsCompleteTheCheckInALedgerOutage`.
