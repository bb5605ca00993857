package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// transfersPerTransaction fits in the slots that a queue of withdrawals leaves free, so a transaction is not skipped for long.
	transfersPerTransaction = 5
	// accountsPerRound bounds the transfers that wait in the mempool. They fill 20 blocks.
	accountsPerRound   = 10_000
	concurrentReadsMax = 16
	// fundingAttemptsMax bounds the consecutive attempts that create no account while other transactions of the funding key take the sequence numbers.
	fundingAttemptsMax = 10
)

// HolderAccounts is the result of CreateHolderAccounts.
type HolderAccounts struct {
	HolderCount int `json:"holder_count"`
	// MissingCount counts the holders that had no ledger account.
	MissingCount int `json:"missing_count"`
	CreatedCount int `json:"created_count"`
}

// CreateHolderAccounts gives a ledger account to every address with an allocation in genesis, which cannot send any
// operation without one. It uses Ledger, FundingKey, IsDryRun and ReportProgress of options, and can be repeated.
func CreateHolderAccounts(ctx context.Context, options *Options, genesis *protocol.Genesis) (HolderAccounts, error) {
	result := HolderAccounts{HolderCount: len(genesis.Allocations)}
	if _, err := checkGenesis(ctx, options.Ledger, genesis); err != nil {
		return result, err
	}
	for allocations := range slices.Chunk(genesis.Allocations, accountsPerRound) {
		owners := make([]ledger.Address, len(allocations))
		for index, allocation := range allocations {
			owners[index] = allocation.Owner
		}
		missingCount, err := options.createMissingAccounts(ctx, genesis, owners)
		result.MissingCount += missingCount
		if err != nil {
			return result, err
		}
		if !options.IsDryRun {
			result.CreatedCount += missingCount
		}
	}
	return result, nil
}

// listOperatorAddresses returns the addresses of custody and of each owner key and signing key.
func listOperatorAddresses(genesis *protocol.Genesis) []ledger.Address {
	addresses := []ledger.Address{genesis.Custody.Address}
	for _, operator := range genesis.Operators {
		addresses = append(addresses, operator.Owner, operator.SigningKey.Address())
	}
	return addresses
}

func (o *Options) createOperatorAccounts(ctx context.Context, genesis *protocol.Genesis) error {
	_, err := o.createMissingAccounts(ctx, genesis, listOperatorAddresses(genesis))
	return err
}

// createMissingAccounts returns how many of addresses had no account, and creates those unless IsDryRun is set.
//
// A transaction of an interrupted run can reach the ledger at any time. So the transfers take the sequence numbers
// from before the listing: only one of two transactions that pay the same addresses can execute. If another transaction has
// taken them, the few blocks since then bring the listing up to date.
func (o *Options) createMissingAccounts(ctx context.Context, genesis *protocol.Genesis, addresses []ledger.Address) (missingCount int, _ error) {
	funder, err := o.waitForPendingFunding(ctx)
	if err != nil {
		return 0, err
	}
	missing, err := o.listMissingAccounts(ctx, addresses)
	if missingCount = len(missing); err != nil || o.IsDryRun || missingCount == 0 {
		return missingCount, err
	}
	coin, err := o.selectFundingCoin(ctx, genesis, missing)
	if err != nil {
		return missingCount, err
	}
	o.ReportProgress(fmt.Sprintf("creating %d ledger accounts with one base unit of %s each", missingCount, coin))
	for attempt := 1; ; attempt++ {
		if err := o.createAccounts(ctx, coin, missing, funder); !isSequenceTaken(err) || attempt == fundingAttemptsMax {
			return missingCount, err
		}
		firstHeight, previousCount := ledger.ComputeFinalHeight(funder.Height)+1, len(missing)
		if funder, err = o.waitForPendingFunding(ctx); err != nil {
			return missingCount, err
		}
		if missing, err = o.removeRecipients(ctx, missing, firstHeight, funder.Height); err != nil {
			return missingCount, err
		}
		if len(missing) < previousCount {
			attempt = 0
		}
	}
}

