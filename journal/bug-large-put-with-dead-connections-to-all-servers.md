# A large Node.js put fails if every server has a dead idle connection

**Found by** an independent, model-run test of [the fix for one dead connection](bug-large-put-stays-on-dead-connection.md).

**Symptom.** After its connections to all 3 servers turned silent, a client's put of 300 KB ended `unknown_outcome` after 11.1 s, although new connections worked.

**Cause.** By reading: each other server gets one trial, which takes that server's dead HTTP/1.1 socket.

**Still open.** No fix was attempted. More trials would further delay an upload on a slow link, which `fetch` cannot tell from a dead connection.

**Cost.** One call fails. The background resend delivers the write 1 to 2 s later.

**Tests.** An expected failure in `sdk/typescript/test/slow-uplink.test.ts`.
