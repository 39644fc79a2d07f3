# Bug: three reports omitted their cause

Found by independent, model-run tests.

| Report | Cause | Fix | Test |
| --- | --- | --- | --- |
| A long command announced an earlier run's write, and never its outcome | It looked the write up at its end, when the outbox had archived it | It follows the writes' state changes | `TestLongRunReportsAWriteThatHasLeftTheOutbox` |
| `put` with another genesis file said "unavailable" while no server was ready | Only a server's answer revealed the mismatch | After that error, the command asks the ledger for up to 2 s. The first attempt used `GetProgress`, which asks the aggregators first and did not finish in that time | `TestWriteNamesAGenesisMismatchWithoutServers` |
| With 3 of 7 validators down, the diagnosis was the warning "A validator is down" for over 20 s | A stall was reported only once finality lagged by twice the depth, and the remaining validators make few blocks | Without a quorum, a lag of two blocks is a stall. The count alone would raise a critical alarm whenever the observer is cut off | `TestDiagnosisNamesTheCause` |
