# `verify` panicked on a state proof with over 256 siblings

**Found by** the generator of `TestLongNodesSurviveBoundaryMessages`, whose own encoding panicked.

**Symptom.** An index was out of range in `StateProof.Code`. `verify` encodes the receipt of a JSON file before any limit applies, so a file could cause the same.

**Cause.** The codec enforces limits only while decoding, and this encoder sets one bit for each sibling in a bitmap of 256.

**Fix.** The encoder stops after an excessive count, which the decoder then refuses.

**Cost.** None.

**Tests.** `TestAttestationFileFollowsTheRulesOfAClient`.
