# A read failed with "no leader" on two busy cores

**Found by** a model-run check of the README's commands ([independent-check.md](independent-check.md)).

**How it showed.** Beside two busy loops on two cores, `TestClientCommands` failed at its read of 16 MiB.

**Not reproduced with processes.** The same test passed 3 of 3 times beside two busy loops, on two cores that other jobs also used. A devnet beside four busy loops there wrote and read 16 MiB for two minutes.
It had several elections, and a write took up to 8 s in the last 14 of 19 rounds, none of which failed.

**Probable cause.** The SDK repeats a 503 until its deadline, and "no leader" was only its last error. A vote needs a sync, and a candidate started a new term after at most twice the election timeout.
In virtual time, voters whose syncs take 900 ms elected nobody in 10 s. Whether the failed run had this cause is not known.

**Fix.** From the third term without a leader, each term doubles the timeout, up to 8 times. The same voters then elect one within 5.3 s.

**Cost.** After several failed elections, the next one can start up to 16 election timeouts later. Votes that take longer than that still elect nobody.

**Test.** `TestVotersWithSlowSyncsElectALeader`.
