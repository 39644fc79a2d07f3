# The rest of a session's cost

With [one connection](relayed-status.md), a phone's CPU goes to signatures and to one TLS resumption.

## One batch for a response's signatures

A confirmed read of one key has up to six signatures: the checkpoint's, three cosignatures, the record's and the endorsement's. The Go SDK now verifies the uncached ones as a batch, and puts the valid ones into its signature cache.
The usual checks then run unchanged, so the batch decides nothing and no check can be forgotten. A client without a cache gains nothing, and a cosignature of a later head stays outside the batch.

`go test ./protocol -run XX -bench ConfirmedRead -cpu 1`, with an empty cache for each read, five alternating runs on an AMD EPYC:

| Keys | One by one, µs | Batch, µs |
| --- | --- | --- |
| 1 | 186 to 206 | 129 to 147 |
| 16 | 676 to 787 | 450 to 504 |

The first version gained nothing for 16 keys, because it added their common endorsement 16 times. WebCrypto has no batch verification, so the TypeScript SDK is unchanged.

## The unused ML-KEM key: rejected

A server resumes with X25519 alone if the ticket goes back to an ML-KEM exchange of the same day. The Go client still makes an ML-KEM key for each ClientHello. That takes 68 to 76 µs and 1.2 KB, of 400 to 421 µs for both sides of a resumption.

Go's `crypto/tls` cannot list ML-KEM without sending its key share, so omitting the key means offering only X25519. If the server then refuses the ticket, as each does after its restart, the full handshake has no post-quantum protection.
The client would have to abort it and dial again. That doubles the full handshakes, of about 600 µs each, just when all clients of a restarted edge return, to save a phone 70 µs per session. It was not built.
