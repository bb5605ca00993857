package api

import "github.com/kaldera-market/kaldera/ledger"

// Outflow sums the final custody transactions since a halt for an upgrade, other than the batches that were
// outstanding. They are payouts of the new rules or a theft; the halted node cannot tell which.
type Outflow struct {
	TransactionCount   uint64            `json:"transaction_count"`
	Amounts            map[string]string `json:"amounts" doc:"By coin symbol."`
	FirstHeight        uint64            `json:"first_height"`
	FirstTransactionID ledger.Hash       `json:"first_transaction_id"`
	FirstSigners       []ledger.Address  `json:"first_signers" doc:"Owners of the keys that signed the first transaction."`
}
