# A silent first nameserver failed the Go SDK's calls

**Cause.** One timeout of 5 s covered DNS, TCP and TLS, and the resolver tries its second nameserver after 5 s.

**First fix.** A host name got 15 s for resolution and TCP. With two mock nameservers, of which the first was silent, the first read took 8.5 s and three of three succeeded. A slower resolver was still cut short.

**Fix.** Resolution has no timeout of ours, and a dial outlasts its call, so a later call finds the connection. `net.Dialer` has one timeout for both steps, which it divides among the addresses:
a long one would spend a minute on a silent first address. So the transport resolves first, and staggers the addresses itself. Node.js starts its timer at the socket's `lookup` event.

**Tests.** `TestDialOutlastsASlowResolverAndASilentAddress`, `TestOnlyASupersededCallAbandonsItsDial`, and "a connection outlasts a slow resolver" in `overload.test.ts`.
