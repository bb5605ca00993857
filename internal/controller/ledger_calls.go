package controller

import (
	"github.com/kaldera-market/kaldera/internal/controller/relay"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// operationExpiryMs keeps a delayed transaction from reporting an old height and old prices.
const operationExpiryMs = 30 * ledger.SecondMs

// Submission is either batches in sequence order or one transaction of a signing key.
type Submission struct {
	Transactions []*ledger.SignedTransaction
	call         *relay.Call
}

// HoldsBatches reports whether s holds custody's transactions.
func (s Submission) HoldsBatches() bool {
	return s.Transactions[0].Transaction.Lane == protocol.LaneTransfer
}

// IsAnonymous reports whether s must be sent without the node's credential.
func (s Submission) IsAnonymous() bool { return s.call.IsAnonymous }

// HandleSubmitResults reports the ledger's answer to a submission. results is nil if there was none.
func (c *Controller) HandleSubmitResults(submission Submission, results []ledger.SubmitResult) {
	submission.call.HandleDirectReply(relay.Reply{Results: results})
}

// HandleAccount reports the ledger's answer to an account query. account is nil if there was none.
func (c *Controller) HandleAccount(address ledger.Address, account *ledger.Account) {
	c.relay.FindAccountQuery(address, account != nil).HandleDirectReply(relay.Reply{Account: account})
}

func (c *Controller) queryAccount(address ledger.Address, handleAccount func(*ledger.Account)) {
	c.relay.StartCall(relay.Request{Address: address}, func(reply relay.Reply) { handleAccount(reply.Account) })
}

// submitTransactions passes one result for each transaction to handleResults. An empty code means no answer.
func (c *Controller) submitTransactions(transactions []*ledger.SignedTransaction, handleResults func([]ledger.SubmitResult)) {
	request := relay.Request{Transactions: transactions, IsUrgent: transactions[0].Transaction.Lane == protocol.LaneSignatures}
	c.relay.StartCall(request, func(reply relay.Reply) {
		results := make([]ledger.SubmitResult, len(transactions))
		copy(results, reply.Results)
		handleResults(results)
	})
}

func (c *Controller) submitBatches() {
	transactions, batchIDs := c.pool.TakeTransactions(c.nowMs)
	if len(transactions) == 0 {
		return
	}
	c.submitTransactions(transactions, func(results []ledger.SubmitResult) {
		for index, batchID := range batchIDs {
			c.pool.HandleSubmitResult(transactions[index].Transaction.Sequence, batchID, results[index].Code, c.nowMs)
		}
	})
}

// submitOperations sends operations from key, whose ledger account has just been queried.
//
// The sequence number comes from that query each time. The own replay cannot supply it while the node
// lags, and a remembered one is wrong after a fork or a ledger restart has dropped a transaction.
func (c *Controller) submitOperations(
	key *ledger.PrivateKey, account *ledger.Account, lane uint8, operations []protocol.Operation, finish func(isAccepted bool),
) {
	signed := c.signOperations(key, account, lane, operations...)
	c.submitTransactions([]*ledger.SignedTransaction{signed}, func(results []ledger.SubmitResult) { finish(results[0].IsPending()) })
}

func (c *Controller) signOperations(key *ledger.PrivateKey, account *ledger.Account, lane uint8, operations ...protocol.Operation) *ledger.SignedTransaction {
	var conditions protocol.Conditions
	if c.getRegistry().Rules().HasConditions {
		conditions.ExchangeID = protocol.ComputeExchangeID(c.config.Genesis.Custody.Address)
	}
	return ledger.SignTransaction(c.config.Genesis.ChainID, ledger.Transaction{
		Sender:           key.Address(),
		Lane:             lane,
		Sequence:         account.PendingSequences[lane],
		AuthorityVersion: account.AuthorityVersion,
		ExpiryHeight:     c.ledgerHeight + c.countBlocks(operationExpiryMs),
		Operations:       conditions.Attach(protocol.WrapOperations(operations...)),
	}, key)
}
