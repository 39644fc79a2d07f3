# Later commands never delivered a large pending write

**Found by** an independent, model-run test of the Go SDK and the commands.

**Symptom.** Each command started the upload of 8 MB on a link of 1 MB/s, and canceled it after 2 s.

**Cause.** The wait for earlier writes had a fixed timeout.

**Fix.** `ResendWritesAndWait` sends them under a timeout that the transfer's progress restarts.

**Failed attempts.** At first every retry restarted the timeout too, so a command never ended while a proxy refused the upload. No request now starts after the 2 s.

**Cost.** The next command waits for that upload.

**Tests.** `TestResendWritesAndWaitOutlastsASlowUpload`.
