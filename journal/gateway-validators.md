# `Last-Modified` without a clock

The dates below are now sent only to apt, for packages, because [a cache turned them into stale answers](bug-cache-hides-a-replaced-value.md). Names with an extension [are redirected too](bug-gateway-directory-names.md).

## Problem

apt ignores `ETag`. It resumes with `If-Range: DATE` and revalidates with `If-Modified-Since`, so without `Last-Modified` it never resumed and never got a 304.
No time in the log is proven, and a date that hides a changed value would hide a revocation.

| Date | Flaw |
| --- | --- |
| When this gateway first saw the value | Differs between gateways and restarts, and two changes can share a second |
| 30 bits of the value's hash | A thief can search for a value with the date of the good one, so that restoring the good one gives 304 |
| Generation and version | A cluster that is created again behind the same URL starts at the same numbers. So does a key that hides an index page |
| Those, plus an offset from the ledger ID and the key (chosen) | Such a pair collides with probability 2^-24 |

Matching by equality in the gateway is not enough. `curl -z` and `wget -N` compare the dates themselves, and discard a 200 whose date is not later than their file's, which is often the time of the download.
So a response omits `Last-Modified` if the request names a later date. Such a client always downloads, which is slow but right.

An unconfirmed version can be given to another value after a restore, so it has no date.

# Pages

pip needs `text/html`, which a browser would render. The sandbox stops scripts and forms but not a misleading page, so every value is also an attachment. pip and apt ignore that header.
The redirect from `/name` to `/name/` needs a second read. Updaters poll for absent files such as the next `root.json`, so names with an extension skip it.

# Against nginx

One 1,200-byte manifest without TLS, `wrk -t3 -c1000 -d4s`, each server pinned to one core of a busy machine, six alternating runs: nginx 1.22 answered 38,400 to 50,600 requests per core-second,
and the gateway 15,200 to 17,400. That is 33 to 40%, against a target of half.

The guess was the verified read, but the requests of one key share it, and it is under 5% of the profile. The whole handler is 25%, and the rest is `net/http` with its system calls.
Even an empty handler would only just reach the target. `fasthttp` might, but it has no HTTP/2, so the gateway would need two servers. [A later attempt](gateway-speed.md) reached the target, and was not kept.
