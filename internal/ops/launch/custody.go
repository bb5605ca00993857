package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// The errors that a missing key in Options causes.
var (
	ErrCustodyKeyRequired = errors.New("the handover needs the key of the custody account")
	ErrFundingKeyRequired = errors.New("an address can send only after a transfer has created its ledger account")
)

// sumPaidIn returns the coins that each address has sent to custody up to custody.Height. The address
// is public before the launch, so refusing a non-empty account would let anyone block it with dust.
func (o *Options) sumPaidIn(ctx context.Context, catalog *protocol.Catalog, custody *ledger.Account) (balanceSheet, error) {
	paidIn := newBalanceSheet(catalog)
	for cursor, hasMore := "", true; hasMore; hasMore = cursor != "" {
		page, err := o.Ledger.ListTransfers(ctx, custody.Address, cursor, ledgerapi.PageLengthMax)
		if err != nil {
			return nil, err
		}
		for _, transfer := range page.Transfers {
			if transfer.From == custody.Address {
				return nil, fmt.Errorf("custody account %s made a payment in block %d; "+
					"a launch needs an account that has made none",
					custody.Address, transfer.Height)
			}
			if coin, isListed := catalog.FindCoin(transfer.Coin); isListed && transfer.Height <= custody.Height {
				paidIn[coin].add(transfer.From, transfer.Amount)
			}
		}
		cursor = page.NextCursor
	}
	for index, asset := range catalog.Assets {
		if balance, explained := custody.Balances[asset.Symbol], paidIn[index].sum(); asset.IsCoin && balance != explained {
			return nil, fmt.Errorf("custody account %s holds %d base units of %s, but transfers explain %d; "+
				"a launch needs an account that started empty",
				custody.Address, balance, asset.Symbol, explained)
		}
	}
	return paidIn, nil
}

// handOverCustody creates the operators' ledger accounts and makes their multisig the authority of
// custody, unless that is already done. It returns a final block in which both hold.
func (o *Options) handOverCustody(
	ctx context.Context, genesis *protocol.Genesis, custody *ledger.Account,
) (ledger.BlockRef, error) {
	handover, err := o.planHandover(genesis, custody)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	if err := o.createAccounts(ctx, genesis); err != nil {
		return ledger.BlockRef{}, err
	}
	startHeight := custody.Height
	if handover != nil {
		o.ReportProgress(fmt.Sprintf("handing custody account %s to %d operators", custody.Address, len(genesis.Operators)))
		startHeight, err = o.sendUntilFinal(ctx, *handover)
		if err != nil {
			return ledger.BlockRef{}, fmt.Errorf("hand over custody: %w", err)
		}
	}
	return o.waitFinalBlock(ctx, genesis.ChainID, startHeight)
}

// planHandover returns nil if the operators already control custody, as after an interrupted run.
func (o *Options) planHandover(genesis *protocol.Genesis, custody *ledger.Account) (*client.Request, error) {
	authority := &registry.NewGenesisSet(genesis).Authority
	switch {
	case custody.Authority != nil && custody.Authority.Equal(authority):
		return nil, nil
	case custody.Authority != nil:
		return nil, fmt.Errorf("custody account %s already belongs to a multisig with other keys, weights or threshold; "+
			"use the entries and threshold of that handover, or a new custody account", custody.Address)
	case o.CustodyKey == nil || o.CustodyKey.Address() != custody.Address:
		return nil, fmt.Errorf("%w %s", ErrCustodyKeyRequired, custody.Address)
	}
	return &client.Request{
		Key: o.CustodyKey, Lane: protocol.LaneTransfer, Operations: []ledger.Operation{{Authority: authority}},
	}, nil
}

// createAccounts gives a ledger account to custody and to each owner key and signing key.
func (o *Options) createAccounts(ctx context.Context, genesis *protocol.Genesis) error {
	addresses := []ledger.Address{genesis.Custody.Address}
	for _, operator := range genesis.Operators {
		addresses = append(addresses, operator.Owner, operator.SigningKey.Address())
	}
	var missing []ledger.Address
	for _, address := range addresses {
		account, err := o.Ledger.GetAccount(ctx, address)
		if err != nil {
			return err
		}
		if !account.Exists {
			missing = append(missing, address)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	if o.FundingKey == nil {
		return fmt.Errorf("%w, and %d addresses have none, such as %s", ErrFundingKeyRequired, len(missing), missing[0])
	}
	funder, err := o.Ledger.GetAccount(ctx, o.FundingKey.Address())
	if err != nil {
		return err
	}
	coin, err := findFundingCoin(&genesis.Catalog, &funder, uint64(len(missing)))
	if err != nil || funder.Address == genesis.Custody.Address {
		return cmp.Or(err, errors.New("the funding key is the custody key; custody must make no payment before the launch"))
	}
	transfers := make([]ledger.Transfer, len(missing))
	for index, address := range missing {
		transfers[index] = ledger.Transfer{To: address, Coin: coin, Amount: 1}
	}
	o.ReportProgress(fmt.Sprintf("creating %d ledger accounts with one base unit of %s each", len(missing), coin))
	_, err = o.sendUntilFinal(ctx, client.NewTransferRequest(o.FundingKey, transfers...))
	return err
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

func (o *Options) sendUntilFinal(ctx context.Context, request client.Request) (height uint64, err error) {
	sender, err := client.NewSender(ctx, o.Ledger, client.SenderOptions{})
	if err != nil {
		return 0, err
	}
	defer sender.Close()
	submissions, err := sender.Send(ctx, request)
	if err != nil {
		return 0, err
	}
	return submissions[0].WaitFinal(ctx)
}

func (o *Options) waitFinalBlock(ctx context.Context, chainID ledger.ChainID, height uint64) (ledger.BlockRef, error) {
	block := ledger.BlockRef{Height: height}
	err := ledger.FollowBlockRange(ctx, o.Ledger, height, height+ledger.FinalityDepth, func(header *ledger.Header, _ []byte) error {
		if header.Height == height {
			block.Hash = header.ComputeHash(chainID)
		}
		return nil
	})
	return block, err
}
