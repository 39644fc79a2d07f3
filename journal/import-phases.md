# The order of an import's writes

## Problem

`import` wrote keys in the order of its walk, 64 batches at a time. `dists/` sorts before `pool/`, and an index is smaller than its packages, so an index arrived first.
In an independent, model-run test, 91 of 289 apt runs failed during a release. The manual's remedy, a second import for the entry points, made the first wait 16 s until it was saved.

## Options

| Option | Assessment |
| --- | --- |
| An atomic multi-key write | A protocol change. It would not help a client that reads the entry point before the release and an index after it |
| Parse each repository format for references | Exact, but one parser for each format, and none for a user's own manifest |
| New keys, changed keys, entry points | Not enough alone: a new `Packages` file or a new pip project page is a new key that refers to other new keys |
| Those, with the indexes recognized by name as two further phases (chosen) | No parser. A misjudged name only delays a write |

The first phase compares every key and remembers only the names of the deferred ones, so memory does not grow with their values. Each later phase that has work walks the input again,
and reads its keys' versions again. An import of new keys alone takes one walk, as before.

A later walk must find the keys that were checked. Otherwise a repository tool that runs during the import could add a package after the first phase, and its index would be published without it.

## `--delete`

The state trie is keyed by hash, so no proof covers a prefix. The command loads a listing of all records without values, at a head that f + 1 aggregators have replayed, and recomputes its root.
Export's listing would also transfer the values and wait until that head is saved.
It refuses an empty prefix, an empty input and an export: each would delete far more than a release removes.
