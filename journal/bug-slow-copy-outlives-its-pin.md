# A slow copy of a large value outlives its pin

**Found by** an independent, model-run test of the fixes to the write path.

**Symptom.** With five voters, 500 KB/s on each peer connection and about 10 reads a second, a put of 16 MiB ended pending after 233 s with "the stored value expired", in one of two runs. Reads did not pause.

**Cause.** The copies run one after another, and a pin lasts for 4,096 entries on a quiet log. No pin is renewed while the later copies run.

**Still open.** No fix has been tried. Renewal without another transfer needs a new request between replicas. Sending the value through Raft instead would [stop other requests](bug-large-put-on-slow-peer-links.md).

**Cost.** None.

**Tests.** `TestLongPinsLastUntilTheSlowestCopyEnds` is the expected failure.
