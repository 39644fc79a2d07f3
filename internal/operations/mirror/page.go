package mirror

import (
	"fmt"

	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// storedPage is the content of a page file.
type storedPage struct {
	start    uint64
	response protocol.EntriesResponse
}

// Code implements wire.Message.
func (s *storedPage) Code(c *wire.Codec) {
	c.Version(protocol.FormatVersion)
	c.Uint(&s.start)
	s.response.Code(c)
}

func decodePage(content []byte) (*follow.Page, error) {
	var stored storedPage
	if err := wire.Decode(content, &stored); err != nil {
		return nil, err
	}
	page, err := follow.NewPage(stored.start, stored.response)
	if err == nil && page.CountValidValues() < len(page.Entries) {
		return nil, fmt.Errorf("value of entry %d does not match its hash", stored.start+uint64(page.CountValidValues()))
	}
	return page, err
}
