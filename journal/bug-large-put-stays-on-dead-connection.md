# A large TypeScript put stayed on a dead HTTP/1.1 connection

**Found by** an independent, model-run test of [the fix for slow uplinks](bug-slow-upload-never-completes.md).

**Symptom.** After the client's idle connections turned silent, a put of 300 KB or 1 MB ended `unknown_outcome`, and no other server got a byte.

**Cause.** The probe succeeded on a new connection, and so held back every copy for the upload's time at 16 KiB/s.

**Fix.** A copy that probes have held back for 3 s gets one trial, which lasts for its time at 250 KB/s plus the probe's timeout. If that expires, the copy is aborted and waits as before. The two puts now take 4.6 and 7.5 s.

**Cost.** The trials share a slow uplink: at 256 kbit/s, the run with 1 MiB took 81 s and that with 8 times 200 KB 176 s, against about 55 s and 125 s (one run, on a loaded machine, with the cluster's start).
With both a dead connection and a slow uplink, only the background resend delivers the write. The browser bundle's ceiling rises by 100 bytes.

**Still open.** `fetch` cannot tell a slow upload from a dead connection, so a slow one is copied too. The fix had removed the assertion against that, which is now an expected failure.

**Tests.** `sdk/typescript/test/slow-uplink.test.ts`.
