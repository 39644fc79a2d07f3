# Bug: under `require`, a victim that reached no member attested an epoch late

**Found by** a review of the [rule that spares a withholding its boundary queries](auditor-dials.md).

**Cause.** A view counted as unconfirmed only once its report had ended, and a report that reaches nobody never ends. The session attested after 30 s and posted after up to 8.5 s more, so its verdict could take over 2 epochs.

**Fix.** If f + 1 members accept no connection and no honest one is known to have the view, the session attests a quarter of an epoch after the read, without a boundary query. If 2f + 1 accept none, the others cannot postpone the post by feigning an overload.
`fetch` shows no dial, so the TypeScript SDK does this after f + 1 failures unless a member has responded.

**Cost.** In a withholding, a browser whose report has had no response for 7.5 s attests and posts too. That was not measured.

**Limit.** If connections are accepted and no handshake ends, the session cannot tell that from an overload, in which the posts of all sessions would stop the validators. Test: `TestRequiredViewGoesToTheLedgerEarlyIfNoHandshakeEnds`.

Tests: `TestRequiredViewThatReachesNoMemberGoesToTheLedgerEarly`, `TestRequiredViewAtOverloadedMembersStartsNoEarlyAttestation`, `report-pacing.test.ts`.
