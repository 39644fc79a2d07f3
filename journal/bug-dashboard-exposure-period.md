# The dashboard's period of exposure omitted proven stale reads

**Found by** an independent, model-run review of the dashboard.

**Symptom.** It dated the possibly stale reads from the decision of the last consistent epoch.

**Cause.** That decision comes many blocks after the epoch's end.

**Fix.** The page names the epoch and no time. The epoch's end would be wrong too, because a client can attest an earlier read in a later epoch.

**Cost.** None.

**Tests.** `dashboard.test.ts`: the dashboard does not date the possibly stale reads from a verdict.
