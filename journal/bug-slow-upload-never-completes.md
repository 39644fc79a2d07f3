# TypeScript never delivered a large write on a slow uplink

**Found by** an independent, model-run test of the clients and connectors.

**Symptom.** At 256 kbit/s, a put of 1 MiB, or 8 of 200 KB, was still `pending` after 300 s and 9.6 MB of traffic.

**Cause.** `fetch` reports no upload progress, so an upload counted as late after its time at 250 KB/s, and was copied to every server. The copies and up to 8 resends shared the link, and each resend had the same timeout.

**Fix.** A copy of a request over 64 KiB waits while the node of the running upload answers a small probe, up to the time of all running uploads at 16 KiB/s.
The second resend gets 4 times the time for its bytes and round trips, and later ones 16 times, which also covers a probe that waits behind the upload. The two cases now take about 55 s and 125 s.

**Cost.** A large write leaves a silent server 2 s later. After a change of network, a repeated resend can stay longer on dead HTTP/1.1 connections. The bundle's ceiling rose from 50,500 to 51,000 bytes.

**Tests.** `sdk/typescript/test/slow-uplink.test.ts`.
