# Choosing the sources of a log

**Decision.** Every transfer asks the source with the highest measured throughput, keeps measuring the others, and never cancels a request because another answered. Overlapping answers are trimmed. A node that
loaded a listing copies all older log hashes before it is ready.

## Problem

The follower kept the source that answered first with any entry. One faulty aggregator that answered at once with one entry held the other three behind, and they reported an honest provider. Separately, an aggregator
rebuilt from a listing had no old hashes, so one client's old checkpoints filled its table of views.

## Options

| Option | Result |
| --- | --- |
| Ask peers only when every server fails | Rejected on paper: a provider can then starve one aggregator by answering it slowly |
| Always ask all sources | Rejected on paper: six times the bytes with 3 servers and 3 peers |
| Throughput, with a server asked every 250 ms and all sources while behind | Chosen. In the selector's virtual-time test at 4,000 entries/s, six kinds of faulty peer keep the lag under one second |

A listing cannot be raced, because one loader fills the store. Its calls share a time budget that grows with the bytes delivered, and the required rate falls only after every source has missed it.

Hashes come from `/v1/proof`: a proof with a cut at every odd index has each leaf hash, and the frontier at its start, which becomes the log's new base. A tile route would save the source some work, but released servers lack it.
The server's own backfill was not reused, because it needs the upper tiles of a snapshot.

## Found on the way

A listing of an idle log whose entries were all pruned could never finish, because it needs the last entry. An earlier test passed only while the log happened to grow. Stores now always serve their last entry.

## The stream

Pushed pages that queue during a replay are joined, so that they share one signature batch and one fsync. `BenchmarkPush`, 24 writes a page without a disk, took 2.0, 2.0 and 1.6 ms a page on 4 cores of a machine at a load
average near 80; about 55% of the replay's CPU was signature checks.
