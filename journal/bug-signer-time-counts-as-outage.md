# The time in `ssh-agent` counted as a failure of the service

**Found by** an independent, model-run test of the commands.

**Symptom.** A prompt that was approved after 12 s ended `put` and `delete` with "service is unavailable", and `delete` prompted again for a forced copy. With 60 ms for each signature, `delete --file` gave up after 64 s. A denied prompt was shown twice more.

**Cause.** The Go outbox signs inside an event, while the call's default timeout, the 3 s before forcing and the command's 30 s all run. It signs again whenever it needs a signature.

**Fix.** The client measures the time in an external signer, and those three timeouts leave it out. A deadline that the caller has set stays. After a failure, the signer is not asked for 2 s.

**Still open.** The client's mutex is held during a signature, so its reads wait too, and their timeouts run. Signing outside it would need the rerun of events that the TypeScript outbox has. Releasing the mutex around the signer alone is unsafe: a response's event signs in the middle of the session's update, which a concurrent read would then see half done.

**A failed attempt** released the mutex around the signer, made every other event wait for the running one, and let reads skip their events of the outbox. A read without a store then returned, and one with a store still waited, in 3 of 3 runs each: it commits the session and the outbox together, and the end of a commit is an event.

**Cost.** A signer that fails once delays a write by up to 2 s more.

**Tests.** `TestPausePostponesADefaultTimeout`, `TestTimeInTheSignerDoesNotMakeADeletionLate`, `TestDeniedSignatureEndsItsCallWithoutAnotherPrompt` and `TestLongTimeInTheSignerEndsNoCall`.
