# Bug: `watch` never attested, and its state grew by 0.7 GB a day

Found by two independent, model-run tests. The commands open their client with `ManualAttestation`, because they attest once when they end, and `watch` never ends. Only attested operations are pruned, so its calls would have failed after about 25 days.

**Fix.** `watch` uses the SDK's schedule, and keeps 1,000 operations in place of 100,000, since its reads only fetch the log's head. It also says what it waits for if another run holds its state directory, as the other commands do.

Tests: `TestRunningWatchAttests`, `TestSecondWatchSaysWhatItAwaits`.
