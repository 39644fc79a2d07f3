# Admission of connections, and proxies

**Decision.** One controller in `internal/transport` admits handshakes, connections, calls and bytes for every role. Key exchanges run on half the cores, newest first and in turn by source
address. A full port evicts its least recently active connection. Registered nodes prove their key with a client certificate and have a reserve.

## Problem

Independent clients each bring a handshake and a connection. On ec8cefd, twice the handshake capacity took goodput to 0: every accepted connection got a goroutine, all shared the cores, and each
finished after its client's timeout. Idle connections filled `max_connections` and excluded the aggregators.

## Options

| Question | Chosen | Rejected, by reasoning and not by measurement |
| --- | --- | --- |
| When does a handshake hold a slot? | From the parsed ClientHello to the next I/O | From accept to Finished: a silent or distant client would hold it for a round trip or for 20 s |
| Queue order | Newest first within a source | Arrival order with a timeout keeps goodput, but every client then waits for the whole timeout |
| Eviction | Least recently active of a sample of 32 | An exact list needs a shared lock on every call |
| How is a node recognized? | A client certificate, requested only if ALPN offers `tallyrod-node` | Requesting one from everybody makes browsers show a dialog. Source addresses fail behind NAT |
| Certificates of proxies | The pinned key, or else a public authority's certificate for the URL's host | A per-client option: the default would still fail |

## Real proxies

nginx 1.22, HAProxy 2.6 and Caddy 2.6 each terminated TLS in front of all 11 nodes of a devnet. A 5 MB `put --wait saved` and its `get` passed through all three at once.
`verdicts` failed behind nginx (400) and Caddy (502): the operator commands used the stream upgrade, which neither forwards by default. They now use plain HTTP requests.
With the settings in docs/deployment.md the upgrade passes too. The nodes of that devnet reached each other directly.
