package raftlog

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassPageCache sets O_DIRECT, which saves the CPU of the write-back. Durability still comes from the sync.
func bypassPageCache(file vfs.File) {
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT) // A file system without direct I/O refuses the flag.
}
