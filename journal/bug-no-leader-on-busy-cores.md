# A read failed with "no leader" on two busy cores

**Found by** a model-run check of the README's commands ([independent-check.md](independent-check.md)).

**How it showed.** Beside two busy loops on two cores, `TestClientCommands` failed at its read of 16 MiB.

**Not reproduced, so the cause is unknown.** The same test passed 3 of 3 times beside two busy loops, on two cores that other jobs also used. A devnet beside four busy loops there wrote and read 16 MiB for two minutes.
It had several elections, and a write took up to 8 s in the last 14 of 19 rounds, none of which failed. No timeout was changed.

**Test.** None shows it.
