# A slow copy of a large value outlives its pin

**Found by** an independent, model-run test of the fixes to the write path.

**Symptom.** With five voters, 500 KB/s on each peer connection and about 10 reads a second, a put of 16 MiB ended pending after 233 s with "the stored value expired", in one of two runs. Reads did not pause.

**Cause.** The copies run one after another, and a pin lasts for 4,096 entries on a quiet log. No pin was renewed while the later copies ran.

**Fix.** The origin renews each finished copy's pin once a second, on the new peer route `/v1/server/renew-pin`, until the last copy ends. It names the expiry size, so a replica that is behind keeps its copy too.
The same request is the probe before a transfer, so a retry finds the copies of an earlier attempt. With five voters at 500 KB/s and a log that grew by 9,000 entries, the put took 80 s.

**Cost.** One sync a second on each replica that waits for the others. No stored format changes.

**Tests.** `TestLongPinsLastUntilTheSlowestCopyEnds`, `TestRenewedPinKeepsItsValue`.
