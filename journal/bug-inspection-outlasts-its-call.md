# On a slow link, one earlier write blocked its key for good

**Found by** an independent, model-run test of the clients.

**Symptom.** At a round trip of 600 ms, every deletion of a key timed out behind an earlier write whose key had 12 later versions, or whose log had a successor.

**Cause.** Deciding that write took more round trips in sequence than fit the timeout, and each attempt started anew. The client fetched up to 17 holders in turn, asked all nodes in turn for a missing one, and did so three times.

**Fix.** Both SDKs fetch 17 holders at once, and ask all other nodes at once when the first lacks the entry. A write for an earlier log is `superseded` after one search.

**Cost.** Holders below a pruned one are queried in vain.

**Tests.** `TestHoldersAreQueriedConcurrently` and `outbox-model.test.ts`.
