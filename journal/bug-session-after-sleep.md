# A session outlasted the device's sleep

**Found by** an independent, model-run test of the clients, as a lead from reading the code.

**Symptom.** Under `background`, the first read after a long sleep returned a value from a log that had been convicted meanwhile.

**Cause.** The Go SDK ended an idle session by the monotonic clock, which stops while a device sleeps.

**Fix.** A call also waits like a session's first if the wall clock has moved by an epoch since the previous one.

**Test.** `TestSessionExpiresWhileTheDeviceSleeps`.
