package replica

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// operationExpiryBlocks keeps a delayed transaction from reporting an old height and old prices.
const operationExpiryBlocks = 10

// Submission is either batches in sequence order or one transaction of a signing key.
type Submission struct {
	Transactions  []*ledger.SignedTransaction
	handleResults func([]ledger.SubmitResult)
}

// HoldsBatches reports whether s holds custody's transactions.
func (s Submission) HoldsBatches() bool {
	return s.Transactions[0].Transaction.Lane == protocol.LaneTransfer
}

type accountQuery struct {
	address       ledger.Address
	handleAccount func(*ledger.Account)
}

// HandleSubmitResults reports the ledger's answer to a submission. results is nil if there was none.
func (r *Replica) HandleSubmitResults(submission Submission, results []ledger.SubmitResult) {
	if len(results) != len(submission.Transactions) {
		results = make([]ledger.SubmitResult, len(submission.Transactions))
	}
	submission.handleResults(results)
}

// HandleAccount reports the ledger's answer to an account query. account is nil if there was none.
func (r *Replica) HandleAccount(address ledger.Address, account *ledger.Account) {
	index := slices.IndexFunc(r.accountQueries, func(query accountQuery) bool { return query.address == address })
	query := r.accountQueries[index]
	r.accountQueries = slices.Delete(r.accountQueries, index, index+1)
	query.handleAccount(account)
}

func (r *Replica) queryAccount(address ledger.Address, handleAccount func(*ledger.Account)) {
	r.accountQueries = append(r.accountQueries, accountQuery{address, handleAccount})
	r.output.AccountQueries = append(r.output.AccountQueries, address)
}

func (r *Replica) submitTransactions(transactions []*ledger.SignedTransaction, handleResults func([]ledger.SubmitResult)) {
	r.output.Submissions = append(r.output.Submissions, Submission{transactions, handleResults})
}

func (r *Replica) submitBatches() {
	transactions, batchIDs := r.pool.TakeTransactions(r.nowMs)
	if len(transactions) == 0 {
		return
	}
	r.submitTransactions(transactions, func(results []ledger.SubmitResult) {
		for index, batchID := range batchIDs {
			r.pool.HandleSubmitResult(transactions[index].Transaction.Sequence, batchID, results[index].Code, r.nowMs)
		}
	})
}

// submitOperations sends operations from key, whose ledger account has just been queried.
//
// The sequence number comes from that query each time. The own replay cannot supply it while the node
// lags, and a remembered one is wrong after a fork or a ledger restart has dropped a transaction.
func (r *Replica) submitOperations(
	key *ledger.PrivateKey, account *ledger.Account, lane uint8, operations []protocol.Operation, finish func(isAccepted bool),
) {
	signed := ledger.SignTransaction(r.config.Genesis.ChainID, ledger.Transaction{
		Sender:           key.Address(),
		Lane:             lane,
		Sequence:         account.PendingSequences[lane],
		AuthorityVersion: account.AuthorityVersion,
		ExpiryHeight:     r.ledgerHeight + operationExpiryBlocks,
		Operations:       protocol.WrapOperations(operations...),
	}, key)
	r.submitTransactions([]*ledger.SignedTransaction{signed}, func(results []ledger.SubmitResult) { finish(results[0].IsPending()) })
}
