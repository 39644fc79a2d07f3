# The Go client delivered a write after its cancellation

**Found by** an independent, model-run test of the fixes to the write path.

**Symptom.** A put was canceled while its resend was retrying after 503s. The client sent it 11 to 14 more times, it applied when the outage ended, and `CancelWrite` reported a conflict.

**Cause.** The withdrawal did not end the running request, which retried until its timeout and also held back the superseding write.

**Fix.** A withdrawal ends every running request that contains the write. The request's other writes are sent again.

**Cost.** Those other writes wait for one backoff, and their upload starts again.

**Tests.** `TestCancelWriteEndsItsRunningRequest`.
