# Bug: behind an HTTP cache, a polling client kept a revoked value

Found by an independent, model-run test with Varnish and Squid. `curl -z FILE` sends the time of its last download. The cache revalidates with the gateway, gets the new value, and then evaluates the client's condition itself. The gateway's [synthetic date](gateway-validators.md) was in 1970, so every poll got 304.

**Cause.** The design assumed that the gateway sees each condition, and omitted the date only then. It was tested with clients alone.

| Option | Assessment |
| --- | --- |
| Synthetic dates in the far future | No download time hides them, but RFC 9110 forbids a date after `Date`, and apt and wget would give files that time |
| The time at which this gateway first saw the value | As good as a static file server, and no better: a client or a second gateway with a fast clock keeps the old value for ever |
| No date | A cache then compares with the response's `Date`, which advances, so nothing stays hidden. apt can no longer resume a download |
| A date only for apt, and only on a package, with `Vary: User-Agent` (chosen) | apt never revalidates a package and checks its hash, so the date can hide nothing |

The cost is that clients which revalidate only by date download the value each time. For apt that is `InRelease`.

Test: `TestOnlyPackagesForAptHaveADate`.
