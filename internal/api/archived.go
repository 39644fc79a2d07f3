package api

import "github.com/tallyrod/tallyrod/protocol"

// ErrHashesArchived is the result of reading log hashes that are in object storage. The read has started their load, so a later one
// may succeed. Only hashes of pruned entries are archived, so a final consistent verdict covers them.
var ErrHashesArchived = protocol.Errorf(protocol.CodeUnavailable, "that part of the log's hashes is not loaded from object storage yet")
