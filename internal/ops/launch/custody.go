package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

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
	transfers, searchedFrom, err := o.listIndexedTransfers(ctx, custody.Address)
	if err != nil {
		return nil, err
	}
	paidIn := newBalanceSheet(catalog)
	var paymentErr error
	addTransfers := func(transfers []ledgerapi.Transfer) {
		for _, transfer := range transfers {
			if transfer.From == custody.Address && paymentErr == nil {
				paymentErr = fmt.Errorf("custody account %s made a payment in block %d; "+
					"a launch needs an account that has made none",
					custody.Address, transfer.Height)
			}
			if coin, isListed := catalog.FindCoin(transfer.Coin); isListed && transfer.Height <= custody.Height {
				paidIn[coin].add(transfer.From, transfer.Amount)
			}
		}
	}
	addTransfers(transfers)
	// A transaction other than a handover may be a payment, which only the whole chain rules out.
	isDone := func() bool {
		return paymentErr != nil || (countSent(custody) <= custody.AuthorityVersion && checkExplained(catalog, custody, paidIn) == nil)
	}
	if searchedFrom > 0 && !isDone() {
		o.ReportProgress(fmt.Sprintf("searching the blocks below %d for transfers to custody", searchedFrom))
		err = scanBackward(ctx, o.Ledger, custody.Address, searchedFrom-1, func(transaction custodyTransaction) bool {
			addTransfers(transaction.listTransfers(custody.Address))
			return isDone()
		})
	}
	return paidIn, cmp.Or(err, paymentErr, checkExplained(catalog, custody, paidIn))
}

// listIndexedTransfers returns every transfer of address from block searchedFrom on, below which the ledger's index has expired.
func (o *Options) listIndexedTransfers(ctx context.Context, address ledger.Address) (transfers []ledgerapi.Transfer, searchedFrom uint64, _ error) {
	for cursor, hasMore := "", true; hasMore; hasMore = cursor != "" {
		page, err := o.Ledger.ListTransfers(ctx, address, cursor, ledgerapi.PageLengthMax)
		if err != nil {
			return nil, 0, err
		}
		transfers, cursor, searchedFrom = append(transfers, page.Transfers...), page.NextCursor, page.SearchedFrom
	}
	// More of the index can expire between two pages.
	return slices.DeleteFunc(transfers, func(transfer ledgerapi.Transfer) bool { return transfer.Height < searchedFrom }), searchedFrom, nil
}

func checkExplained(catalog *protocol.Catalog, custody *ledger.Account, paidIn balanceSheet) error {
	for index, asset := range catalog.Assets {
		if balance, explained := custody.Balances[asset.Symbol], paidIn[index].sum(); asset.IsCoin && balance != explained {
			return fmt.Errorf("custody account %s holds %d base units of %s, but transfers explain %d; "+
				"a launch needs an account that started empty",
				custody.Address, balance, asset.Symbol, explained)
		}
	}
	return nil
}

// checkNotStarted refuses a second genesis for an exchange whose nodes have run since the handover. Both would be valid
// for one custody account, and each would take the other's payouts for a theft.
//
// It searches backward from the head, where a running exchange has heartbeats or batches, to the handover.
func (o *Options) checkNotStarted(ctx context.Context, genesis *protocol.Genesis, custody *ledger.Account) error {
	const blocksPerSearch = 256
	isSigningAddress := map[ledger.Address]bool{}
	for _, operator := range genesis.Operators {
		isSigningAddress[operator.SigningKey.Address()] = true
	}
	var handoverHeight, activityHeight uint64
	scanBlock := func(_ *ledger.Header, encoded []byte) error {
		block, err := ledger.DecodeBlock(encoded)
		if err != nil {
			return err
		}
		for index := range block.Transactions {
			switch transaction := &block.Transactions[index]; {
			case transaction.Sender == custody.Address && transaction.Anchor.Hash.IsZero():
				handoverHeight = block.Height
			// Only a batch that the nodes have sealed has an anchor.
			case transaction.Sender == custody.Address, transaction.Lane == protocol.LaneNode && isSigningAddress[transaction.Sender]:
				activityHeight = block.Height
			}
		}
		return nil
	}
	for end := custody.Height; custody.Authority != nil && end > 0 && max(handoverHeight, activityHeight) == 0; {
		start := end - min(end, blocksPerSearch)
		if err := ledger.FollowBlockRange(ctx, o.Ledger, start+1, end, scanBlock); err != nil {
			return err
		}
		end = start
	}
	if activityHeight > handoverHeight {
		return fmt.Errorf("the exchange of custody account %s has already started: its nodes sent a heartbeat or a batch in block %d; "+
			"use its genesis, or a new custody account", custody.Address, activityHeight)
	}
	return nil
}

