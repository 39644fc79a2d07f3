// Package staging has the cores that put a large value on disks before its write is ordered.
//
// An Upload runs on the replica that received the write, and collects an availability certificate.
// An Inventory runs on each voter and member, and decides which staged values that node accepts and deletes.
// Both measure time in log entries, so no clock can make a node delete a value that the log may still need.
//
// # Staging
//
// The replica that takes a value over 32 KiB stages it before it submits the write: a majority of the voters and 2f + 1 members of group 0
// sync it. The Raft log holds only their certificate, so no other request waits for the bytes. The replica sends one copy to each voter and
// member, and does not wait for the slowest. Without those quorums the write gets 503. A server that signs unconfirmed heads waits 2 s for
// the members, and then submits the write without a certificate.
//
// A certificate is valid for a minute of the log's recent growth: 4,096 to 1,048,576 entries, doubled whenever a slow transfer has used
// half of them. After that the write gets 503 on every replica, and its retry is staged again. A transfer may take 512 s. It outlasts the
// client's call, and a retry sends no value to a node that has it.
//
//   - Stages a value: If its write is validly signed and authorized, and its version is free. A member also requires the server's
//     signature.
//   - Limits staged values: To 2 GiB for writes that are not applied yet. A publisher gets a quarter of what the others leave.
//   - Keeps a staged value: Across restarts, until the log has passed the expiry index or taken the version. On a member only the saved log
//     counts.
//
// An unused value is then deleted, or moved to the bucket. A replica that has had one for 30 s adds 40 ticks a second to a quiet log.
package staging
