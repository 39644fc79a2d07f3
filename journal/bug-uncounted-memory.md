# Anonymous callers held memory that no limit counted

Found by an independent, model-run test of the network layer. Each of four loads made a process grow by 3 GiB in under 25 s.

| Load | Cause | Fix |
| --- | --- | --- |
| Tiles over HTTP/2 with a window of 0 | Mounted handlers bypassed the admission of responses | Their bodies count as unsent responses, on both HTTP versions. A refusal replaces the tile's `Cache-Control` |
| The same on the gateway | Only distinct values counted, and not the goroutine and buffers of each response | `HTTP2Limiter` bounds the running requests of a port, and a response that stalls for a minute is aborted |
| Reads of 1,023 omitted values and one large value | An omitted value kept its buffer, and a queued download counted nowhere | The buffer is released at once, and downloads have a limit |
| One-way frames to an edge | Their reservation ended when the handler returned | Only a peer port accepts them |

The same mistake applied to every refusal over HTTP/2: net/http sends a short body after the handler has returned, without a deadline. Counting the tiles alone would have left one goroutine for each unread 429.
The limiter therefore flushes inside the handler, and beyond its limit it resets a stream, because a reset needs no window.

The unread tiles needed [a second fix](bug-unread-tile-requests.md). The other loads grow their process by 90 to 780 MiB.

The cost is one more frame for each HTTP/2 response, an allocation for each omitted value over 1 KiB, and a copy of each tile. None was measured.

## The fix truncated slow downloads

An independent, model-run test of the fix read 6 MiB from the gateway at a steady 12 or 16 KiB/s, and got about 3.95 MB. Each write of 32 KiB had one minute, but Linux wakes a blocked writer only once about a third of the send buffer is free.
The minute now applies on average, also to the final flush over HTTP/2. `TCP_NOTSENT_LOWAT` was not tried: it is not portable, and a receiver also opens its window in bursts.

The cost is that a client that stops reading after 288 KiB, counting the socket buffers, again holds its response for the whole 10 minutes. A window of 0 still ends it after one.
`TestResponseTimeoutFollowsTheAverageRate` shows it.

## Tests

`TestUnreadMountedResponsesCountAgainstTheLimit`, `TestUnreadHTTP2RefusalsAreBounded`, `TestRunningHTTP2RequestsAreBounded`, `TestUnreadResponseIsAborted`,
`TestOmittedValuesHoldNoMemory`, `TestDownloadsCountAgainstTheirLimit` and `TestPublicPortRefusesOneWayFrames`.
