package ledger

// EncodeHeader returns the start of b's wire form that VerifyHeader reads: the header and its signature.
func (b *Block) EncodeHeader() []byte { return append(b.appendTo(nil), b.Signature[:]...) }
