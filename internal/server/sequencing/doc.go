// Package sequencing is the deterministic core between a replica's requests and their agreed head: rounds,
// admission, the agreement on roots and the decision to propose.
//
// A replica groups its requests into a submission. The leader orders the submissions of a round in a batch, which
// Raft commits. Each replica applies the batch, and passes the resulting head to package cosigning once most voters report the same.
//
// The core has no clock, disk, network or goroutine. Its owner calls event methods with the time on any
// monotonic scale, then [Core.TakeEffects]. Messages may be lost, repeated, delayed or reordered.
//
// # Backpressure
//
// The leader holds writes back while the fastest 2f + 1 aggregators lack more than 2,048 entries plus what they replay in 50 ms, or more
// than 64 KiB plus the bytes that they replay in 100 ms or two round trips. Every read waits for those bytes, which take about 200 ms on a
// full link of 5 Mbit/s. One request is admitted whole. It then takes half as many writes as they replay, so their lag shrinks. It takes at
// least min_write_rate a second, and 5,000 while fewer than 2f + 1 answer, or as many KiB if that is fewer writes. It asks an aggregator
// whose stream is silent for its progress once a second on another connection, and each such answer counts for 10 s. Within the window it
// spreads the writes evenly over the ticks, at up to 20,000 a second more than the recent replay rate. Reads and ticks are never held back.
// A replica whose writes have waited 500 ms admits an eighth of its usual number, and answers the rest with 429.
package sequencing
