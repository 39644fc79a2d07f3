# The gateway against nginx

## Problem

The target is half of nginx's requests per core for a hot manifest, with every request still answered from a later verified read. The gateway had 26 to 30%.

## Method

`benchmarks/gateway/run.sh` serves 1,200 bytes without TLS to `wrk -t3 -c1000 -d4s`. Each server is pinned to one core, the runs alternate, and the figure is requests per second of the server's CPU time.
The machine was a shared 32-core VM with a load average of about 100. nginx 1.22 had 46,400 to 54,200. An [earlier measurement](gateway-validators.md#against-nginx) of the same gateway gave 33 to 40%.

## Steps

Each row adds to the kept ones above it, and was run alternately with its predecessor.

| Change | Requests per core-second | Predecessor in the same runs |
| --- | --- | --- |
| Format a record's headers once, skip `ServeContent` for a plain request, and normalize a path only after a miss | 14,200 to 16,000 | 12,400 to 14,400 |
| Metrics without `promhttp`'s label lookups and wrappers | 14,700 to 17,600 | 14,200 to 16,000 |
| One idle timer for each connection instead of each request | 16,900 to 17,900 | 14,700 to 17,600 |
| `GOGC=400` (not kept) | 15,200 to 17,000 | 16,900 to 17,900 |
| Answer plain HTTP/1.1 reads without `net/http`'s server (not kept) | 23,400 to 26,600 | 15,800 to 16,300 |
| Take the header map from a pool after the read (not kept) | 25,200 to 31,200 | 24,500 to 31,900 |

The last step was faster in three of four pairs, which is within the noise.

A wrong guess: a handler that only writes the bytes reached 59 to 81% of nginx under `net/http`, and 82 to 132% under `fasthttp`, so a lean handler seemed enough. It reached 32 to 37%.
A request that waits for a read also pays for `net/http`'s background read, a context, and the copying and sorting of 13 headers.

`fasthttp` was not tried for the gateway itself. It sends a body after the handler returns, which the bound on memory does not allow for, and does not report a disconnect.
The loop parsed with `http.ReadRequest`, and passed the connection to `net/http` at the first request that is not a whole, valid GET or HEAD without a body. A test sent the same bytes to both servers and compared their responses and timeouts.

## Result

| Connections | Before | With the loop | nginx |
| --- | --- | --- | --- |
| 1,000 | 13,400 to 13,700 (27 to 29%) | 24,600 to 27,700 (52 to 57%) | 46,400 to 49,000 |
| 16 | 3,900 to 4,300 (6 to 7%) | 4,700 to 5,000 (8%) | 52,400 to 59,400 |

Two other series with 1,000 connections gave 48 to 63% and 52, 51 and 19%. In that last run and the minutes after it, the machine's disk stalled and both builds collapsed, to 50 to 1,500 with 16 connections. The gateway syncs its client's state, and nginx writes nothing.

With few connections, few requests share a verified read, so the loop met the target only under a crowd. TLS was not measured.

## Decision

The loop was removed again, so the gateway has 16,900 to 17,900 requests per core-second, 32 to 37% of nginx, and **misses the target**.
It was 370 lines of a second HTTP server on a public port, with a fallback to the first, and it gained nothing with few connections. The limit there is the verified read, which no HTTP server changes.
