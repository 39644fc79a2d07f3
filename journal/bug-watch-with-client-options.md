# `watch` failed under two client options

Found by an independent, model-run test.

With `fallback: aggregators`, an outage of the provider gave the probe read a result without a head. `watch` took its cursor for invalid, exited, and advised deleting it, which would have skipped changes.
With `confirmation: background`, it retried without end and reported nothing. `history` makes the same read.

That read now always goes to the provider under `require`.
