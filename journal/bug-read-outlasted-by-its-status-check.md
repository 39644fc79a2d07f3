# A read under `wait` can time out while its status check waits for paused nodes

**Found by** CI: `TestLongProofSucceedsOnceItsAttestationIsDelivered` failed once there, and in 1 of 6 repeats. **The product's part is open.**

**Symptom.** With two of four aggregators and every validator paused, a new session's `get --confirmation wait` failed as unconfirmed after 10 s. It should have returned the provider's answer, marked as unconfirmed. Other reads took 4.8 to 9.1 s, depending on which members they asked first.

**Likely cause,** which the core's test reproduces. A paused member accepts connections and completes no handshake, so the session takes the members for overloaded. Its check then gives the last member and each of three validators a quarter to half of an epoch, and the read returns only when the check has ended.

**A wrong guess.** [A change of the relay](bug-overloaded-relay-reports-an-outage.md) looked like the cause, because 2 of 60 reads failed with it and none without. The test failed again after that change was undone.

**Why it stays.** Those turns keep 108,000 sessions from dialing a quorum of validators [in a withholding](outage-recovery.md), and a client cannot tell a pause from that overload. Returning before the check ends would let a provider hide a final conviction from a new session. The read fails closed. It was seen with more than f aggregators and the ledger down at once, and an overload of both would look the same.

**Tests.** `TestCheckEndsWithinACallWhileMembersAndValidatorsArePaused` is the expected failure. The test of the proof needs that read only to get an attestation that is not covered. It now pauses the validators after the read, and its proof starts with the same nodes paused as before.
