# TypeScript SDK

**Decision.** Go-generated vectors keep the SDK compatible, all tabs share one stored state, and a closing page signs its attestation synchronously.
[typescript-confirmation.md](typescript-confirmation.md) has the later changes to transactions, receipts and the size limit.

The SDK had to judge every byte as the Go code does, in under 40 KB, in a page that can be closed at any moment and opened twice.

## Staying compatible

It was written from `docs/protocol.md` and the Go source side by side, so it is not a clean-room test of that page. The page lacked what is now
in it: strings that are not UTF-8, the canonical forms of bitmaps and batch paths, the outcome of a refused write, when a client fails closed,
receipts on another branch, how to follow a configuration with the contract state's layout, and the exact JSON of a verdict file.

The vectors use the Go code as an oracle. For each valid message they list which inversions of the lowest and highest bit of each byte Go still
accepts, and the TypeScript test must find the same set. The first run agreed everywhere. Within 15 minutes the staleness test caught a real change:
a new field in the contract state, without which every read of the ledger's state failed.

That incident shows a weakness. A client decodes the whole contract state to find a new configuration, so that layout is now a public format. The
alternative, a route that proves the latest configuration record, needs a freshness argument and something else for direct receipts; it was not built.
`/v1/ledger/final` gained the zero hash for the latest block, because the route for the latest hash also returns up to 1 MiB of blocks.

Comparing JSON rules found that the Go decoder accepted trailing data that starts with a closing bracket. That is fixed.

## Several tabs

| Option | Judgment |
| --- | --- |
| one identity per tab | a closed tab's session needs an owner election, and one tab could be rolled back behind another |
| a leader tab with Web Locks | every read is forwarded, and a frozen leader stalls the others |
| one stored state, changed in IndexedDB transactions | chosen. No tab owns anything, and concurrent operations share a transaction |

Only the last was built. A strict transaction took 5 to 7 ms in Chromium, about half of a small read. Relaxed durability was not tried: a power
failure would lose the view of a value that the application has used.

## Closing a tab

The plan was to sign an attestation after every operation, so that `pagehide` only has to send it. Noble signs synchronously and Ed25519 is
deterministic, so the handler signs instead: no cost per read, and the next session produces the same bytes from the stored state. This is why the
attestation key is a stored seed and not a non-extractable WebCrypto key, whose signing is asynchronous. With the keepalive requests removed, the
browser test times out waiting for the conviction.

## Speed

Three alternating runs of `npm run benchmark` for each variant, on a 32-core VM whose load average was 40 to 200. Medians in ms, in run order.

| Variant | Node get 64 B | Chromium get 64 B | Node get 16 MiB | Chromium get 16 MiB |
| --- | --- | --- | --- | --- |
| as committed | 6.2, 7.1, 13.0 | 10.2, 13.4, 16.9 | 79, 122, 129 | 118, 124, 197 |
| signatures by noble only | 9.8, 13.0, 14.5 | 12.7, 14.9, 20.8 | 96, 95, 169 | 126, 136, 170 |
| values hashed by noble only | 5.2, 7.5, 11.7 | 8.4, 14.1, 19.5 | 181, 233, 515 | 242, 217, 466 |

- WebCrypto for values from 8 KiB halves a large read, the worst gap, and keeps the hash off the main thread.
- WebCrypto for signatures saves 1.5 to 6 ms of a small read; each run was faster than its neighbor, but the ranges overlap. Only its acceptance is
  trusted, and only for a scalar below 2^252; noble decides the rest, so the rule stays ZIP-215.

**A wrong guess.** The first benchmark showed a 16 MiB put at 1,300 ms in Chromium against 495 ms in Node.js. In the page, `fetch` took 951 to 1,023 ms
with an array and 108 to 381 ms with a `Blob`, so large bodies became Blobs, and the put fell to 520 ms. Without Playwright attached, both forms take
72 to 109 ms: the cost was the DevTools session copying the body. The change was reverted, and the benchmark starts Chromium by itself.

Of a large put in Chromium, the IndexedDB write of the value takes 114 to 185 ms, the upload about 80 ms and the hash about 25 ms. The write must be
durable before it is sent, so these were not overlapped.

## Installing from git

`npm install git+file://...#::path:sdk/typescript` fails in npm 11.19, which looks for `package.json` at the repository root. The repository root now has
a `package.json` for that.

## Review against the Go SDK

All of `src/` was read. The verification code was compared with `protocol/` function by function, except `merkle.ts`, `trie.ts`, `attestation.ts` and the record layouts, for which
the limits were compared and the vectors stand in. The schedule, delivery, view and refusal logic was compared with `client/`. No verification rule differed.

| Mismatch | Effect | Fix |
| --- | --- | --- |
| `confirmation_depth` above 512 was accepted | A genesis file that no validator runs | Refused; the vectors have 512 and 513 |
| `start_time` went through `Date.parse` | A time without an offset gave a ledger ID that depended on the time zone, and February 30 was accepted | RFC 3339 only. URLs are parsed too |
| A 429 started the next node, like any failure | One shed request was offered to all replicas | One spare node, as in Go: 2 of 12 in the test |
| The views of concurrent requests were all attested | About 100 bytes each, beyond the 400-byte target | One proof links them first. A hidden page and the next session do not link, so that they repeat the keepalive request's bytes |
| `openClient` passed a missing file's own error through | Not a `TallyrodError`, unlike the documentation | `invalid`, with the option's name |
| `store/` and `client/` imported each other; two types were named `Mutation`; five copies wrapped an error, and six named a version; the schedule kept state in module-level `WeakMap`s | | `concurrency/`; one helper each; `ScheduleState` |

| Checked and left | Finding |
| --- | --- |
| Ed25519 | noble 3.3's source decodes both points leniently, hashes the original bytes, requires a reduced scalar and uses the cofactored equation, which is ZIP-215. The 48 edge-case vectors had run only with Node's WebCrypto; they now also run in Chromium, and agree |
| Keepalive quota | 64 KiB of bodies in flight, known from a quotation of the Fetch standard. Three attestations of 16 views to 10 aggregators take about 55 KB. During a handover between two such groups the older ones are refused and wait in the store; the newest goes first |
| IndexedDB | `durability: "strict"` is a hint, available in all browsers since May 2024 (MDN). The documentation says so |
| Receipts of a closed page | The next session already uploaded them, but nothing tested it. The browser test now requires a second conviction that names the key. Uploading from `pagehide` was not tried: an aggregator takes receipts only after it has asked for them |

## The previous value of a put

A `tallyrod put` of 16 MiB was reported at 0.9 s, against about 0.5 s in this SDK's benchmark, which writes new keys. Both SDKs read a key to learn its version,
and so downloaded and hashed the whole previous value. A `known_version` of 2^53 − 1 now asks for the record alone; no layout changed. It also removed the Go SDK's
halving of a batch whose old values exceeded one response.

`tallyrod put` of 16 MiB over a value of that size, old and new binary alternately, a TLS devnet with 4 validators, 32 cores at a load average of 180, in ms:

| Binary | Runs | Median |
| --- | --- | --- |
| reads the value | 767, 767, 660, 512, 745, 753, 644 | 745 |
| reads the record | 553, 562, 431, 453, 414, 621, 457 | 457 |

A put of a new key does not gain. One run of this SDK's benchmark at a similar load gave 479 ms in Node.js and 683 ms in Chromium.
