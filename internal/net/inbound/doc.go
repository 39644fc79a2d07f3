// Package inbound is the server of package transport, and the admission controller of every role.
//
// # Limits of a public port
//
//   - Queue delay: the time for which calls wait for the node's processors: Above 50 ms the node refuses anonymous calls, a tenth of them
//     for each further 100 ms, up to three quarters. 500 a second per core are always admitted. The retry time is random, up to 16 times
//     the delay or 2 s.
//   - Which calls are refused: A connection's share follows its calls in the last second, and its first is admitted. Pings and registered
//     nodes are exempt. So are 127 reports and forced deletions a second, and 15 writes, attestations, confirmations and status requests.
//     Reads from an aggregator go first. On Linux, every read whose client has closed its connection is refused.
//   - Handshakes above that delay: Each first waits for 6 times the delay, up to 1 s. On Linux, a connection that its client has closed
//     gets no key exchange.
//   - Open connections: max_connections, 65,536 by default, lowered to leave 2,048 descriptors of the process, or half of a limit below
//     4,096. A further one evicts the least recently active of 32. A queued handshake counts as idle for 1 s, and for less as it waits.
//   - TLS key exchanges: One for every two cores. Others wait for up to 8 s; source addresses take turns, and each one's oldest goes first.
//     While a turn takes over 6 s, new connections are closed unread. Addresses from which a registered node has connected are exempt,
//     and go first.
//   - Connections not yet accepted: On Linux, one without a ClientHello is accepted after 1 s.
//   - With a [HintClassifier]: The classes of handshakes take turns. The accept queue is emptied at once, and an ordinary connection
//     is closed if 512 wait for admission beyond max_connections. On Linux, an eviction resets a connection that has nothing in flight.
//   - Pipelined HTTP/1.1 requests: On Linux, 8 small ones of a connection run at once. Others wait for the earlier responses.
//   - Unanswered calls: 65,536. A connection with over 64 may hold no more than remain free.
//   - A stream whose call was refused with 429: Its buffered calls of that route are refused too. On Linux it then waits for one of 1,000
//     turns per core and second, for up to 250 ms.
//   - Their requests: 256 MiB, of which those of 16 KiB or more may use three quarters. An anonymous body reserves 1 KiB, or up to four
//     times what has arrived. A request that does not fit closes anonymous connections whose incomplete bodies hold over twice its size, or
//     have moved under 16 KiB in 2 s.
//   - HTTP/2 requests, until their responses are read: max_connections if it is set, or else 16,384, and 100 on one connection. Each holds
//     under 64 KiB beyond the byte limits, so 1 GiB by default. A further one closes a connection that has over twice as many as its own,
//     or else is reset.
//   - Trailers that such a request announces: Each 128 count as another request. Beyond the limit, the connection is closed.
//   - One-way frames: None; the stream is closed.
//   - Unsent responses, tiles included: 256 MiB, and 32 MiB on one connection. Those of up to 512 KiB have a further 64 MiB, and those of
//     up to 16 KiB are always sent.
//   - Larger responses to anonymous calls, once half of that is used: They are sent from up to 512 files, and hold up to 16 KiB of memory. All
//     responses with one value share its file, which is the node's blob if it has one. Others are temporary, and take up to a quarter of the
//     free disk space beyond 1 GiB. Beyond those limits, a response needs memory again.
//   - Unsent tiles and other GET responses over HTTP/2: Each counts its size plus 32 KiB as an unsent response. One beyond the limit gets
//     429 without a body.
//   - A transfer that moves under 16 KiB in 20 s; a connection idle for 2 minutes: Closed; an idle HTTP/2 connection gets GOAWAY first.
//
// A validator, server or aggregator proves its key in the handshake. Its connections are not evicted, and it may exceed the limits on
// calls, requests and responses by a quarter. Those nodes together always have a quarter of each byte limit, whatever anonymous callers
// hold. On a server, the streams of its edges have another quarter of each byte limit and an eighth more calls. Their pages and large
// transfers count as anonymous. No rate limit is per address; a load balancer can add one.
package inbound
