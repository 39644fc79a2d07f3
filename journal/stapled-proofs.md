# Proving a value offline

An installer without a network needs the value, a verdict on its log, and a time at which it was still current.

| Source of the time | Flaw |
| --- | --- |
| The entry's timestamp | The provider chooses it |
| The verdict's block | A retired log stays `consistent`, so an old read would get ever newer verdicts |
| A final block's hash in the read's nonce | An idle ledger's headers hold nothing secret. Whoever predicts one can read before a revocation, and present the proof as newer afterwards |
| That block's finality proof in the nonce (chosen) | None known: it has signatures of honest validators, made after the block's slot |

The read's tick is in the audited log and contains the nonce, so it follows every write that was confirmed before that block. The contract freezes the commitments of a retired log, so no later read of one is audited.

The file is binary. JSON doubles every hash, and would state each field twice, as verdict files do.
