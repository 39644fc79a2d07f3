# A receipt from `status` was never audited

**Found by** an independent, model-run test of the audit's guards.

**Symptom.** The provider answered `status KEY --version N` from a private branch. The command printed `receipted`, even under `require`. The revocation was later `dropped`, and every epoch stayed `consistent`.

**Cause.** `GetWriteStatus` verified the checkpoint of a `/v1/proof` response and kept only its head. The checkpoint never reached the session, so it was neither confirmed nor attested.

**Fix.** An entry beyond the saved head is now proven under the view of an ordinary read. The policy applies to that read, and its view is attested, so a commitment that drops the write conflicts with it.

These are the places in clients and commands that verify a server's checkpoint:

| Place | What happens to the checkpoint |
| --- | --- |
| Go `session.Call.VerifyRead` and `VerifyWrite`; TypeScript `verifyRead` and `verifyWrite` | It becomes a view: confirmed or attested |
| Go `session.Call.Reject`; TypeScript `Exchanger` for a rejected response | It is attested as an unlinked view |
| Evidence in a view answer, in both SDKs | An aggregator has it already, and the query goes on to f + 1 of them |
| `verify`, in both languages | Offline. The file has a final verdict |
| `mirror`, when it fetches a page | Its entries stay pending until the ledger's state covers them |
| `mirror.Remote.FetchSize` | Only the size is used, as a target to wait for |

**Cost.** The status of a write that is not saved takes one more read and one more request.

**Test.** `TestReceiptFromWriteStatusIsConfirmedOrAttested`.
