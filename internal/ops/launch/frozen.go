package launch

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// frozenExchange replays an exchange, and records the custody transfers that its state ignores once a
// theft or an unknown rules version has frozen it.
type frozenExchange struct {
	chain *replay.Chain
	// head is the last block. From an unknown rules version on, watch takes the blocks instead of chain.
	head  ledger.BlockRef
	watch *exchange.CustodyWatch
	// thieves holds the owners whose keys signed an unsealed transaction. Once isAuthorityReplaced by one, signatures
	// refer to the thieves' own list of keys, and name nobody.
	thieves             []ledger.Address
	isAuthorityReplaced bool
	// lateBatches holds the sealed batches that executed although the frozen state lists them as outstanding.
	lateBatches []*payout.Batch
	// prices ends with the last block before the exchange froze.
	prices *priceHistory
	// isActivated marks, by AssetID, the assets of the genesis and the tokens whose listing has been activated.
	isActivated [protocol.AssetsMax]bool
	// stolenCoins holds what each address has of the unsealed payments. Every transfer moves such coins first.
	stolenCoins balanceSheet
	// Since the exchange froze, each address has sent custody the stolen coins of recycledDeposits and the other coins of lateDeposits.
	lateDeposits, recycledDeposits balanceSheet
	// unsealedPayments holds what each address received from custody outside a sealed batch.
	unsealedPayments balanceSheet
	// lateBalance is the part of the late deposits that no unsealed payment has taken yet, and
	// lateBalanceMax its peak. Both are indexed by AssetID.
	lateBalance, lateBalanceMax [protocol.AssetsMax]uint64
}

func newFrozenExchange(genesis *protocol.Genesis) (*frozenExchange, error) {
	chain, err := replay.New(genesis)
	if err != nil {
		return nil, err
	}
	frozen := &frozenExchange{
		chain: chain, head: genesis.Start, prices: newPriceHistory(genesis),
		lateDeposits: newBalanceSheet(&genesis.Catalog), unsealedPayments: newBalanceSheet(&genesis.Catalog),
		stolenCoins: newBalanceSheet(&genesis.Catalog), recycledDeposits: newBalanceSheet(&genesis.Catalog),
	}
	for asset := range genesis.Assets {
		frozen.isActivated[asset] = true
	}
	return frozen, nil
}

// getTheft returns nil until custody sends a transaction that the replay has not sealed.
func (f *frozenExchange) getTheft() *event.Theft {
	if f.watch != nil {
		return f.watch.FirstUnsealed
	}
	return f.chain.State().Theft()
}

// isClosed reports whether a closing has ended. The replay stops at that block, since no balance changes after it.
func (f *frozenExchange) isClosed() bool {
	return f.chain.State().Signers().Closing().Stage == registry.StageClosed
}

func (f *frozenExchange) applyFinalBlock(encoded []byte) error {
	verified, err := f.chain.Verifier().VerifyBlock(encoded)
	if err != nil {
		return err
	}
	block := verified.Source()
	if block.Parent != f.head.Hash {
		return fmt.Errorf("%w: block %d names %s, expected %s", replay.ErrUnknownParent, block.Height, block.Parent, f.head.Hash)
	}
	f.head = ledger.BlockRef{Height: block.Height, Hash: block.ComputeHash(f.chain.Genesis().ChainID)}
	if f.isClosed() {
		return nil
	}
	if f.watch == nil {
		scheduled := f.chain.State().Signers().ScheduledListings()
		events, err := f.chain.ApplyVerified(verified)
		if !errors.Is(err, replay.ErrUpgradeRequired) {
			if err == nil {
				f.recordMarketChanges(block.Height, scheduled)
			}
			if err == nil && events.Theft != nil {
				f.recordTransfers(block, events.Executed)
			} else if err == nil {
				f.prices.addPrices(*f.chain.State().Signers().Prices())
			}
			return err
		}
		f.watch = f.chain.State().WatchCustody()
	}
	f.watch.ObserveFinalBlock(block)
	f.recordTransfers(block, nil)
	return nil
}

// recordMarketChanges follows the block at height. scheduled holds the listings that were waiting before it.
func (f *frozenExchange) recordMarketChanges(height uint64, scheduled []registry.ScheduledListing) {
	signers := f.chain.State().Signers()
	catalog := signers.Catalog()
	for index := range scheduled {
		vote := &scheduled[index].Vote
		if vote.ActivationHeight != height {
			continue
		}
		token, exists := vote.LocateToken(catalog)
		// A listing lapses in a block that freezes or closes the exchange. A delisting can close its market in the same block.
		if exposure := f.chain.State().GetExposure(); exists && exposure.Idle[token]+exposure.Held[token] > 0 {
			f.isActivated[token] = true
		}
		for coin, terms := range vote.Markets {
			if market, found := catalog.FindPair(token, protocol.AssetID(coin)); found && !terms.IsZero() && !signers.GetMarketStatus(market).IsClosed {
				f.isActivated[token] = true
				f.prices.openMarket(int(market), terms.InitialPrice)
			}
		}
	}
	for market := range catalog.Markets {
		if signers.GetMarketStatus(protocol.MarketID(market)).IsClosed {
			f.prices.closeMarket(market)
		}
	}
}

