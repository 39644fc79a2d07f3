# The dashboard never retried a record

**Found by** an independent, model-run review of the dashboard.

**Symptom.** A conviction that was opened before it was final stayed "not final" while the page listed it.

**Cause.** The page requested the selected record once.

**Fix.** It repeats the request every 2 s while the record is selected.

**Cost.** One request every 2 s for a record that does not exist.

**Tests.** `dashboard.test.ts`: the dashboard retries a record that was not final.
