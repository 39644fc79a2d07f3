# After a change of network, call after call timed out

**Found by** an independent, model-run test of the Go SDK.

**Symptom.** About 16 idle connections to each server silently dropped their bytes, as after the loss of a NAT mapping. Up to 8 calls in a row failed after 10 s each, although new connections worked.

**Cause.** A call made one attempt per server while that attempt ran, and each took a dead connection. A timeout closed only that connection.

**Fix.** When no server has answered for 1.5 s, the call closes the idle connections to each silent server and tries it once more. The first attempt goes on, so a slow server loses nothing.
For any node, a canceled request that stays unanswered for 2 s closes the idle connections, unless another call has succeeded meanwhile.

The Node.js transport had the same weakness. It now closes the silent HTTP/2 connection, or the idle HTTP/1.1 ones, when a request is aborted after 1.5 s without a response.
There the first call can still fail, and the next succeeds. A browser manages its own connections.

TCP keep-alives were rejected because they wake a phone's radio, and an idle timeout because a network can change at any time.

**Cost.** In a stall of all servers, up to 256 calls of a process send one more copy to each server, on new connections. The effect on an overload was not measured.

**Tests.** `TestCallSucceedsAfterAllIdleConnectionsHaveDied` and `sdk/typescript/test/network-change.test.ts`.

## The first Node.js call still timed out

**Found by** an independent, model-run test of the SDKs, as a lead. A test through a proxy confirmed it.

**Cause.** The silent HTTP/2 connection was closed only when its request was aborted, and a call aborts nothing before its timeout.

**Fix.** After 1.5 s without a byte, the connection sends a ping. It closes if nothing arrives for another 1.5 s, plus the duration of its handshake and the upload time of its open requests. The call then retries on a new connection, and succeeds after about 3 s.

**Cost.** One ping per long poll. A node that is paused for over 3 s gets one more handshake from each Node.js client with a request, which was not measured under load.
HTTP/1.1 has no ping, so a first request over 64 KiB, or to a proxy without HTTP/2, can still time out.

**Tests.** "the first call after a change of network replaces its dead HTTP/2 connection", and "a held request outlasts the silence timeout while its server answers pings".
