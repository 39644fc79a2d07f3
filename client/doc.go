// Package client is the Go SDK of Tallyrod. It reads and writes a directory on
// an untrusted server, verifies every response before the application sees it,
// and attests what it saw, so that the audit goes on while the client is offline.
//
// A [Network] holds what a process shares: the genesis, the connections and
// the latest state of the audit. A [Client] holds one identity: its views of the
// log, its operation log and its outbox. An idle Client has no goroutine and no
// connection. [Open] creates both from client.yaml.
//
// A session starts with an operation and ends with an attestation, which is
// sent once per epoch, by [Client.Attest] or by [Client.Close].
//
// A write is pending until the server's receipt arrives, receipted until a
// final commitment contains it, and then saved. It stays in the outbox, with
// its value, until a consistent epoch covers it.
package client
