# Slow downloads blocked every large read

**Found by** an independent, model-run stress test. 60 clients at 1 Mbit/s read a value of 16 MB, and another client's read of 1 MB failed for as long as they ran.

**Cause.** Each unsent response was a copy in memory, and counted until its last byte was sent. 17 of them filled the limit of 256 MiB.

**Fix.** Once half of that memory is used, a response above 512 KiB is sent from files, and holds at most 16 KiB. A handler names the values in its response, and all responses with one value share one descriptor.
A server or an aggregator opens its blob, so it writes nothing. An edge, or a server whose value is only in its bucket, writes one unnamed file for each value. Other large responses, such as pages, get a file of their own.
The choice is made once, when the response is ready, so nothing measures a client's speed. The code is in `inbound/spool.go`, and serves HTTP/1.1, HTTP/2 and streams.

## Options

| Option | Result |
| --- | --- |
| A reserve that shrinks with the response's size | Prototyped. A read of 1 MB passed, and another of 16 MB cannot |
| One buffer in memory for each value | Rejected by reasoning: 17 different values fill the memory again |
| Closing the slowest download | Rejected by reasoning: beyond 16, slow clients end each other's downloads, and none completes |
| An edge that streams from its server | Rejected by reasoning: each slow client would hold an upstream connection, and the edge could not fail over |
| A temporary file for every response | Rejected by reasoning: a sync of the log waits for all data that the disk is writing |

## Results

60 unfinished downloads of 16 MB, with all nodes on 4 shared cores. One run each; before the change both reads failed after 10 s at the servers, and the other roles were not run.

| Through | Different values | In memory, each node | From files | Open files | Read of 1 MB | Read of 16 MB |
| --- | --- | --- | --- | --- | --- | --- |
| Servers | 1 | 122 MiB | 671 to 687 MiB | 1 blob | 0.20 s | 0.51 s |
| Aggregators | 20 | 122 MiB | 580 to 656 MiB | 20 blobs | 2.4 s | 2.9 s |
| An edge | 20 | 122 MiB | 794 MiB | 20 temporary | 0.06 s | 0.27 s |

The reads from the aggregators include the wait for the provider. 3 of the 60 slow readers there failed, which was not traced.
Resident memory was 0.7 to 1.3 GiB, because a node still loads, checks and encodes a value once for each response.

At first a node had at most 512 such files. It now adds half of the descriptors that its connections cannot use, which with the unit file's limit of 262,144 is more than one for each connection.

**What remains.** A node whose descriptor limit lowers `max_connections` still has 512, because more would take them from connections. Temporary files take a quarter of the free space beyond 1 GiB. Beyond that, responses need memory and are refused as before: the bytes must be somewhere, and the table rejects closing a download. Tiles always need memory.

**Tests.** `TestSlowDownloadsOfOneValueBlockNoReadAbove512KiB`, the other tests in its file, of which `TestSlowDownloadsBlockNoReadWithoutDiskSpace` is an expected failure, and `TestForwardedReadsShareTheirValues`.
