package server

func (f *confirmer) respondAfterValues(write *writeCall, response []byte) {
	write.call.Respond(response)
}