// handOverCustody creates the operators' ledger accounts and makes their multisig the authority of
// custody, unless that is already done. It returns a final block in which they control custody.
//
// With isSuccessor, the accounts come last: until the handover, thieves of the former custody can take every transfer slot.
func (o *Options) handOverCustody(
	ctx context.Context, genesis *protocol.Genesis, custody *ledger.Account, isSuccessor bool,
) (ledger.BlockRef, error) {
	handover, err := o.planHandover(genesis, custody)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	prepareAccounts := o.createOperatorAccounts
	if isSuccessor {
		prepareAccounts = o.checkOperatorFunding
	}
	if err := prepareAccounts(ctx, genesis); err != nil {
		return ledger.BlockRef{}, err
	}
	startHeight := custody.Height
	if handover != nil {
		o.ReportProgress(fmt.Sprintf("handing custody account %s to %d operators", custody.Address, len(genesis.Operators)))
		startHeight, err = o.sendUntilFinal(ctx, nil, *handover)
		if err != nil {
			return ledger.BlockRef{}, fmt.Errorf("hand over custody: %w", err)
		}
	}
	if isSuccessor {
		if err := o.createOperatorAccounts(ctx, genesis); err != nil {
			return ledger.BlockRef{}, err
		}
	}
	return o.waitFinalBlock(ctx, genesis.ChainID, startHeight)
}

// checkGivenKeys makes the checks of handOverCustody, but needs no key that Options lacks.
func (o *Options) checkGivenKeys(ctx context.Context, genesis *protocol.Genesis, custody *ledger.Account) error {
	if _, err := o.planHandover(genesis, custody); err != nil && (o.CustodyKey != nil || !errors.Is(err, ErrCustodyKeyRequired)) {
		return err
	}
	if o.FundingKey == nil {
		return nil
	}
	return o.checkOperatorFunding(ctx, genesis)
}

// checkOperatorFunding returns an error unless FundingKey can create the operators' missing accounts.
func (o *Options) checkOperatorFunding(ctx context.Context, genesis *protocol.Genesis) error {
	missing, _, err := o.listMissingAccounts(ctx, listOperatorAddresses(genesis))
	if err == nil && len(missing) > 0 {
		_, err = o.selectFundingCoin(ctx, genesis, missing)
	}
	return err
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

// sendUntilFinal returns the block that holds the last of requests. account, unless nil, supplies their first sequence number.
func (o *Options) sendUntilFinal(ctx context.Context, account *ledger.Account, requests ...client.Request) (height uint64, err error) {
	sender, err := client.NewSender(ctx, o.Ledger, client.SenderOptions{})
	if err != nil {
		return 0, err
	}
	defer sender.Close()
	if account != nil {
		sender.SetAccount(*account)
	}
	submissions, err := o.sendSequentially(ctx, sender, requests)
	if err != nil {
		return 0, err
	}
	for _, submission := range submissions {
		height, err = submission.WaitFinal(ctx)
		if err != nil {
			return 0, err
		}
	}
	return height, nil
}

// sendSequentially sends each of requests once the ledger has the previous one. So an interruption leaves at most one
// transaction in transit, and none follows a transaction whose sequence number another has taken.
func (o *Options) sendSequentially(ctx context.Context, sender *client.Sender, requests []client.Request) ([]*client.Submission, error) {
	var submissions []*client.Submission
	for _, request := range requests {
		sent, err := sender.Send(ctx, request)
		if err != nil {
			return nil, err
		}
		if status, err := o.Ledger.GetTransactionStatus(ctx, sent[0].ID()); err != nil || status.State == ledgerapi.StateUnknown {
			if _, err := sent[0].WaitIncluded(ctx); err != nil {
				return nil, err
			}
		}
		submissions = append(submissions, sent[0])
	}
	return submissions, nil
}

func (o *Options) waitFinalBlock(ctx context.Context, chainID ledger.ChainID, height uint64) (ledger.BlockRef, error) {
	header, err := o.waitFinalHeader(ctx, height)
	return ledger.BlockRef{Height: height, Hash: header.ComputeHash(chainID)}, err
}

func (o *Options) waitFinalHeader(ctx context.Context, height uint64) (final ledger.Header, _ error) {
	err := ledger.FollowBlockRange(ctx, o.Ledger, height, height+ledger.FinalityDepth, func(header *ledger.Header, _ []byte) error {
		if header.Height == height {
			final = *header
		}
		return nil
	})
	return final, err
}
