package api

import "github.com/kaldera-market/kaldera/ledger"

// EVMCertificate names one BatchAccepted log of the custody contract. It proves nothing by itself: package proof looks
// for that log in a finalized block, through an EVM endpoint of the verifier's choice.
type EVMCertificate struct {
	Height  uint64      `json:"height" doc:"The height whose EVM blocks have the log."`
	BatchID ledger.Hash `json:"batch_id" doc:"The id of the ledger transaction in the log."`
}

// EVMPayment names the logs that show the result of one transfer of a batch.
type EVMPayment struct {
	Batch  EVMCertificate `json:"batch"`
	Height uint64         `json:"height" doc:"The height in which the token paid or refused the transfer."`
}
