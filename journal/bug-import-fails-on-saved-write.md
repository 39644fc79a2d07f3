# An import fails on a write that is saved before it is confirmed

**Found by** an independent, model-run test of the import fixes.

**Symptom.** While two aggregators paused repeatedly, `import` exited 1 with "outcome of the write is unknown: key ... is saved".

**Cause.** The import waited again for an unconfirmed write only if it was pending or receipted. A final commitment can save it before its confirmation times out.

**Fix.** The import accepts a saved write too.

**Still open.** The Go SDK's call returns that status with `ErrUnknownOutcome`. `WaitForWrite` then succeeds.

**Cost.** None.

**Test.** `TestImportAcceptsAWriteThatIsSavedBeforeItIsConfirmed`.
