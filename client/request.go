package client

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Request is the content of one ledger transaction, sent by the account that Key's address names.
type Request struct {
	Key *ledger.PrivateKey
	// Lane selects a sequence number. The requests of one account and lane execute in order.
	Lane       uint8
	Operations []ledger.Operation
	// recipient is sendOptions.recipient.
	recipient ledger.Recipient
}

// NewDataRequest returns the request that sends operations to the exchange.
func NewDataRequest(key *ledger.PrivateKey, operations ...protocol.Operation) Request {
	return Request{Key: key, Lane: protocol.LaneData, Operations: protocol.WrapOperations(operations...)}
}

// NewTransferRequest returns the request that moves coins on the ledger. A transfer to the custody
// address is a deposit.
func NewTransferRequest(key *ledger.PrivateKey, transfers ...ledger.Transfer) Request {
	operations := make([]ledger.Operation, len(transfers))
	for index, transfer := range transfers {
		operations[index].Transfer = &transfer
	}
	return Request{Key: key, Lane: protocol.LaneTransfer, Operations: operations}
}
