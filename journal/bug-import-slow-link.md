# An import of large files failed on a slow uplink

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** At 20 Mbit/s, an import of 64 files of 1 MiB sent 200 MiB in 80 s and exited 1.

**Cause.** All 64 batches shared the link, so all were late together and were sent again.

**Fix.** The bytes in flight start at 2 MiB, grow while batches take under 2 s, and shrink otherwise. In one run, that import then sent 64 MiB in 33 s.

**Cost.** A fast link takes about five round trips to reach 64 MiB.

**Tests.** `TestLongImportOnSlowLink`.
