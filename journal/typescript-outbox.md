# The TypeScript outbox as a port of the Go core

**Decision.** `src/client/outbox` is a port of `internal/client/outbox`, and replays its traces. Each event runs in an optimistic transaction on the store that all tabs share.
The bundle grew from 51,198 to about 55,800 bytes, gzipped. I had expected it to shrink.

## Problem

The two SDKs had separate implementations of the write order, so each fix had to be found twice. The Go core assumes that it owns its store and that signing is synchronous. Neither holds in a browser.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| Several tabs | One tab owns the outbox, under a Web Lock | Not built. A frozen tab or a dialog would block all others, and a custom `Store` has no lock |
| | Apply events at once, and merge at the commit | Not built. Two tabs could give one version to different writes, and the core would already have acted on its own |
| | Load the other tabs' records, apply the events, and commit if the revision is unchanged. Otherwise undo and repeat | Kept. A request starts only after its commit, so the port needs no `Committed` or `CommitFailed` event. The trace test adds those |
| Undo | Copy every write before each transaction | 15 to 18 ms of CPU per put, against 5 to 7 ms before: 1,500 puts, 16 at a time, on a busy machine, three alternating runs |
| | Copy confirmed, saved and archived writes only in the events that change them | Kept: 10 to 12 ms, against 5 to 8 ms before. Each transaction still copied the index of all writes. The trace test applies and undoes each event before it replays it |
| | Also keep only the changed entries of the index, and copy the archive at its first change | Kept. Its CPU time is not measured. Each transaction still copies the array of listed writes and the fields of up to 256 finished ones |
| Signing | Wait for the signer inside the transaction | Not built. A signer that prompts the user would block every key |
| | Undo the poll that lacks a signature, sign, and repeat it | Kept |
| Resending | One background call with batches, as in Go | Not built. A request that hangs must delay no other key, so eight background calls share the rounds, with one write each |

## What went wrong

- The first savepoint missed a write that was saved and removed while its request still ran. Undoing each event of the traces found that.
- The model with three tabs found a flaw in both cores. A write that waits for its signer fails if it blocks another signer's write, and a revoked signer could use that rule. It now needs the owner or a registered signer.
- A refusal that one tab had recorded survived another tab's new signature of that write, and failed it.
- Vite's production build of the example page inlined `loadRecords` as `let e = t, t = ...`, so `Client.open` threw. The package test found that. The call is now indirect.
- Two Go tests put one key into a call several times, which the core does not allow. Their traces sent the same write repeatedly in one request.
- The port is larger because it has rules that the old outbox lacked, such as the resumable search of copied stores, and because transactions and traces need explicit state where the old code used `await`. I did not measure the parts.
