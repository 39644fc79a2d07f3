# A silent first nameserver failed the Go SDK's calls

**Cause.** One timeout of 5 s covered DNS, TCP and TLS, and the resolver tries its second nameserver after 5 s.

**Fix.** A host name gets 15 s for resolution and TCP, and an IP address 5 s. A proxy's tunnel then gets 1 minute, and TLS 5 s.
With two mock nameservers, of which the first was silent, the first read took 8.5 s and three of three succeeded.

**Limit.** A resolver that needs over 15 s is still cut short. The repository has no test of this.
