package audit_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestCosignatureCoversValues(t *testing.T) {
	c := newCluster(t, 0)
	m := c.members[0]
	c.requireCosignature(m, 0)
	m.log.valuesSize = c.server.Size()
	writeKey(c.server, "key", "second")
	c.runBlocks(1)
	var err error
	if cosignature, _ := m.core.Cosign(); cosignature != nil && cosignature.Head.Size > m.log.valuesSize {
		err = fmt.Errorf("size %d is cosigned, but the values end at %d", cosignature.Head.Size, m.log.valuesSize)
	}
	testutil.ExpectFailure(t, err)
}
