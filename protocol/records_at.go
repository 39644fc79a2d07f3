package protocol

import "github.com/tallyrod/tallyrod/protocol/wire"

// RouteRecordsAt lists a node's records at the saved head, which is all that anyone can verify once the log is no longer saved.
const RouteRecordsAt = "/v1/records-at" // RecordsAtRequest, RecordsResponse

// RecordsAtRequest is a RecordsRequest for the state after the first Size entries.
type RecordsAtRequest struct {
	Size uint64
	RecordsRequest
}

// Code implements wire.Message.
func (r *RecordsAtRequest) Code(c *wire.Codec) {
	c.Uint(&r.Size)
	r.RecordsRequest.Code(c)
}
