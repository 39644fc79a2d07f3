# Bug: the first batch of an online key applied out of order

Found by an independent, model-run test of the clients, without a fault. A batch wrote one key 20 times and then deleted it, beside another write. Every mutation succeeded, but the first put applied last, so the deleted key came back, for 15 of 15 new clients.

**Cause.** A client learns that its key is the online key only after a refusal. `WriteBatch` repeated the refused mutations after the whole batch. Meanwhile the other call had learned it, so the later mutations had applied.

**Fix.** Each request's refused mutations are repeated before the next request, and a request has at most one mutation of a key. Looking the key up before the first write was rejected, because every publisher without `Publisher` would then dial the aggregators.

**Remaining.** Two overlapping calls of one key can still swap while a new client learns this, because the repeat is a new call of the outbox.

Test: `TestFirstBatchOfAnOnlineKeyAppliesInOrder`.
