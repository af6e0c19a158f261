package api

// TransferOrNote returns what an entry's sender sent as a transfer, or nil.
func (e *Entry) TransferOrNote() *Transfer {
	if note := e.GetNote(); note != nil {
		return note
	}
	return e.GetTransfer()
}
