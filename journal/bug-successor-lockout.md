# Clients did not reach a successor log

**Found by** independent, model-run tests of backups, upgrades and both SDKs.

**Symptom.** After a key rotation, every command with an older state directory failed with `response was rejected`. After a migration, clients failed for good if the old addresses answered 404.
New clients failed too if the validators were further away than the servers.

**Cause.** A client asked the validators only after a signed view stayed unconfirmed, or after 1.5 s without an answer. A foreign signature, garbage or a refusal ended the call before either.
The regression test found one more case: servers that accept a request and stay silent held the Go SDK's call until its deadline, although the successor was known, because only a new attempt looked at the configuration.

**Fix.** A call that is refused or rejected waits for a status check, and starts again if the configuration has changed. A response without the log's signature is counted as rejected only after that check.
A new configuration also ends the attempts that are running. An outage of a single server is now reported too.

**Cost.** Such a call fails one status check later: up to 2 s and three round trips if the validators are silent. The provider can cause one check per process in a quarter of an epoch, after a burst of two in Go.
A client that has just used these finds the successor that much later.

**Tests.** `TestFirstCallReachesTheSuccessor` and `TestFailingProviderCannotFloodTheValidators`. In TypeScript, "a retired log returns nothing, and a waiting call goes on with its successor" and "a provider that fails every call cannot flood the validators".
