# Process tests take 2.2 GB per node under the race detector

**Found by** a search for the cause of an intermittent CI failure. That memory caused that failure is not shown.

**How it showed.** With `-race` and CI's `GORACE`, each server and aggregator of a process test had 2.2 GB resident.
A migration test starts up to 16 nodes with such a heap, and CI ran four tests at once.

**Cause.** A node allocates 1 GB at its start and does not touch it. With `clear_shadow_mmap_threshold=1000000000`
the detector writes the shadow memory of these allocations, which is twice as large.

**Failed attempt.** A threshold of 200 MB left 1.7 GB, because most of the allocation is in chunks of 32 MB.

**Fix.** A race build allocates 32 MB instead (`cmd/tallyrod/node_heap_race.go`). The same roles then had 0.12 to 0.39 GB in one sample.

**Cost.** None for other builds.

**Test.** None; the figures are from `ps` during `go test -race ./cmd/tallyrod`.
