# A session kept a second connection to its server

**Found by** a run of CI on a busy machine, in which `TestEdges` waited in vain for a session to have one connection.

**Cause.** A request that waits about 100 ms behind another opens a second connection. The Go SDK closed only the connections to other nodes, so that one stayed open.
The run kept no trace, so this cause comes from reading, and a test shows it. Slow status checks, which keep the validators' connections in use, would give the same failure.

**Fix.** The same sweep closes each further connection to the current node that has been idle for 2 s, if there are at most 4.

**Cost.** A session that needs a second connection again pays another handshake. That was not measured.

**Test.** `TestSecondConnectionToTheCurrentServerCloses`.
