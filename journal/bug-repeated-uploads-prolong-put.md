# Repeated uploads kept a Go put from ending

**Found by** the work on the aggregators' full disks.

**Symptom.** A put of 8 MiB without a deadline ran for over 120 s while the server refused each send with status 503.

**Cause.** Each upload counted as progress, and postponed the default timeout. TypeScript counts only the largest.

**Fix.** A call without a deadline ends once it has repeated one write for longer than that timeout.

**Cost.** None.

**Tests.** `TestRepeatedUploadsDoNotProlongAPut`.
