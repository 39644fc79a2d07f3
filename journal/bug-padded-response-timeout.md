# A provider can prolong a call that has no deadline

Known from the project's own list of bounds. The default timeout restarts while a response arrives at 16 KiB/s, so 16 MiB of padding held a call for 15 minutes in a test.

## Writes: fixed

No valid response to a write has over 512 KiB, so in both SDKs further bytes no longer postpone the timeout.

## Reads: open

A record signs its value's hash and not its size. Until the last byte, a client therefore cannot tell padding from a value of 16 MiB on a slow link, which the SDKs promise to download.
A fixed bound would break that promise, and a signed size would change every publisher's signature. No answer is wrong, and a caller's own deadline is never extended.

## Tests

`TestPaddedResponseDoesNotProlongAWrite`, and `TestPaddedResponseDoesNotProlongARead`, which is expected to fail. `sdk/typescript/test/overload.test.ts` has both.
