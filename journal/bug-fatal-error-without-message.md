# A storage error could end a process without a message

**Found by** a model-written test of disk faults, in two of its runs on an overloaded machine.

**Symptom.** A server, an aggregator and a mirror exited with code 1, and their output named no error.

**Cause.** The logger [waits only 20 ms](bug-blocked-standard-error.md) for a line, and the exit after a fatal error of Pebble discarded its queue.

**Fix.** That error is also written directly to standard error.

**Cost.** If nobody reads standard error, the exit takes 5 s.

**Tests.** `TestFatalErrorIsPrintedAlthoughTheLoggerWritesNothing`, `TestLongDiskFaultsInEveryRole`.
