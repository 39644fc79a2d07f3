# A truncated export of version 1, or a forged export, restores

**Found by** the project's own records.

**Symptom.** `import` accepts a JSON Lines export of version 1 without its last lines, and any export whose manifest was changed with its content.

**Cause.** Version 1 has no count or end mark, and a manifest is not signed.

**Fix.** None; both are open. A version 1 file that is cut at a line's end equals the export of a smaller directory, so it could only be refused together with every intact one.

**Rejected on paper.** A signature by the owner: `export` has no key. Signed records with a finality proof: a recreated cluster has no reason to trust the old validators, and whoever can edit the file can also remove the manifest, which makes it an ordinary input.

**Cost.** None.

**Tests.** `TestTruncatedExportOfVersion1IsRefused` and `TestForgedExportIsRefused` are expected failures.
