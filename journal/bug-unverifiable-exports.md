# A truncated export of version 1, or a forged export, restores

**Found by** the project's own records.

**Symptom.** `import` accepts a JSON Lines export of version 1 without its last lines, and any export whose manifest was changed with its content.

**Cause.** Version 1 has no count or end mark, and a manifest is not signed.

**Fix.** Neither file can prove itself: each equals the genuine export of another directory. The proof must come from outside.

- A JSON Lines file of version 1 is refused without `--key-count`, which is the number that the first release's `export` printed.
- `export` prints a digest that its files do not contain, and `import --digest` refuses any other content. It is a SHA-256 of sorted hashes, because the manifest's XOR can be matched by solving linear equations.
- `import` refuses an export without `--digest`, unless `--allow-unverified` accepts the risk. At first it only warned, which protected nobody. Earlier releases printed no digest, so their exports need that flag, or the digest that a dry run records.

A forger can also remove the manifest, which makes the file an ordinary input. Every restore now passes `--digest`, which refuses that too.

**Rejected on paper.** A comparison with the ledger: the state root covers each record's signature and operation ID, which no export has. A signature by the owner: `export` has no key. Signed records with a finality proof: a recreated cluster has no reason to trust the old validators, and whoever can edit the file can also remove the manifest, which makes it an ordinary input.

**Cost.** One more pass over the records in `export`, and 32 bytes of memory per key in both commands. A script that restores without `--digest` must change.

**Tests.** `TestTruncatedExportOfVersion1IsRefused`, `TestDigestRefusesAnExportWithAForgedManifest`, `TestForgedExportIsRefused`.
