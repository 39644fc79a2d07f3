# The size of the TypeScript bundle

**Decision.** The whole SDK with its dependency is 39,966 bytes, minified by esbuild and gzipped, against a limit of 40,000. The package has short internal property names and source maps,
its own SHA-256 and SHA-512, and no IndexedDB wrapper. No feature or error message was removed.

## Problem

Confirmation, routing and edges took the bundle to 44,926 bytes, and the test's limit was raised. The relayed configuration and the shorter view query made that 45,444. No module is above 7%.

## Options

| Change | Bytes saved by itself | Outcome |
| --- | --- | --- |
| `sha2.ts` for `@noble/hashes`, whose streaming classes and argument checks the SDK does not use | 2,634 | Kept |
| Short internal property names | 1,270 | Kept, for the members of classes and interfaces |
| Also the names that occur in a platform's declarations, unless the SDK uses those | 225 more | Too easy to get wrong |
| Also the fields of codecs | 740 more, at most | They appear in JSON and in error messages |
| No `idb` | 1,036, less its replacement | Kept |
| The hexadecimal helpers of `@noble/ed25519`, which were in the bundle twice | 287, at most | Kept |
| terser or swc for esbuild | 1,127 or 1,513 | No. The application chooses the minifier, so only the measurement would change |
| Loading the write path on demand | Not built | The total stays, and an offline page could not load it |

With both libraries kept, short names and swc gave 42,464 bytes, and 41,432 without `idb`. So the limit and a library's SHA-2 exclude each other.
A test compares both hashes with OpenSSL at every length below 600 bytes and at three longer ones, and the Go vectors cover them too.

| CPU time in Node.js 20, three runs, µs | `@noble/hashes` | `sha2.ts` |
| --- | --- | --- |
| SHA-256 of 65 bytes | 1.4; 1.6; 1.7 | 2.0; 2.0; 1.9 |
| SHA-256 of 4 KiB | 40; 43; 41 | 52; 52; 52 |
| SHA-512 of 200 bytes | 12; 6; 5 | 247; 230; 250 |

SHA-512 uses `BigInt`. It runs a few times for each attestation, and for a verification only if WebCrypto does not accept the signature.

## What went wrong

- I expected 3 KB from short names. gzip had already removed most of the repetition.
- The first list of internal names included `Host`, a key of the proxy tunnel's headers. Keys that only object literals declare now keep their names.
  The browser tests run the shortened code. The Node.js tests of clients, writes, cheats, proxies and verdict files passed once against `dist`.
- After `commit()`, Firefox reports a `ConstraintError` only on the request, and an `AbortError` on the transaction. The Firefox test found that.
