# Forcing turned a short stall into a failed bulk deletion

Found by an independent, model-run test.

**Symptom.** The servers stopped for 4 s during `delete --file` of 20,000 keys, beside 500 reads a second. The command exited 1 after 16 s in both of two runs, with 640 and 8,620 keys receipted.

**Cause.** After 3 s the client forced every running deletion, up to 8,192. A signed copy must apply before its call returns, and a member takes 256 in 4 s.

**Fix.** A client of either SDK offers 16 deletions at once. The others sign nothing until they get a slot, so they end with their ordinary deletion. A publisher's revocation needs no slot. The same run then exited 0 after 22.5 s, with all keys saved (one run).

**Rejected.** A slot for each round instead of each deletion: all queries would precede the first submission, and every deletion would still be signed.
