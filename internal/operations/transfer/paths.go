package transfer

import (
	"io/fs"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/tallyrod/tallyrod/protocol"
)

// maxComponentBytes is the limit of a file name on common file systems.
const maxComponentBytes = 255

// pathTable gives each key its own file, also on a file system that ignores
// letter case and Unicode normalization. It maps a folded path to the hash of
// its one spelling, which for a directory ends in a slash.
type pathTable map[protocol.Hash]protocol.Hash

func newPathTable() pathTable {
	table := pathTable{}
	table.claimPath(metadataDirectory, "reserved")
	return table
}

// claimPath reports whether name is free or already has this spelling.
func (t pathTable) claimPath(name, spelling string) bool {
	folded, claim := protocol.HashBytes([]byte(norm.NFD.String(cases.Fold().String(norm.NFD.String(name))))), protocol.HashBytes([]byte(spelling))
	if existing, isClaimed := t[folded]; isClaimed {
		return existing == claim
	}
	t[folded] = claim
	return true
}

func isUsablePath(key string) bool {
	for component := range strings.SplitSeq(key, "/") {
		if len(component) > maxComponentBytes {
			return false
		}
	}
	topLevelName, _, _ := strings.Cut(key, "/") // A later export would remove a directory that has a staging name.
	return fs.ValidPath(key) && key != "." && !stagingNamePattern.MatchString(topLevelName)
}

// claimDirectories reports whether key is a usable path whose directories are available.
func (t pathTable) claimDirectories(key string) bool {
	if !isUsablePath(key) {
		return false
	}
	for index := range len(key) {
		if key[index] == '/' && !t.claimPath(key[:index], key[:index+1]) {
			return false
		}
	}
	return true
}

// claimFile reports whether key can be its own path. Call claimDirectories for
// all keys first, so that of "a" and "a/b" only "a" is refused.
func (t pathTable) claimFile(key string) bool {
	return t.claimDirectories(key) && t.claimPath(key, key)
}
