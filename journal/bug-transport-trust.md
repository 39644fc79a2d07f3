# A public authority's certificate stood in for an aggregator's key

**Found by** the project's own records. An earlier judgment, by reading alone, called it harmless because all that matters is signed. That was wrong.

**Symptom.** Whoever controls the network and has a certificate for an aggregator's host can answer for it with "no views". A recovering aggregator, a new group in a handover and a starting server believed that.
With over f such certificates, a victim's view could be lost although no aggregator was faulty. A large provider can be both a network operator and a public authority.

**Cause.** Summaries, a peer's ledger state and the largest view were authenticated only by the pinned TLS key. Support for proxies later made every client accept a public certificate too.

**Attempt that failed.** Accepting only the pinned key fails `TestPinnedClientWorksBehindAProxyThatTerminatesTLS`, and so every documented deployment behind a proxy.

**Rejected on paper.** A setting that names the proxied hosts breaks those deployments until everybody has it. Refusing a certificate once the key was seen protects no restarted node, and breaks a proxy that is added later.
A second TLS session inside the proxy's needs a key on a plaintext port, and nested connections in the admission limits.

**Fix.** Those four routes have a variant whose response the aggregator signs, with the caller's nonce and the log. Nodes use only that variant on a log that this release created, which no earlier release can serve.

**Still open.** On a log of an earlier release, a rolling upgrade needs the unsigned answers of old nodes behind proxies. An impostor can send the same bytes, so no caller can tell them apart. The next migration or key rotation ends that.
Storing which peers have signed would not protect the callers that need their views: empty disks, old backups and new groups. The ledger knows the validators' release but not the aggregators', and released clients reject another layout of its state.

**Cost.** Four routes, and one signature for each summary, once a second per peer.

**Tests.** `TestImpostorHidesNoViews` and `TestSignedCallAcceptsOnlyTheNodesFreshResponse`. `TestImpostorHidesNoViewsOfAnEarlierReleasesLog` is the expected failure.
They use a plaintext connection for one that does not prove the key.

## What stays, and why

| Weakness | Why it breaks no promise |
| --- | --- |
| An SDK or a command accepts such a certificate | Proxies and browsers need that. Receipts, cosignatures, view answers, acknowledgments, log statuses and verdicts are signed. The holder can read a client's requests, as the provider does. It can replay an old status or misstate a boundary, but its place on the network already lets it block the validators or delay the attestation, and the guarantees exclude a client that reaches no honest node |
| Datagrams have no forward secrecy | It needs a handshake, whose cost they exist to avoid. A stolen node key reveals recorded views and receipts, which that node had anyway. The protocol states it |
| A datagram response may be three times its request | That is the limit that QUIC applies to an unvalidated address |
| Webhook requests are unsigned | The sender is any follower of the ledger and has no key that a receiver knows. A request is a notice, and its record's proof is what `verify` checks. A receiver can require a secret in its HTTPS URL. A forged request raises a false alarm there, but changes or hides no verdict |

## Returning clients behind a proxy: no bug

The commands and a Node.js client each made 12 sessions on one state directory through nginx 1.22 and HAProxy 2.6, with the documented settings and restarts of the proxy. Every read and write succeeded, in two runs.
