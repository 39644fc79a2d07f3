# Independent checks of the fixes after the fourth release

Seven independent, model-run tests used the unchanged programs as separate processes. Three tested the release, and four read a group of fixes and tried to break it. Each find has its own entry or is a [known issue](../docs/known-issues.md).

| Subject | Finds | The worst |
| --- | --- | --- |
| The release's core | 9 | With aggregators 260 ms away, one stall of 5 s started an outage that did not end |
| Its clients | 11 | A batch of the owner's online key applied out of order |
| Its operators' tools | 8 | `migrate` advised a flag that deleted 100 saved values |
| Fixes of storage, the audit and the commands | 5, of which 3 were new | `revoke --delete-records` deleted the new key's writes |
| Fixes of the SDKs' deletions | 5, of which 1 was new | A deletion whose call had ended removed a later put |
| Fixes of the aggregators' deletions and of restores | 4, of which 1 was new | A bulk deletion could not resume on a link of 100 ms |
| The repairs of those | 2, of which at least 1 was new | The repair of the first made a deletion unforceable |

**What the models missed.** Both outbox models passed tens of thousands of seeds with the lost put in them. Their members never had an unconfirmed holder, although the same change had given the real members that answer. With it, the Go model failed at seed 4. A model needs each new answer of the code that it stands for.

## The record of deletions

Five runs at `70da3fe3` had 119,081 calls: 99,430 from Go, 17,296 from Node.js and 2,355 from Chromium. Of those, 40,594 were deletions, and 1,197 entries were forced. The faults were a refusing provider, killed and paused nodes and clients, failing signers and stores, revocations and two migrations. The cores were saturated, so about a third of the calls failed.

The checker shares no code with the product, and found 240 of 240 planted violations. No operation applied twice, out of order, after a definite error or after a cancellation. It got three exemptions after its first reports, among them 25 deletions that failed around their publisher's revocation and whose records stayed. 16 TypeScript writes were still pending after 20 s.

Two more histories at `f2aaa009` had 20,014 calls. In one, three deletions across a migration took about 18 s, against a target of 15.

## Leads without a test

- A conditional copy is valid over any lower version, so it may ignore its condition if the server abandons the proposal that the members have shown.
- A deletion that is signed under an outdated, cached registration, and whose call ends early, is never forced.
- The deletions that repeat voided ones are conditional, so the owner's own refused write may keep them from being forced.
- A rebuilt aggregator is ready before it has adopted the whole backlog of deletions.
- One of six short histories had a receipted write that no log lists. Another such write had been replayed by a migration; this one was not examined.
- 48,000 seeds of the TypeScript model gave 20 `superseded` outcomes that were not read. One run under heavy load missed a rejection in `confirmation.test.ts`.
- `import` publishes a file of mode 0644 in a directory of mode 0700.
- `initial-state.bin` keeps deleted values for ever.
- With little memory, eight slow downloads may make the gateway refuse a value above 8 KiB.

## Changed fault tests

An independent, model-run review compared each with the test that it had replaced.

| Change | Result |
| --- | --- |
| The checker's `isOverlappingCopy` | Weaker. It let one deletion explain two skips, and accepted a put at the version of a failed deletion after a gap. Both are refused again, and have a case |
| The gateway's count of fallback reads, 3 instead of 2 | As strict: the third is the index page of the deleted key. The match is now exact, where 30 would have passed |
| The simulator's `applyLoad` | Weaker than the rule. It allowed a missing value if any signed write replaced it; that write must now be saved. None of 650 seeds reached that case, so `TestOnlyAWriteThatASavedOneReplacesIsLoadedWithoutItsValue` is what tests the rule |
| The outbox model's exemption for a pruned chained version | As strict as it can be: that signature may have applied, and the exemption needs a forced copy |
| Its exemption for a revoked deletion with a copy | Weaker. It also skipped the check that no earlier log had saved the write, which now comes first |
| `HasAppliedTerm` in the status of the sequencing tests | As strict. It keeps their divergence checks active, and `TestReplicaIsOutvotedOnlyInTheLeadersHistory` has the other case |
| `getStatus` of the aggregators' tests | Weaker. It retried after any failure, even a closed port or invalid JSON. It now retries only status 503 |
