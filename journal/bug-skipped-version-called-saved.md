# Bug: `status KEY --version N` called a skipped version `saved`

Found by an independent, model-run test of the commands. A forced deletion *holds* the versions that it skips, which the outbox needs to know. The lookup returned that entry's state under the version that was asked for, so a put that the deletion had replaced looked saved.

**Fix.** The status has the holder's own version, and the command exits 1 and names the deletion.

Test: `TestStatusDoesNotCallASkippedVersionSaved`.
