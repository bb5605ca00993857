package ledger

// requiresHeaderV2 reports whether o is of a kind that blocks of header version 1 cannot hold.
func (o *Operation) requiresHeaderV2() bool { return o.Kind() > KindSetAuthority }
