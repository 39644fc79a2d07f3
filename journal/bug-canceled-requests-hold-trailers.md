# Canceled HTTP/2 requests held memory outside the limit

**Found by** a model-run analysis of an intermittent failure of `TestUnreadSmallResponsesStayUnderAMemoryCap`.

**Symptom.** Each connection whose request had [announced 2,100 trailers](bug-announced-trailers.md) and was then reset by its client held 285 KiB for the I/O timeout. No limit counted that request.

**Cause.** net/http starts a timer for a deadline even if the stream is closed, and then never stops it. The timer references the stream and its trailers.

**Fix.** The nodes and the gateway clear the deadlines of a canceled request. The same connection holds 96 KiB, with its client's memory.

The intermittent failure, 80 KiB against a cap of 64, had [another cause](bug-closed-connections-hold-streams.md). The first guess was wrong: the runtime keeps stopped timers, and so their streams, until they expire or exceed a quarter of a processor's timers.
Beside 2,400 running timers the test measured 61 to 69 KiB and failed once in three runs; with the stopped ones removed, 57 to 60. The memory tests now remove them before they measure. What they can hold on a node under attack was not measured.

**Cost.** To leave room for them, each 128 trailers count as a request instead of each 256.

**Tests.** `TestCanceledHTTP2RequestsHoldNoTrailers`.
