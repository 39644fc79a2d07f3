# An import fails on a write that is saved before it is confirmed

**Found by** an independent, model-run test of the import fixes.

**Symptom.** While two aggregators paused repeatedly, `import` exited 1 with "outcome of the write is unknown: key ... is saved".

**Cause.** The import waited again for an unconfirmed write only if it was pending or receipted. A final commitment can save it before its confirmation times out.

**Fix.** The import accepts a saved write too.

**The SDK.** A call whose write was in another call's request still returned a saved write with `ErrUnknownOutcome` at its deadline. The outbox now ends every call with a saved or confirmed write as a success (`TestCallThatEndsAfterItsWriteIsSavedSucceeds`).

**Cost.** None.

**Test.** `TestImportAcceptsAWriteThatIsSavedBeforeItIsConfirmed`.
