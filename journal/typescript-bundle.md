# The size of the TypeScript bundle

**Decision.** The whole SDK with its dependencies is **42,654 bytes**, minified by esbuild and gzipped, against a target of 40,000. The package has short internal property names, source maps and no IndexedDB wrapper.
A SHA-2 of our own met the target with 34 bytes to spare, and was withdrawn: every proof and signature depends on those hashes, so they come from an audited library.

## Problem

Confirmation, routing and edges took the bundle to 44,926 bytes, and the test's limit was raised. The relayed configuration and the shorter view query made that 45,444. No module is above 7%.

## Options

| Change | Bytes saved by itself | Outcome |
| --- | --- | --- |
| `sha2.ts` for `@noble/hashes`, whose streaming classes and argument checks the SDK does not use | 2,634 | Withdrawn |
| Short internal property names | 1,270 | Kept, for the members of classes and interfaces |
| Also the names that occur in a platform's declarations, unless the SDK uses those | 225 more | Too easy to get wrong |
| Also the fields of codecs | 740 more, at most | They appear in JSON and in error messages |
| No `idb` | 1,036, less its replacement | Kept |
| The hexadecimal helpers of `@noble/ed25519`, which were in the bundle twice | 287, at most | Kept |
| terser or swc for esbuild | 1,127 or 1,513 | No. The application chooses the minifier, so only the measurement would change |
| Loading the write path on demand | Not built | The total stays, and an offline page could not load it |

With both libraries kept, short names and swc gave 42,464 bytes, and 41,432 without `idb`. So the limit and a library's SHA-2 exclude each other.

| CPU time in Node.js 20, three runs, µs | `@noble/hashes` | `sha2.ts` |
| --- | --- | --- |
| SHA-256 of 65 bytes | 1.4; 1.6; 1.7 | 2.0; 2.0; 1.9 |
| SHA-256 of 4 KiB | 40; 43; 41 | 52; 52; 52 |
| SHA-512 of 200 bytes | 12; 6; 5 | 247; 230; 250 |

That SHA-512 used `BigInt`.

## What went wrong

- I expected 3 KB from short names. gzip had already removed most of the repetition.
- The first list of internal names included `Host`, a key of the proxy tunnel's headers. Keys that only object literals declare now keep their names.
  The browser tests run the shortened code. The Node.js tests of clients, writes, cheats, proxies and verdict files passed once against `dist`.
- After `commit()`, Firefox reports a `ConstraintError` only on the request, and an `AbortError` on the transaction. The Firefox test found that.
