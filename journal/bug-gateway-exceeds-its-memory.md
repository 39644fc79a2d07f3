# Bug: the gateway exceeded its container's memory

Found by an independent, model-run test. With `GOMEMLIMIT=400MiB`, 20 downloads of 12 MiB took it past 512 MiB in 3 of 4 runs.

**Cause.** Its bounds were constants for a large machine: 256 MiB of cached values, 1.25 GiB being sent, and 128 responses of up to 16 MiB, each held twice while it is decoded.

**Fix.** Each is now also a share of the lower of `GOMEMLIMIT` and the cgroup's or machine's limit: an eighth, five sixteenths and a quarter. The same downloads peaked at 379 MiB, in one run on 3 cores. The original failure was seen only with more cores.

**Cost.** Under 16 GiB, fewer than 128 responses above 16 KiB are received at once: 8 with 1 GiB, and 3 with 400 MiB. A cached value needs no such response. Weighting each response by its length would lift that, but the limiter is shared with the edges and counts hedges as one.

Test: `TestValuesFitInTheMemoryLimit`.
