# Later commands never delivered a large pending write

**Found by** an independent, model-run test of the Go SDK and the commands.

**Symptom.** Each command started the upload of 8 MB on a link of 1 MB/s, and canceled it after 2 s.

**Cause.** The wait for earlier writes had a fixed timeout.

**Fix.** `ResendWritesAndWait` sends them under a timeout that the transfer's progress restarts.

**Cost.** The next command waits for that upload.

**Tests.** `TestResendWritesAndWaitOutlastsASlowUpload`.
