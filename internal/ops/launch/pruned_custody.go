package launch

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/internal/node"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// blocksPerScan is the range that one request of scanBackward reads.
const blocksPerScan = 1024

// custodyTransaction is a transaction from custody, or with a transfer to it.
type custodyTransaction struct {
	ledger.Transaction
	height uint64
}

// scanBackward calls handle with the transactions of custody from block lastHeight down, newest first, until that returns true.
// It replaces the index and the accounts' records where a ledger has pruned those.
func scanBackward(ctx context.Context, base ledgerapi.Client, custody ledger.Address, lastHeight uint64, handle func(custodyTransaction) (isDone bool)) error {
	paysCustody := func(operation ledger.Operation) bool {
		return operation.Transfer != nil && operation.Transfer.To == custody
	}
	for ; lastHeight > 0; lastHeight -= min(lastHeight, blocksPerScan) {
		var found []custodyTransaction
		firstHeight := lastHeight - min(lastHeight, blocksPerScan) + 1
		err := ledger.FollowBlockRange(ctx, base, firstHeight, lastHeight, func(_ *ledger.Header, encoded []byte) error {
			block, err := ledger.DecodeBlock(encoded)
			if err != nil {
				return err
			}
			for _, included := range block.Transactions {
				if included.Sender == custody || slices.ContainsFunc(included.Operations, paysCustody) {
					found = append(found, custodyTransaction{included.Transaction, block.Height})
				}
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("search the pruned blocks %d to %d for custody account %s: %w", firstHeight, lastHeight, custody, err)
		}
		for _, transaction := range slices.Backward(found) {
			if handle(transaction) {
				return nil
			}
		}
	}
	return nil
}

// listTransfers returns the transfers of t from or to custody.
func (t custodyTransaction) listTransfers(custody ledger.Address) (transfers []ledgerapi.Transfer) {
	for _, operation := range t.Operations {
		if transfer := operation.Transfer; transfer != nil && (t.Sender == custody || transfer.To == custody) {
			transfers = append(transfers, ledgerapi.Transfer{Height: t.height, From: t.Sender, To: transfer.To, Coin: transfer.Coin, Amount: transfer.Amount})
		}
	}
	return transfers
}

// checkGenesis is node.CheckGenesis, which skips custody where the ledger has pruned its record. The blocks then supply it.
func checkGenesis(ctx context.Context, base ledgerapi.Client, genesis *protocol.Genesis) (ledgerapi.Details, error) {
	details, err := node.CheckGenesis(ctx, base, genesis)
	if err != nil {
		return details, err
	}
	if _, err := base.GetAccountAt(ctx, genesis.Custody.Address, genesis.Start.Height); !errors.Is(err, ledgerapi.ErrPruned) {
		return details, err
	}
	custody, err := reconstructCustody(ctx, base, genesis, &details)
	if err != nil {
		return details, err
	}
	return details, node.CompareCustody(genesis, &custody)
}

// reconstructCustody returns custody's authority, transfer sequence and coins at the start block. It reads every earlier block,
// because any of them can hold a transfer that genesis omits.
func reconstructCustody(ctx context.Context, base ledgerapi.Client, genesis *protocol.Genesis, details *ledgerapi.Details) (ledger.Account, error) {
	address := genesis.Custody.Address
	custody, paidOut := ledger.Account{Balances: map[string]uint64{}}, map[string]uint64{}
	sequence := &custody.Sequences[protocol.LaneTransfer]
	err := scanBackward(ctx, base, address, genesis.Start.Height, func(transaction custodyTransaction) bool {
		if transaction.Sender == address && transaction.Lane == protocol.LaneTransfer {
			*sequence = max(*sequence, transaction.Sequence+1)
		}
		for _, operation := range transaction.Operations {
			if transaction.Sender == address && operation.Authority != nil && custody.Authority == nil {
				custody.Authority, custody.AuthorityVersion = operation.Authority, transaction.AuthorityVersion+1
			}
		}
		for _, transfer := range transaction.listTransfers(address) {
			if transfer.To == address {
				custody.Balances[transfer.Coin] += transfer.Amount
			}
			if transfer.From == address {
				paidOut[transfer.Coin] += transfer.Amount
			}
		}
		return false
	})
	for coin, amount := range paidOut {
		custody.Balances[coin] -= min(custody.Balances[coin], amount)
	}
	if custody.Authority == nil {
		custody.Authority = details.GenesisAuthorities[address]
	}
	return custody, err
}
