# A TypeScript client never got past several silent servers

Found by an independent, model-run test, in virtual time.

The dial budget lets a client pass one silent server in 4 s, but a suspension lasts 5 s. Each call therefore began again with the same servers.
With the first 6 of 12 silent, all 5 calls of a trial timed out; with the first 11, all 41. The Go SDK keeps a node suspended until it answers, and recovered from 9 of 12 after 19 s.

Servers of equal rank are now ordered by their latest suspension, which an answer clears. At most 7 calls fail with 11 of 12 silent.