// selectActivated returns the elements of values, which are indexed by AssetID, for the assets that a successor has.
func selectActivated[T any](f *frozenExchange, values []T) (selected []T) {
	for asset, value := range values {
		if f.isActivated[asset] {
			selected = append(selected, value)
		}
	}
	return selected
}

// recordTransfers takes the batches of block that the state has marked as paid in executed.
func (f *frozenExchange) recordTransfers(block *ledger.Block, executed []*payout.Batch) {
	genesis := f.chain.Genesis()
	for index := range block.Transactions {
		transaction := &block.Transactions[index]
		if transaction.Sender == genesis.Custody.Address {
			id := transaction.ComputeID(genesis.ChainID)
			hasID := func(batch *payout.Batch) bool { return batch.ID == id }
			if slices.ContainsFunc(executed, hasID) {
				continue
			}
			// Honest signers sign every sealed batch, also one behind the sequence number that a theft takes.
			outstanding := f.chain.State().Payouts().Outstanding()
			if batchIndex := slices.IndexFunc(outstanding, hasID); batchIndex >= 0 {
				f.lateBatches = append(f.lateBatches, outstanding[batchIndex])
				continue
			}
			f.recordThieves(transaction)
		}
		for _, operation := range transaction.Operations {
			if operation.Transfer != nil {
				f.recordTransfer(transaction.Sender, operation.Transfer)
			}
		}
	}
}

func (f *frozenExchange) recordThieves(unsealed *ledger.IncludedTransaction) {
	if f.isAuthorityReplaced {
		return
	}
	for _, owner := range f.chain.State().ListSigners(unsealed) {
		if !slices.Contains(f.thieves, owner) {
			f.thieves = append(f.thieves, owner)
		}
	}
	f.isAuthorityReplaced = slices.ContainsFunc(unsealed.Operations, func(operation ledger.Operation) bool { return operation.Authority != nil })
}

// debitStolenCoins returns the stolen part of a transfer of amount from sender.
func (f *frozenExchange) debitStolenCoins(coin protocol.AssetID, sender ledger.Address, amount uint64) uint64 {
	return amount - f.stolenCoins[coin].subtract(sender, amount)
}

func (f *frozenExchange) recordTransfer(sender ledger.Address, transfer *ledger.Transfer) {
	custody := f.chain.Genesis().Custody.Address
	switch coin, isListed := f.chain.Genesis().FindCoin(transfer.Coin); {
	case !isListed || sender == transfer.To:
	case sender == custody:
		f.unsealedPayments[coin].add(transfer.To, transfer.Amount)
		f.stolenCoins[coin].add(transfer.To, transfer.Amount)
		f.lateBalance[coin] -= min(f.lateBalance[coin], transfer.Amount)
	case transfer.To == custody:
		stolenAmount := f.debitStolenCoins(coin, sender, transfer.Amount)
		f.recycledDeposits[coin].add(sender, stolenAmount)
		f.lateDeposits[coin].add(sender, transfer.Amount-stolenAmount)
		f.lateBalance[coin] = addSaturating(f.lateBalance[coin], transfer.Amount)
		f.lateBalanceMax[coin] = max(f.lateBalanceMax[coin], f.lateBalance[coin])
	default:
		f.stolenCoins[coin].add(transfer.To, f.debitStolenCoins(coin, sender, transfer.Amount))
	}
}

// sumHoldings returns all that the frozen state owes each address, except bonds: available balances,
// open orders, unpaid payouts and fees.
func (f *frozenExchange) sumHoldings() balanceSheet {
	state := f.chain.State()
	holdings := newBalanceSheet(state.Catalog())
	for account := range state.Accounts() {
		for asset := range holdings {
			holdings[asset].add(account.Owner, account.Balances[asset].Available+account.Balances[asset].Held)
		}
	}
	for unpaid := range state.Payouts().All() {
		if !f.isClosed() { // A closed exchange has only late refunds, which it still pays itself.
			holdings[unpaid.Asset].add(unpaid.Owner, unpaid.Amount)
		}
	}
	for _, batch := range f.lateBatches {
		for _, paid := range batch.Payouts {
			holdings[paid.Asset].subtract(paid.Owner, paid.Amount)
		}
	}
	signers, signerWeights := state.Signers(), amounts{}
	undistributedFees := signers.UnclaimedFees()
	for _, operator := range signers.Operators() {
		signerWeights.add(operator.Owner, signers.Active().GetWeight(operator.Owner))
		for asset := range holdings {
			holdings[asset].add(operator.Owner, operator.Fees.Get(protocol.AssetID(asset)))
			undistributedFees[asset] -= operator.Fees.Get(protocol.AssetID(asset))
		}
	}
	for asset := range holdings {
		holdings[asset].addAll(signerWeights.toWeights().distribute(undistributedFees[asset]))
	}
	return holdings
}
