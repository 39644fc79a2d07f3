# Slow anonymous downloads made an honest provider `unverified`

**Found by** an independent, model-run test of the network layer.

**Symptom.** With 151 slow downloads on each server, every page of over 512 KiB that an aggregator requested got 429.

**Cause.** Small anonymous responses and registered nodes each had a reserve above one shared count, so both had the same 64 MiB. Request bytes had the same mistake.

**Fix.** Registered nodes have counts of their own, and are admitted while those are within the reserve. Raising their limit would not do: responses under 16 KiB are always admitted, so anonymous callers can pass any shared limit.

**Cost.** A node can hold 64 MiB more of requests, and as much of responses.

**Tests.** `TestAnonymousCallersCannotUseTheReserveOfRegisteredNodes`.
