# A damaged frame header dropped synced commits silently

**Found by** an independent, model-run review of the code, as a lead.

**Symptom.** With the first header of a file zeroed, the commit log opened empty and without an error.

**Cause.** The recovery stopped at an invalid header, so it never saw the later frames that record how much was synced.

**Fix.** It searches the rest of the file for valid headers, whose checksums include their positions. Damage within the very last sync still looks like a power loss, and the node recovers from its peers as with an old disk.

**Cost.** A start examines each byte after the last frame, usually at most 256 KiB.

**Tests.** `TestDamagedHeaderOfASyncedFrameIsAnError`.
