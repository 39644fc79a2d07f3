# Restoring an export

**Decision.** A restore writes only keys that the directory has never had, unless told otherwise. An export carries versions, deletions, value hashes and a checksum, and all of it is verified before the first write.

## The problem

Importing an old export brought back a deleted device key, a rotated publisher's old key and a revoked publisher, with exit code 0. A damaged export imported too. Nothing here was chosen by speed; the options were compared by counterexample.

## What is newer

| Option | Result |
| --- | --- |
| Refuse if the live version is above the exported one | Unsound in another directory or under a prefix, where versions restart. A key exported at version 5 is restored as 1 and revoked as 2, and a second restore would bring it back |
| Compare versions only within one log and its successors | Sound, but it never permits anything. An export is a saved state, so in that log a different state always has a higher version |
| Any written key in another state is newer | Chosen. It also covers exports of version 1, which have no versions. The versions explain a refusal. Replicating by repeated export and import needs `--overwrite-newer` |

A restore writes the export's tombstones into a directory that never had those keys. Otherwise an older export, imported afterwards, would find them unwritten and restore them.

The comparison is a pass of its own, so a refusal writes nothing, at the cost of reading each key twice. The writing pass applies the rule again and its writes are conditional, so a concurrent revocation is not undone either.

## Completeness

The manifest is the first line of JSON Lines, not the last: a truncated file is then still recognized as an export. The checksum covers decoded records in any order, so CRLF, a byte-order mark or sorting does not invalidate a backup, as a hash of the file would.
Signed records that hash to the state root were the alternative. The manifest that holds the root is not signed, so they would prove no more.

`cp -r backup/*` drops the hidden `.tallyrod`, which turns an export into an ordinary tree without any check. A tree that has `_publishers/` and no manifest is therefore refused.

## Staging

A killed process cannot clean up, so the next export does. A file lock tells an abandoned staging directory from a running export's, which a process ID or an age would not.
The directory is visible and beside the output, because a nightly job uses a new output path each time and would never look inside the previous one.

## Secrets

A list of names (`.env`, `.git`, `.ssh`) always misses one, so every hidden path is refused. Mode 0600 is refused even without a private key in the file, although a umask of 077 then flags a whole tree: a `chmod` is cheap, and publication is permanent.
The override takes a pattern, so that allowing `.htaccess` does not also publish `.env`.
