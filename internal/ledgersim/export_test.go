package ledgersim

var AdmitTrusted = (*Ledger).admitTrusted

// SetRotationIndex sets the account index at which the next block's rotation starts.
func (l *Ledger) SetRotationIndex(accountIndex int) { l.rotationIndex = accountIndex }
