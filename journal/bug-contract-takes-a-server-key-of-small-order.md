# The contract took a server key of small order

**Found by** a review of the [input guards](bug-missing-input-guards.md).

**Symptom.** A configuration that was posted without `tallyrod configure` could name such a key. Anyone can forge its signatures, and so pass that server's key pin.

**Cause.** A server's key may be absent, so the configuration's validation skipped it. A new rule there would have changed how stored blocks replay.

**Fix.** The contract refuses it from rules version 5 on. No release has that version yet, so every stored block keeps its result.

**Test.** `TestConfigurationWithAServerKeyOfSmallOrderIsRefused`, with versions 4 and 5.
