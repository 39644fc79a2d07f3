# A deletion behind a canceled put applied twice

**Found by** an independent, model-run test of revocation, on real processes.

**Symptom.** The servers applied a put and the deletion chained behind it, and both responses were lost. The application canceled the put, or the provider refused it with 413. Another client then wrote the key, and the first client's forced copy removed that confirmed put.

**Cause.** The withdrawal moved the deletion down one version. The enforcer asked the members only about that version, which the put held, and so raised the copy's limit past the chained signature that had applied.

**Fix.** Part of [the move of forcing into the outbox](forced-deletions-in-the-outbox.md). The limit stops at the lowest version that any signature of the entry may hold, and passes one only after the members have shown its other holder.

**Cost.** One more round for each such version.

**Tests.** `TestDeletionBehindACanceledPutIsNotForcedAgain`, and the mutant `12_limit_ignores_chained_signatures`.
