# One message from a peer could end a server

**Found by** the seeded test of boundary messages, once it covered the peer ports.

**Symptom.** A server panicked on a request for proposals with term 0 and an index beyond its log. In a deterministic test, the Raft library also panicked on six types of message in the current term: an empty proposal, a read request, a transfer of leadership sent to a follower, an append with misnumbered entries, and a heartbeat or its response with a short context. Each needs the key of a peer, and no correct replica is known to send one.

**Cause.** `ListProposals` took the term 0 of a missing index for a match. Raft messages reached the library after checks of their sender, recipient and term only.

**Fix.** A missing index has no proposals. A replica drops the types of Raft message that no replica sends, those malformed ones, and an acknowledgment beyond the leader's log. Raft still believes a well-formed false claim, as it tolerates crashes and not lies; the audit covers those.

**Cost.** One pass over the entries of each append.

**Tests.** `TestLongPeerPortsSurviveBoundaryMessages`, `TestPositionBeyondTheLogHasNoProposals` and `TestReplicasSurviveBoundaryMessagesOfTheirTerm`. `TestBoundaryMessagesCoverEveryRoute` fails for a route without a generator. The generated blocks of a validator have no valid signature.
