# Nodes that waited for their log answered no probe

**Found by** an independent, model-run test of the operator's tools, which followed the documented rotation.

**Symptom.** Servers, aggregators and edges that were started after `migrate --prepare-only` answered neither `/healthz` nor `/readyz`. A liveness probe would have restarted them until the registration.

**Cause.** Each role served its ports only after it had opened everything, and that waits for the log's configuration in a final block.

**Fix.** The admin port answers both probes from the moment that it is bound, so also while a large store opens. The public port does so during the wait for the log, and gives every call status 503. `/readyz` names the generation.
A temporary server borrows the listener, because routes cannot be added to one that is serving. It omits `/metrics`, whose collectors read state that is still being built.

**Cost.** A probe's connection is closed once, when the real server takes over.

**Test.** `TestNodeThatWaitsForItsLogAnswersProbes`.

**A bug of the fix.** The full CI showed an EOF in `TestNodeWithAFailingDiskIsNotReady`: when a node began to serve, it closed the connections of the early server, also one whose probe was in flight. That server now answers one request on each connection, and its last connections get a second to end (`TestProbeInFlightIsAnsweredAfterTheMountsStop`).
