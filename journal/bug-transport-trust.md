# Certificates of public authorities, and the datagrams' limits (unchanged)

The project's own records list three weaknesses. Each is documented behaviour, and was judged by reading alone.

| Weakness | Why it stays |
| --- | --- |
| A public authority's certificate for a node's host replaces its pinned key | Documented deployments terminate TLS at a proxy, and browsers can use nothing else. Receipts, cosignatures, acknowledgments and final verdicts are signed, so such a certificate forges none. Its holder can read and drop that node's traffic and alter its unsigned answers, as one faulty node can. Peer ports accept only the key |
| Datagrams have no forward secrecy | It needs a handshake, whose cost they exist to avoid. A stolen node key reveals recorded views and receipts, which that node had anyway |
| A datagram response may be three times its request | That is the limit that QUIC applies to an unvalidated address |
