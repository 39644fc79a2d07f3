# A value proof showed a replaced owner key's write

**Found by** an independent, model-run test with a faulty provider, on real processes.

**Symptom.** The provider never stored a new owner policy, and signed without cosignatures. Ten seconds after the policy was final, the thief overwrote a key. `tallyrod verify` accepted a proof of that value, although the write was neither confirmed nor saved.

**Cause.** A suspended member still reports `ok`, in the form that saves nothing, so a `consistent` verdict covers the entry. Only the proof's builder waited for the saved size, and the thief can be the builder. The entries behind a withheld deletion had the same gap while a member had a backlog.

**Fix.** The proof also has the Progress record that follows the verdict, and both verifiers require that it has saved the read.

| Rejected | Reason |
| --- | --- |
| Members withhold `ok` | It would fix old verifiers too. But a provider could then avoid every verdict by withholding a policy, or a server that cannot know the policy would be accused |
| The contract limits the audited head to the saved one | New ledger rules, and a verdict must cover every attested view |
| Accepting a proof without the record | The thief chooses the format |

**Test.** `TestValueProofNeedsASavedRead`, and the same vectors in `verify.test.ts`.

**Cost.** One more record proof in the file. The fourth release's verifiers refuse the new proofs.

## Proofs of the fourth release

The first version of the fix could not decode them, which that release's fixture showed at once. Stored data must open, but no verifier can tell an old proof from one that a thief writes in the old format today.

| Option | Assessment |
| --- | --- |
| Mark the unsafe verdicts on the ledger, and accept the others | A `consistent` verdict has no spare field, and earlier clients refuse any other layout |
| Accept the old format if its block precedes a fixed date | Each installation upgrades on another day |
| Run every check of the old format, and accept it only on request (chosen) | The default is safe, and an archived proof stays verifiable. Version 1 exports have the same rule |
