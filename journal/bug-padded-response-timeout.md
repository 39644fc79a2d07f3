# A provider can prolong a call that has no deadline

Known from the project's own list of bounds. The default timeout restarts while a response arrives at 16 KiB/s, so 16 MiB of padding held a call for 15 minutes in a test.

## Writes: fixed

No valid response to a write has over 512 KiB, so in both SDKs further bytes no longer postpone the timeout.

## Reads without values: fixed

The read before a write, and the gateway's check of its cache, ask for records alone, yet padding prolonged them too. Both SDKs now count 512 KiB and 10 KiB per key of such a response.

## Reads of values: open

A record signs its value's hash and not its size. Until the last byte, a client therefore cannot tell padding from a value of 16 MiB on a slow link, which the SDKs promise to download.
Checking the structure while it arrives does not help, because the padding can be the value's own bytes, which only the final hash refutes.
An attempt with a fixed bound, which counted only the first 800 KB of a transfer, passed the test of padding. It failed `TestTransferThatMakesProgressIsNeitherHedgedNorCutOff` and `TestHedgedDownloadsThatShareAFastEnoughLinkDoNotTimeOut`, and so that promise.
A signed size would change every publisher's signature. No answer is wrong, and a caller's own deadline is never extended.

With the fallback, a read that has lasted 2 s also goes to the aggregators, and the first result wins. That also covers a provider that answers the probes and withholds the value.
Hedging only a download without progress would spare a slow link the second copy, but padding is progress.

## Tests

`TestPaddedResponseDoesNotProlongAWrite`, `TestPaddedResponseDoesNotProlongAReadWithoutValues`, and `TestPaddedResponseDoesNotProlongARead`, which is expected to fail. `sdk/typescript/test/overload.test.ts` has all three.
