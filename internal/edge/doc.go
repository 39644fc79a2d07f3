// Package edge is the provider's stateless front end. It holds the clients' connections, asks a server once per tick
// for all their reads, forwards their other calls, and relays their attestations. It has no signing key and no copy
// of the directory, and clients verify its responses as they do a server's.
//
// # A tick
//
//  1. The edge hashes the reads that have arrived into one batch tree.
//  2. It posts the root and the distinct keys to /v4/read-batch on a random server, with the log size that it knows and any older log
//     hashes that the reads' views need.
//  3. The server treats that root as one read's leaf. It returns the tick, the checkpoint, each key's state proof without the siblings that
//     it shares with the previous one, a range proof with a cut after each tick since that size, and the confirmation.
//  4. The edge extends each read's path, builds its range proof from its cache of log hashes, and sends an ordinary response.
//
// A server that takes twice as long as another gets one batch at a time. The server holds a batch for its confirmation only if every read
// takes one; otherwise the edge fetches it afterwards for those that do. The edge answers /v1/confirmation from the latest quorum of
// cosignatures. It forwards the other POST routes of a server, and reads of over 64 keys or with a value over 32 KiB. It serves neither
// tiles nor /v1/status.
package edge
