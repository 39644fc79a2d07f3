# Object storage

**Decision.** Large values go to the local disk first and are uploaded in the background, to one prefix, without deletion. A request times out only when idle, and uploads back off after a failure.

A fixed timeout of 20 s let eight uploads of 16 MiB on one 3 MB/s link all fail for ever. Uploading one at a time would only have moved that limit to 0.8 MB/s. Skipping the upload when the preceding read is refused was rejected, because AWS refuses
a missing object without `s3:ListBucket`. Both fixes were tested in virtual time against an in-memory service, not on a real slow link.

## Problem

Large values and the history that retention deletes should be able to live in an S3-compatible bucket. The store's `BlobStore.Put` runs
inside the application of a Raft batch, under the writer's lock, and so does `Delete`. A bucket behind that interface would put its
latency into every tick, and an outage would stop the cluster.

## Options

Only the chosen design was built. The others were rejected by reading the code, without measurements.

| Option | Why not |
| --- | --- |
| `Put` straight to the bucket | Every replica's tick waits for it |
| Upload at admission, and replicate only the hash | Large writes fail during an outage, and a receipt then depends on the bucket's durability at once |
| A prefix per replica, with deletion of superseded values | Three copies, and archived entries would point at deleted values |
| One shared prefix, with deletion | A lagging replica may still need what another deletes, and a late delete can race with a new write of the same bytes |
| **Local disk first, background upload, one shared prefix, no deletion** | Chosen. It costs one download per replica and object, and superseded large values stay for ever |

An object's name determines its content, so three replicas can upload it without coordination. Each first reads the object; if that is
valid it uploads nothing, and otherwise it uploads and reads back. The same path repairs a damaged object.

Archives are aligned runs of 1,024 entries for the same reason. 4,096 would make a quarter of the requests, but 140 MB per object in the worst case
instead of 35 MB. The links between a key's versions are left out, since only `FindWrite` uses them, on the write path.

## What the first reading missed

- The store reports a value with the wrong hash as `ErrCorrupt`, on which a replica exits. With a shared bucket, one bad object and one
  export would have stopped all three. The bucket now checks the hash first and returns a plain refusal.
- Pages of entries had 16 slots. Sixteen mirrors waiting for the bucket would have starved the aggregators, and epochs would have gone
  `unverified`. Pages with values or from the archive have their own 16.
- A snapshot carried every large value, so it would have needed the bucket, and one missing object would have blocked every recovery. It now names the bucket instead.

## Testing with SeaweedFS 4.18

- The first subtest took 14 to 20 s whichever it was. The guess that pausing the process caused it was wrong, and so was the guess that the master's Raft
  library did. The log showed the master waiting 2.5 s per volume, but one volume per collection did not end the delay either. It then showed the first concurrent
  uploads failing with "the client connection is closing". The tests now repeat a failed upload, as a server does.
- A test that replaced an object with stale bytes still read the right value: an earlier page of the archive had put it in the replica's cache.
  The test restarts the servers first.
