# Bug: `get --proof` blamed the verdict for a read that never happened

Found by an independent, model-run test. With all servers down, it waited for 10 epochs and then said that no verdict had covered the read. Its deadline for the verdict replaced the SDK's timeout of the read, which applies only to a context without one. The command now cancels by a timer, so the read fails after 10 s with its own error. Test: `TestValueProofReportsAFailedRead`.

Reading the same code showed two more faults. `--proof ""` was ignored, and is now a usage error. The proof was written by a rename, which replaced a link, a pipe or, for root, `/dev/null`; so was a signed request of an owner policy. Both now write through such a path. Test: `TestOutputIsWrittenThroughALink`.