// removeRecipients returns addresses without those that a block from firstHeight to lastHeight pays.
func (o *Options) removeRecipients(ctx context.Context, addresses []ledger.Address, firstHeight, lastHeight uint64) ([]ledger.Address, error) {
	paidHeights := map[ledger.Address]uint64{}
	err := ledger.FollowBlockRange(ctx, o.Ledger, firstHeight, lastHeight, func(header *ledger.Header, encoded []byte) error {
		block, err := ledger.DecodeBlock(encoded)
		if err != nil {
			return err
		}
		maps.DeleteFunc(paidHeights, func(_ ledger.Address, height uint64) bool { return height >= header.Height }) // A fork has replaced them.
		for index := range block.Transactions {
			for _, operation := range block.Transactions[index].Operations {
				if transfer := operation.Transfer; transfer != nil && paidHeights[transfer.To] == 0 {
					paidHeights[transfer.To] = header.Height
				}
			}
		}
		return nil
	})
	return slices.DeleteFunc(addresses, func(address ledger.Address) bool { return paidHeights[address] > 0 }), err
}

func isSequenceTaken(err error) bool {
	refused, isRefused := errors.AsType[*client.RefusedError](err)
	return isRefused && (refused.Code == ledger.SubmitSequenceConsumed || refused.Code == ledger.SubmitSequenceConflict)
}

// waitForPendingFunding returns FundingKey's account once the transfers that it has in the mempool have executed or left it.
// They may come from an interrupted run, and create accounts that still look missing.
func (o *Options) waitForPendingFunding(ctx context.Context) (ledger.Account, error) {
	for pendingSequence := uint64(math.MaxUint64); o.FundingKey != nil; {
		funder, err := o.Ledger.GetAccount(ctx, o.FundingKey.Address())
		pendingSequence = min(pendingSequence, funder.PendingSequences[protocol.LaneTransfer])
		sequence := funder.Sequences[protocol.LaneTransfer]
		if err != nil || sequence >= pendingSequence {
			return funder, err
		}
		o.ReportProgress(fmt.Sprintf("waiting for %d earlier transactions of the funding key", pendingSequence-sequence))
		nextHeight := funder.Height + 1
		if err := ledger.FollowBlockRange(ctx, o.Ledger, nextHeight, nextHeight, func(*ledger.Header, []byte) error { return nil }); err != nil {
			return funder, err
		}
	}
	return ledger.Account{}, nil
}

func (o *Options) listMissingAccounts(ctx context.Context, addresses []ledger.Address) (missing []ledger.Address, err error) {
	exists := make([]bool, len(addresses))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentReadsMax)
	for index, address := range addresses {
		group.Go(func() error {
			account, err := o.Ledger.GetAccount(ctx, address)
			exists[index] = account.Exists
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, address := range addresses {
		if !exists[index] {
			missing = append(missing, address)
		}
	}
	return missing, nil
}

// createAccounts pays one base unit of coin to each of missing, from the sequence numbers of funder on, and waits until that is final.
func (o *Options) createAccounts(ctx context.Context, coin string, missing []ledger.Address, funder ledger.Account) error {
	if len(missing) == 0 {
		return nil
	}
	funder.PendingSequences = funder.Sequences
	transfers := make([]ledger.Transfer, len(missing))
	for index, address := range missing {
		transfers[index] = ledger.Transfer{To: address, Coin: coin, Amount: 1}
	}
	var requests []client.Request
	for chunk := range slices.Chunk(transfers, transfersPerTransaction) {
		requests = append(requests, client.NewTransferRequest(o.FundingKey, chunk...))
	}
	_, err := o.sendUntilFinal(ctx, &funder, requests...)
	return err
}

// selectFundingCoin returns the coin with which FundingKey can create the accounts of missing.
func (o *Options) selectFundingCoin(ctx context.Context, genesis *protocol.Genesis, missing []ledger.Address) (string, error) {
	if o.FundingKey == nil {
		return "", fmt.Errorf("%w, and %d addresses have none, such as %s", ErrFundingKeyRequired, len(missing), missing[0])
	}
	funder, err := o.Ledger.GetAccount(ctx, o.FundingKey.Address())
	if err != nil {
		return "", err
	}
	coin, err := findFundingCoin(&genesis.Catalog, &funder, uint64(len(missing)))
	if err != nil || funder.Address == genesis.Custody.Address {
		return "", cmp.Or(err, errors.New("the funding key is the custody key; custody must make no payment before the launch"))
	}
	return coin, nil
}

// findFundingCoin returns a coin of which funder has one base unit for each of accountCount accounts.
func findFundingCoin(catalog *protocol.Catalog, funder *ledger.Account, accountCount uint64) (string, error) {
	for _, asset := range catalog.Assets {
		if asset.IsCoin && funder.Balances[asset.Symbol] >= accountCount {
			return asset.Symbol, nil
		}
	}
	return "", fmt.Errorf("%s needs %d base units of a coin on the ledger, one for each account to create", funder.Address,
		accountCount)
}
