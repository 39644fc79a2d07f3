# A canceled write stays pending if two keys need a search

**Found by** the model of the TypeScript outbox, in 2 of its first 1,800 seeds with forced deletions.

**Symptom.** A reopened client had canceled a queued write of each of two keys. One stayed `pending` until another write woke the background work.

**Cause.** One search runs at a time, for one key. The next poll found it running and went to sleep, and its end woke the background work only if its own key needed more.

**Fix.** The end of a search always wakes it. The Go SDK has one background call, which polls again by itself.

**Cost.** One empty transaction for each search.

**Test.** "the searches of several keys follow each other" in `outbox-model.test.ts`.
