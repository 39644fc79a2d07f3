# Closed HTTP/2 connections held their streams for the idle timeout

**Found by** `TestUnreadSmallResponsesStayUnderAMemoryCap`, which failed twice under the race detector on 32 cores.

**Symptom.** Each connection that a node closed for its announced trailers left 111 KiB on average, outside any limit, for 2 minutes.

**Cause.** When a connection ends, net/http stops its idle timer and then closes its open streams, which restarts the timer. The timer references the connection, and so any stream whose reset is still queued.

**Fix.** The nodes and the web server disable that timer, and close idle connections from the `ConnState` hook. Such a connection now leaves 17 KiB, with its client's memory.

**Failed attempt.** Removing stopped timers before the measurement changed little, because these timers were running.

**Cost.** An idle HTTP/2 connection closes without a GOAWAY frame, so a request that crosses the closing fails and must be repeated.

**Tests.** `TestClosedHTTP2ConnectionsHoldNoTrailers`, `TestIdleTimeoutClosesOnlyAnIdleConnection`.
