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
	// accountsPerHeadRead bounds the accounts that one fork during a listing makes the command read again.
	accountsPerHeadRead = 32 * concurrentReadsMax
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

// blockPosition names a block that may not be final. Any block that replaces it has a higher branch.
type blockPosition struct{ height, branch uint64 }

// accountEvidence maps a block to the addresses that have an account in it.
type accountEvidence map[blockPosition][]ledger.Address

// createMissingAccounts returns how many of addresses had no account, and creates those unless IsDryRun is set. A fork can drop the
// transfers of an interrupted run, so it repeats that for each address whose account was seen only in an orphaned block.
func (o *Options) createMissingAccounts(ctx context.Context, genesis *protocol.Genesis, addresses []ledger.Address) (missingCount int, _ error) {
	wasMissing := map[ledger.Address]bool{}
	for len(addresses) > 0 {
		funder, err := o.waitForPendingFunding(ctx)
		if err != nil {
			return len(wasMissing), err
		}
		missing, evidence, err := o.listMissingAccounts(ctx, addresses)
		for _, address := range missing {
			wasMissing[address] = true
		}
		if err != nil || o.IsDryRun {
			return len(wasMissing), err
		}
		if err := o.fundMissingAccounts(ctx, genesis, missing, funder, evidence); err != nil {
			return len(wasMissing), err
		}
		if addresses, err = o.listOrphanedAccounts(ctx, evidence); err != nil {
			return len(wasMissing), err
		}
	}
	return len(wasMissing), nil
}

// listOrphanedAccounts waits until the heights of evidence are final, and returns the addresses of the blocks that a fork has replaced.
func (o *Options) listOrphanedAccounts(ctx context.Context, evidence accountEvidence) (orphaned []ledger.Address, _ error) {
	for block, addresses := range evidence {
		final, err := o.waitFinalHeader(ctx, block.height)
		if err != nil {
			return nil, err
		}
		if final.Branch > block.branch {
			orphaned = append(orphaned, addresses...)
		}
	}
	slices.SortFunc(orphaned, ledger.Address.Compare)
	return orphaned, nil
}

// fundMissingAccounts creates the accounts of missing, and adds those that another transaction creates meanwhile to evidence.
// funder was read before missing was listed.
//
// A transaction of an interrupted run can reach the ledger at any time. So each attempt reads the sequence number,
// and brings missing up to date with the few blocks until then: only one of two transactions that pay the same addresses can execute.
func (o *Options) fundMissingAccounts(
	ctx context.Context, genesis *protocol.Genesis, missing []ledger.Address, funder ledger.Account, evidence accountEvidence,
) error {
	if len(missing) == 0 {
		return nil
	}
	coin, err := o.selectFundingCoin(ctx, genesis, missing)
	if err != nil {
		return err
	}
	for attempt, isFirst := 1, true; ; attempt, isFirst = attempt+1, false {
		firstHeight, previousCount := ledger.ComputeFinalHeight(funder.Height)+1, len(missing)
		if funder, err = o.waitForPendingFunding(ctx); err != nil {
			return err
		}
		payingBlocks, err := o.findRecipients(ctx, firstHeight, funder.Height)
		if err != nil {
			return err
		}
		missing = slices.DeleteFunc(missing, func(address ledger.Address) bool {
			block, isPaid := payingBlocks[address]
			if isPaid {
				evidence[block] = append(evidence[block], address)
			}
			return isPaid
		})
		if len(missing) < previousCount {
			attempt = 1
		}
		if isFirst {
			o.ReportProgress(fmt.Sprintf("creating %d ledger accounts with one base unit of %s each", len(missing), coin))
		}
		if err := o.createAccounts(ctx, coin, missing, funder); !isSequenceTaken(err) || attempt == fundingAttemptsMax {
			return err
		}
	}
}

// findRecipients returns, for each address that a block from firstHeight to lastHeight pays, the first such block.
func (o *Options) findRecipients(ctx context.Context, firstHeight, lastHeight uint64) (map[ledger.Address]blockPosition, error) {
	payingBlocks := map[ledger.Address]blockPosition{}
	err := ledger.FollowBlockRange(ctx, o.Ledger, firstHeight, lastHeight, func(header *ledger.Header, encoded []byte) error {
		block, err := ledger.DecodeBlock(encoded)
		if err != nil {
			return err
		}
		// A fork has replaced these blocks.
		maps.DeleteFunc(payingBlocks, func(_ ledger.Address, paying blockPosition) bool { return paying.height >= header.Height })
		for index := range block.Transactions {
			for _, operation := range block.Transactions[index].Operations {
				if transfer := operation.Transfer; transfer != nil {
					payingBlocks[transfer.To] = cmp.Or(payingBlocks[transfer.To], blockPosition{header.Height, header.Branch})
				}
			}
		}
		return nil
	})
	return payingBlocks, err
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

// listMissingAccounts returns those of addresses that have no account, and the evidence for the others.
func (o *Options) listMissingAccounts(ctx context.Context, addresses []ledger.Address) (missing []ledger.Address, _ accountEvidence, _ error) {
	evidence := accountEvidence{}
	for chunk := range slices.Chunk(addresses, accountsPerHeadRead) {
		accounts, branch, err := o.readAccounts(ctx, chunk)
		if err != nil {
			return nil, nil, err
		}
		for index, account := range accounts {
			if block := (blockPosition{account.Height, branch}); account.Exists {
				evidence[block] = append(evidence[block], chunk[index])
			} else {
				missing = append(missing, chunk[index])
			}
		}
	}
	return missing, evidence, nil
}

// readAccounts also returns the head's branch from before the reads, because an account names only the height of its block.
func (o *Options) readAccounts(ctx context.Context, addresses []ledger.Address) (_ []ledger.Account, branch uint64, _ error) {
	info, err := o.Ledger.GetInfo(ctx)
	if err != nil {
		return nil, 0, err
	}
	head, err := ledger.DecodeHeader(info.SignedHead)
	if err != nil {
		return nil, 0, fmt.Errorf("read the ledger's head: %w", err)
	}
	accounts := make([]ledger.Account, len(addresses))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentReadsMax)
	for index, address := range addresses {
		group.Go(func() (err error) {
			accounts[index], err = o.Ledger.GetAccount(ctx, address)
			return err
		})
	}
	return accounts, head.Branch, group.Wait()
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
