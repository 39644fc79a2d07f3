# Reading JSON Lines took quadratic time in a line's length

**Found by** an independent, model-run test of the data tools.

**Symptom.** One pass over a zero-filled value of 16 MiB took 137 s.

**Cause.** The decoder of byte-order marks returns 4 KiB at a time, and `bufio.ScanLines` searched the whole line again after each read.

**Fix.** The search continues where it stopped.

**Cost.** None.

**Tests.** `TestScanOfOneLineTakesLinearTime`.
