// Package routing decides which nodes receive a request, and when. [Call] is the
// only hedging and retry loop, [Balancer] selects among the replicas of a log, and
// [Limiter] bounds the calls of a process under overload.
//
// # Rules
//
//   - Round trip R, variation V: Smoothed as in RFC 6298, over reads of at most 14 KiB, from the request's first byte to the response. The
//     first sample S gives R = S and V = S/4. A sample is at most 2 s. R is 600 ms until measured, and is stored between sessions. Writes
//     have their own estimate, plus 1 s per 4 MB.
//   - Hedge delay: R + 4V, with 4V limited to between 200 ms and 1 s. One more R while nothing is sent yet, and the hold time of a long
//     poll. At least R + 1 s with edges. Except for reads and writes, R counts up to 600 ms, because the provider can inflate it.
//   - Late attempt: No byte has moved for the hedge delay plus 4 µs for each byte so far, counted up to 4 MiB; or the transfer averages
//     under 16 KiB/s. A node that answered another call in the last 200 ms gets 1.5 s. A call of /v1/attest is late after at most a third
//     of its timeout of 5 s.
//   - Slow answer: Except for reads and writes, progress defers a hedge by at most 1 s, or by the call's age at the attempt's start if that
//     is more. A download of a large page or value stops adding copies once f + 1 run. After a quorum, no bytes postpone the timeout.
//   - Hedging: A late or failed attempt is replaced at once by one to the next node. None is canceled before the call ends. A process
//     hedges at most 256 reads and writes at a time.
//   - Dial budget: It covers every dial that a late or failed read or write causes: hedges, second attempts and failover. The pool opens no
//     connection for the calls behind an unanswered one. A client has one unanswered dial at a time. The next may start 1.5 s later, doubling
//     up to 4 s while they stay silent, and 4 s later with edges, each less a random eighth; while the handshake is pending, after 4.8 to
//     6 s. After three dials that were refused at once, the other replicas share 6 s. A dial is refunded at once if the TCP connection
//     fails, or by any status but 429 and 503. A client's only connection, connected replicas, aggregators and validators cost nothing.
//   - Unneeded dial: One that silence has caused is closed as soon as another node completes a late handshake, answers or names a retry
//     time. One whose call has timed out is kept for the next call.
//   - Failed dials: After two in a row, a node is not dialed for half of its outage so far, between 200 ms and 3 s, less a random half.
//   - Slow replica: For 30 s after a late answer or a retry time, a call whose attempt still runs dials another replica only after 3 s
//     without a sign of life, or after 6 s. No request is pipelined behind one that is 1 s late.
//   - Order of nodes: Rendezvous hashing of each URL with a seed that the client stores. A client stays with the replica that answered it
//     last, and leaves one whose response failed verification. A node that is silent or answers 5xx comes last, and is probed every 500 ms.
//   - Refusal: a status below 500 other than 429: That node is not asked again in this call, and the next one is. The call fails with the
//     most frequent status once too few nodes remain, or 2 s after more than half have refused and all were tried, unless a large
//     response is still arriving.
//   - 429 with a retry time: The node is alive. It is asked again after that time, counted up to 2 s, plus up to half. For 4 s a read or
//     write goes only to connected replicas. So do all for 3 s after each retry time, until a server has named nothing else for 4 s.
//   - Concurrency: Each 429 lowers the client's limit of concurrent reads, or of writes, by one, down to 1. A refused call keeps its slot,
//     so new calls wait for its retry time. A success raises the limit by one, or by 1/8 above 16. A retry time fails the reads that have
//     waited for a slot or a connection for 2 s.
//   - Backlog: Over HTTP, the reads of a process use at most three quarters of its connections to the edges, or to the servers without
//     edges, but at least 256 may run. The others wait in order.
//   - Overload: It lasts for 5 s after a retry time, or after a read of over 500 ms within 30 s of one. Either sets the limit of a client
//     with up to 64 unanswered reads to 1, and a faster read raises it by 1/8. A call is hedged only after 3 s. Once the overload spans 2 s,
//     such a client fails new reads during each retry time, and those that have waited for 500 ms. A read that it sheds checks no status.
//     The reads that serve a write have their own limit, and are never shed.
//   - 429 without one, as from a proxy: One other node is tried at once. The call then pauses for as long as it has been overloaded,
//     between 25 ms and 1 s ±50%, and stays with those two nodes for 1 s.
//   - 5xx, or no connection: That node is retried after a quarter of the call's age, within the same bounds.
//   - Silent servers: After 1.5 s of failover without a response byte, the Go SDK closes its idle connections to them and sends a request
//     of up to 14 KiB to each once more, within the dial budget.
//   - Timeout: 10 s, plus 4 µs per value byte for a write. New bytes beyond the first 14 KiB restart it, as long as the call's transfers
//     together average 16 KiB/s. Of the response to a write, only 512 KiB count, and 10 KiB more per key for a read without values. A
//     caller's own deadline is never extended.
//
// # Edges
//
//   - Order of nodes: The client's two preferred healthy edges, by the rendezvous hash that also orders the servers; then the servers.
//   - Stored: The digest and those two edges, so a returning session opens one connection to the provider. A first session starts at a
//     server.
//   - Asking for the list: In the background on the open connection: in a first session, in one that its second edge answers and in one of
//     16 others, after 5 s without a store, then every minute, and every 5 s while a server answers in place of an edge.
//   - Hedging: After R + 16V, with 16V limited to between 1 and 3 s, since the edge fails over between servers itself. A hedge dials only
//     3 s after TCP has connected to an edge whose handshake is pending, and only after 6 s within 30 s of an unneeded dial. An error fails
//     over at once, within the dial budget.
//   - Live edge: After a retry time, no other edge is dialed for 3 s. No server is dialed for 5 s after that or after an answer during the
//     call, unless the edge fails later. An edge names a retry time while the servers answer no edge. It returns 503 if only it has lost
//     them, or if it reaches none and the edges have at most 512 clients for each server.
//   - Every node down: Only four dials in a row are refunded for getting no TCP connection. Further ones are 1 s apart, doubling up to
//     4 s, less a random half. The nodes take turns, and no call dials one of them in between.
//   - Busy edge: One that names nothing but retry times holds its client for a random 20 to 60 s. All edges together hold it from the
//     servers for 45 to 60 s. A client that no node has answered yet tries its second edge after 4 s, or a server if it has none. It tries the
//     servers after 6 s, until one of them names a retry time too. Neither applies once it has found every node down.
//   - Fallback: Each dial of a server that brings no answer delays the next by a random 2 to 4 s, doubling up to 8 to 16 s. A client that
//     only a server has answered tries its edges again after 30 s.
//   - Opting out: A client with an endpoint_overrides entry for any server ignores edges.
package routing
