# Tabs of two releases overwrote each other's state, and eviction was silent

**Found by** the project's own records.

**Symptom.** An update of a first-release tab could be lost. An evicted receipted write was not reported.

**Cause.** Those tabs claim no revision. Only pending writes were reported.

**Fix.** The database has version 2, which cannot be open beside version 1. An open client reports each unsaved write that its store has lost.

An eviction while no page is open needed [another fix](bug-silent-eviction.md).

**Cost.** While a first-release tab is open, a new one fails to open after 10 s. A second-release tab fails until it is reloaded.

**Tests.** "a store does not share its database with a tab of the first release", "an open client reports an unsaved write that its store has lost".
