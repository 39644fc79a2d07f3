# Requests for an unlisted AWS region went to `us-east-1`

**Found by** the project's own review.

**Symptom.** By reading: each request would fail there.

**Cause.** minio-go replaces an AWS endpoint's host from its own table, whose default is that region.

**Fix.** A node builds one URL at its start, without a connection, and refuses a configuration whose region is not in the host.

**Cost.** Such a region stays unusable until the library lists it.

**Tests.** `TestRegionThatTheLibraryLacksIsRefused`.
