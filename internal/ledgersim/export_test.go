package ledgersim

var AdmitTrusted = (*Ledger).admitTrusted
