# Transport: server CPU per call

**Decision.** Streams coalesce calls with a short pause after each write. On Linux, a poller of our own serves small HTTP requests in batches, driven by the server's rounds.
The figures are of the first release, on shared connections. [connection-admission.md](connection-admission.md) and [edges.md](edges.md) cover clients with their own.

## Problem

A read is answered a few milliseconds after it arrives, together with hundreds of others, by a 2 KB receipt. The proof
costs about 3 µs, so system calls and scheduler wake-ups decide the server's CPU per operation. The target was 4 to 7 µs
of transport per multiplexed call and 21 µs per HTTP call.

## Method

`GOMAXPROCS=4 go test ./internal/transport -run '^$' -bench BatchedCalls -benchtime 150000x`, Go 1.26.8, loopback, a
32-core AMD EPYC VM shared with other jobs. The server is its own process. Every 4 ms it answers all waiting calls with
2,000 bytes, and hashes 4,000 bytes between two responses in place of a proof. The figure is its user plus system time per
call, hashing and start-up included. Calls are offered at evenly spaced times by a spinning pacer, since a sleeping one
would group them and flatter coalescing. Ranges are over three runs, with the variants alternated.

## Coalescing options (stream, TLS, 64,000 calls/s)

The pause is a sleep of the connection's writer after each write. Each row below the baseline changes one thing.

| Variant | Server µs per call | p50 ms | Kept |
| --- | --- | --- | --- |
| No pause: write whatever is queued, 2 connections | 27.4 to 28.1 | 3.1 to 3.2 | on peer connections |
| 500 µs pause in the server only | 25.8 to 27.1 | 3.4 to 3.6 | |
| 500 µs pause in the client only | 17.0 to 17.9 | 3.3 | |
| **Baseline:** 500 µs pause in both | 15.6 to 16.2 | 3.8 | yes |
| Baseline with 1 connection instead of 2 | 12.6 to 13.3 | 3.7 | yes, as spill-over |
| Baseline with the TLS records of a chunk in one system call | 14.5 to 15.3 | 3.7 to 3.8 | yes |
| Baseline with the server pausing before the write | 14.6 to 15.3 | 3.8 to 3.9 | no: delays isolated calls |
| Baseline with a 1 ms pause | 14.5 to 14.7 | 4.4 | no: 0.6 ms for 1.4 µs |

The wrong guess was that the responses are what needs coalescing. They already leave in bursts, and the server's pause
gains about 1 µs. Requests arrive one by one, and each cost the server a wake-up and a read: the pause in the *client* saves
10 µs of the server's CPU. The gain therefore depends on a client (a gateway, a load balancer, the load generator) that
multiplexes many callers.

One connection would cap a client at one reader goroutine, so a client uses its first stream until 1,024 calls are
unanswered and only then the next. The two kept changes did not add up: together they measure 12.8 to 13.3 µs, no better
than the single connection alone in the earlier series. Gathering was not remeasured on its own with one connection.

## Result

| Mode | Calls/s | Server µs per call | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| stream, TLS | 20,000 | 24.6 to 26.4 | 3.1 to 3.2 | 5.4 to 5.9 |
| stream, TLS | 64,000 | 12.8 to 13.3 | 3.7 to 3.9 | 6.8 |
| stream, TLS | 200,000 | 7.6 to 7.9 | 6.3 to 6.7 | 31 to 36 |
| stream, plaintext | 64,000 | 10.9 to 12.4 | 3.6 to 3.7 | 6.3 to 6.8 |
| HTTP, TLS, 512 connections | 64,000 | 49.0 to 50.2 | 4.1 to 4.2 | 126 to 128 |
| HTTP, plaintext, 512 connections | 64,000 | 42.2 to 44.2 | 3.8 to 4.2 | 61 to 100 |

The stream figures fit about 0.4 cores of fixed cost plus 6 µs per call, hashing included, so the target is reached only at
high rates. 640,000 calls/s was not measured. A sequential call between peers takes 88 µs (one run).

With Go's poller, HTTP missed its target by a factor of two. In a profile, 31% of the samples were the scheduler parking and waking threads,
23% system calls and 9% this package's handler. The HTTP p99 includes opening all connections at the start of a 2.3 s run; it was
not measured without that. The profile of the stream server was useless: it caught 0.6 s of 3.1 s and none of the responder,
probably because the 4 ms batch timer is in phase with the kernel's sampling tick.

## Batched polling for HTTP

A read waits for the next tick anyway, so the server need not wake when it arrives. The same benchmark, TLS, 512 connections,
100,000 calls, two runs each on a machine with other load. The figures include 3 µs of hashing and 3 to 6 µs of handshakes.

| Variant | µs per call at 20,000/s | at 64,000/s |
| --- | --- | --- |
| Go's poller, a goroutine per connection | 87 to 92 | 48 to 50 |
| Own epoll instance that wakes those goroutines once per millisecond | 48 to 51 | 40 |
| The poller itself reads, parses, and writes small responses, with shared buffers | 48 | 29 |
| Later series, busier machine: Go's poller again | 59 to 68 | 42 to 44 |
| Later series: **pause chosen by the event rate of the last 100 ms, and a raw `epoll_wait`** | 37 to 39 | 30 |

The first guess was that batching the wake-ups would suffice. The profile then showed no single cost: each request touched a cold
stack, two 8 KiB buffers and a request context. Serving it on the poller's goroutine removed those, but gained nothing at 20,000/s,
because the rule "pause after a round with more than two events" rarely held and the process still made 8,800 context switches a second.
What remains is mostly `sendto`, 27% of the samples, since on loopback it also runs the receiver's side of TCP. The pause adds about 0.5 ms to the
median. Stream connections use the same poller and neither gain nor lose.

## Polling and flushing by the server's rounds

The pollers resumed 2 ms before each round and then woke every millisecond. Now the round calls `PollRequests`, which serves small HTTP requests on its own goroutine and waits
for the readers of streams, for 1 ms at most. A poller with little traffic pauses too while another is busy: with 1,024 connections, 9% of the context switches were such pollers in `epoll_wait`.
A stream's writer no longer pauses between a tick's responses. Peer messages are queued and flushed by their sender, with a non-blocking write that leaves any rest to the writer's goroutine.
These were measured together with other changes; see server-cpu.md.

In one overloaded run `recvfrom` was 10% of the profile, over half of it for sending TCP acknowledgments. In later runs it was 4% and sent none, probably because responses came within the delayed-acknowledgment timeout.

## Decisions made without a measurement

- **Calls and request buffers are not pooled.** That leaves two small allocations per call on the server. With a pool, a second
  `Respond` or a retained request would give one client another's bytes.
- **The HTTP client has its own connection pool** around fasthttp's response parser, because fasthttp's clients take a
  deadline but cannot be cancelled.
- **A peer has two connections**, so that a 16 MiB response is never ahead of a Raft message in the same socket.
- **Both sides send heartbeats** instead of ping and reply: a ping would wait behind a large upload and look like a failure.
- **Request memory is reserved as the bytes arrive**, so announcing 17 MiB and sending nothing holds 16 KiB.
- **Injected faults fail a call at once** instead of letting it time out, which keeps fork injection quick. Silent loss is
  left to pausing a process.
