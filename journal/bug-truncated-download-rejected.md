# Node.js rejected an honest response after a stall

**Found by** an independent, model-run test of the SDKs.

**Cause.** Destroying a silent HTTP/2 session without an error ended its downloads as if they were complete.

**Fix.** They now fail, so the client repeats them.

**Test.** `http2.test.ts`.
