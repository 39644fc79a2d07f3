package api

import (
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// ServerState is the response of protocol.RouteServerState: what a server has learned and signed since its start.
type ServerState struct {
	Final      FinalState
	Checkpoint protocol.Checkpoint
}

// Code implements wire.Message.
func (s *ServerState) Code(c *wire.Codec) {
	s.Final.Code(c)
	s.Checkpoint.Code(c)
}
