# A relay with old progress records holds a saved write

**Found by** an independent, model-run test with a dishonest provider.

**How it showed.** The relay answered each poll with the oldest record that the client had not seen. With 100 s of history, `WaitForWrite` of the Go SDK still waited after 90 s for a write that was saved after 8.

**Cause.** The poller stayed with any source that gave a later record. The relays [had this bug too](bug-relay-old-progress.md), and the TypeScript SDK already guarded against it.

**Fix.** While records keep arriving, a poller asks f + 1 aggregators twice an epoch and continues after their latest record. The TypeScript SDK did so once an epoch, and now does it as often.

Comparing a record's block with the local clock would cost no request, but a clock that is behind would restore the delay. Comparing the ledger's pace with the elapsed time fails, because history can be replayed in real time.

**Test.** `TestRelayWithOldRecordsDoesNotHoldASavedWrite`.

**Cost.** f + 1 small calls every 15 s for a process that has waited for that long. A provider can still delay `saved` by those 15 s.
