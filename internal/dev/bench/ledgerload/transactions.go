package ledgerload

import (
	"context"
	"fmt"
	"sync"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	requestBytes = 128 << 10
	// offeredBytes is what all accounts together try to keep pending: a whole mempool.
	offeredBytes = 4 * ledger.DefaultBlockBytesMax
	// accountBytesMax stays within one account's part of the mempool, so that later transactions never displace the next one.
	accountBytesMax = ledger.DefaultBlockBytesMax - requestBytes
	// transactionBytesMin is about what the ledger gives every small sender in a full block.
	transactionBytesMin = 400
)

// fillerAccount sends the sequence numbers of a window again and again, because the mempool evicts without notice.
type fillerAccount struct {
	key *ledger.PrivateKey
	// executedCount is the start of the window.
	executedCount uint64
	nextSequence  uint64
}

// transactionSource signs the transactions of all accounts in turn. It is safe for concurrent use.
type transactionSource struct {
	chainID          ledger.ChainID
	content          Content
	transactionBytes int
	windowLength     uint64

	mutex     sync.Mutex
	accounts  []*fillerAccount
	byAddress map[ledger.Address]*fillerAccount
	nextIndex int
}

func newTransactionSource(ctx context.Context, client *ledgerhttp.Client, config FillerConfig) (*transactionSource, error) {
	if config.AccountCount < 1 || config.AccountCount > workload.FillerAccountsMax {
		return nil, fmt.Errorf("the number of accounts is %d, expected 1 to %d", config.AccountCount, workload.FillerAccountsMax)
	}
	if err := config.Content.Validate(); err != nil {
		return nil, err
	}
	accountBytes := max(min(offeredBytes/config.AccountCount, accountBytesMax), transactionBytesMin)
	source := &transactionSource{
		content: config.Content, transactionBytes: min(accountBytes, requestBytes/2), byAddress: map[ledger.Address]*fillerAccount{},
	}
	source.windowLength = uint64(accountBytes / source.transactionBytes)
	for _, key := range workload.DeriveFillerKeys(config.Seed, config.AccountCount) {
		source.byAddress[key.Address()] = &fillerAccount{key: key}
	}
	return source, source.loadAccounts(ctx, client)
}

func (s *transactionSource) loadAccounts(ctx context.Context, client *ledgerhttp.Client) error {
	info, err := client.GetInfo(ctx)
	if err != nil {
		return err
	}
	s.chainID = info.ChainID
	table, err := client.GetAccountTable(ctx)
	if err != nil {
		return err
	}
	for _, state := range table.Accounts {
		if account := s.byAddress[state.Address]; account != nil {
			account.executedCount = state.Sequences[protocol.LaneData]
			s.accounts = append(s.accounts, account)
		}
	}
	if len(s.accounts) < len(s.byAddress) {
		return fmt.Errorf("the ledger has %d of the filler's %d accounts; run scenario prepare with --filler-accounts and the same --seed",
			len(s.accounts), len(s.byAddress))
	}
	return nil
}

// signBatch returns about requestBytes of transactions.
func (s *transactionSource) signBatch() (batch []*ledger.SignedTransaction) {
	for range requestBytes / s.transactionBytes {
		key, sequence := s.takeSequence()
		transaction := ledger.Transaction{Sender: key.Address(), Lane: protocol.LaneData, Sequence: sequence}
		transaction.Operations = s.content.buildOperations(&transaction, s.transactionBytes)
		batch = append(batch, ledger.SignTransaction(s.chainID, transaction, key))
	}
	return batch
}

func (s *transactionSource) takeSequence() (*ledger.PrivateKey, uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	account := s.accounts[s.nextIndex]
	s.nextIndex = (s.nextIndex + 1) % len(s.accounts)
	if account.nextSequence < account.executedCount || account.nextSequence >= account.executedCount+s.windowLength {
		account.nextSequence = account.executedCount
	}
	account.nextSequence++
	return account.key, account.nextSequence - 1
}

func (s *transactionSource) observeResults(batch []*ledger.SignedTransaction, results []ledger.SubmitResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, result := range results {
		if transaction := &batch[index].Transaction; result.Code == ledger.SubmitSequenceConsumed {
			account := s.byAddress[transaction.Sender]
			account.executedCount = max(account.executedCount, transaction.Sequence+1)
		}
	}
}
