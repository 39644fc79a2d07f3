# Withheld confirmations were not reported

**Found by** an independent, model-run review of the dashboard.

**Symptom.** With confirmations withheld for 24 s, the headline was green.

**Cause.** The diagnosis asked only whether the aggregators cosign.

**Fix.** It also asks each server for the confirmation of its latest checkpoint, which appends nothing to the log. The problem is critical, since calls fail under the default policy. A provider that answers only this request still looks healthy here; the clients' errors show it.

**Cost.** Two more requests to each server for each diagnosis.

**Tests.** `TestStatusReportsWithheldConfirmations`.
