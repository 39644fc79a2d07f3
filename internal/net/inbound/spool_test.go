package inbound

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestSpoolUsesTheDescriptorsThatConnectionsLeave(t *testing.T) {
	for _, unusedCount := range []int{0, 100} {
		files, fileCount := newSpool(new(SpoolOptions), GetConnectionLimit()-unusedCount), 0
		for files.hasFreeDescriptor() && files.addReference(protocol.Hash{}) != nil {
			fileCount++
		}
		if expected := reservedSpoolFiles + unusedCount/2; fileCount != expected || files.addReference(protocol.Hash{}) != nil {
			t.Errorf("with %d unused descriptors, the spool has %d files; expected %d and no more", unusedCount, fileCount, expected)
		}
	}
}
