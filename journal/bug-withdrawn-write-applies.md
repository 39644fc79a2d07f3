# A withdrawn write can apply

**Found by** the project's own list of known issues.

**Cause.** A signed write is valid until its version is taken, and a refusal is unsigned.

**Open.** No client can prevent this: the server may apply the write before any replacement arrives. `CancelWrite` runs that race and reports its result. Calling it for each refusal as too large would rewrite a value that the application did not ask to write. That was not built.

**Test.** `TestWithdrawnWriteNeverApplies` is the expected failure.
