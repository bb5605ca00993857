package launch

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// keylessIssuer is an address for which nobody can find a key.
var keylessIssuer = ledger.Address{19: 1}

// Export replays the exchange that began with halted until after the theft or the closing that froze it, and returns
// the genesis of its successor, after handing a new custody account to the operators of the entries.
// See newSuccessorGenesis for its settings, and restitution for its balances.
//
// It loads no snapshot, since the thieves can certify any state.
func Export(ctx context.Context, options *Options, halted *protocol.Genesis) (*Summary, error) {
	frozen, err := options.replayUntilFrozen(ctx, halted)
	if err != nil {
		return nil, err
	}
	lacksWitness, err := options.checkWitnessAfterTheft(ctx, frozen)
	if err != nil {
		return nil, err
	}
	genesis := newSuccessorGenesis(frozen)
	options.replaceCustodyAsIssuer(&genesis.Catalog)
	var report *RestitutionReport
	allocate := func(finalHeight uint64, paidIn balanceSheet) (balanceSheet, error) {
		if err := options.replayUntil(ctx, frozen, finalHeight); err != nil {
			return nil, err
		}
		result := computeRestitution(frozen, paidIn, genesis)
		if !frozen.isClosed() {
			report = result.buildReport()
		}
		if frozen.watch != nil {
			report.UnknownRulesHeight = frozen.chain.Head().Height + 1
		}
		return selectActivated(frozen, result.balances), result.debitBonds(genesis.Operators)
	}
	summary, err := options.completeGenesis(ctx, genesis, halted.Custody.Address, allocate)
	if err != nil {
		return nil, err
	}
	summary.Restitution, summary.HasCustodyPriority = report, summary.HasCustodyPriority && !lacksWitness
	return summary, checkTokensConserved(halted, frozen.chain.State(), genesis)
}

// newSuccessorGenesis returns the frozen catalog without its closed markets and the tokens of lapsed listings, the parameters, the
// median prices, and the newest rules, since earlier rules have known faults.
func newSuccessorGenesis(frozen *frozenExchange) *protocol.Genesis {
	registry := frozen.chain.State().Signers()
	genesis := &protocol.Genesis{Catalog: registry.BuildCatalog(), Parameters: registry.Parameters()}
	genesis.SetProfile(registry.Profile())
	assets, markets := genesis.Assets, genesis.Markets
	genesis.Assets, genesis.Markets = selectActivated(frozen, assets), nil
	for index, market := range markets {
		if status := registry.GetMarketStatus(protocol.MarketID(index)); !status.IsClosed {
			market.Token, _ = genesis.FindAsset(assets[market.Token].Symbol) // The token of an open market is activated.
			market.InitialPrice, market.LimitBasisPoints = frozen.prices.computeMedian(index), status.LimitBasisPoints
			genesis.Markets = append(genesis.Markets, market)
		}
	}
	// Before version 3, the default of orders_max exceeded what a node can apply within a block interval.
	if parameters := &genesis.Parameters; parameters[protocol.RulesVersion] < 3 {
		parameters[protocol.OrdersMax] = min(parameters[protocol.OrdersMax], protocol.NewDefaultParameters()[protocol.OrdersMax])
	}
	genesis.Parameters[protocol.RulesVersion], genesis.Parameters[protocol.VenueClosed] = protocol.SupportedRulesVersion, 0
	genesis.Parameters[protocol.ExchangeIDRequired] = 1 // Otherwise it would execute what was signed for its predecessor.
	halted := frozen.chain.Genesis()
	genesis.Predecessors = append(slices.Clone(halted.Predecessors), halted.Custody.Address)
	genesis.Predecessors = genesis.Predecessors[max(0, len(genesis.Predecessors)-protocol.PredecessorsMax):]
	return genesis
}

// replaceCustodyAsIssuer keeps a listing from blocking the export: a spare custody address is public, so a vote can have made it a token's
// issuer. A genesis cannot name custody there, and nobody could issue through it.
func (o *Options) replaceCustodyAsIssuer(successor *protocol.Catalog) {
	for index := range successor.Assets {
		if asset := &successor.Assets[index]; asset.IsListed() && len(o.Entries) > 0 && asset.Issuer == o.Entries[0].Custody {
			asset.Issuer = keylessIssuer
		}
	}
}

func (o *Options) replayUntilFrozen(ctx context.Context, halted *protocol.Genesis) (*frozenExchange, error) {
	if slices.ContainsFunc(o.Entries, func(entry *Entry) bool { return entry.Custody == halted.Custody.Address }) {
		return nil, fmt.Errorf("an entry names the previous custody account %s; "+
			"every operator must make one for a new account",
			halted.Custody.Address)
	}
	details, err := checkGenesis(ctx, o.Ledger, halted)
	if err != nil {
		return nil, err
	}
	frozen, err := newFrozenExchange(halted)
	if err != nil {
		return nil, err
	}
	finalHeight := ledger.ComputeFinalHeight(details.Head.Height)
	if err := o.replayUntil(ctx, frozen, finalHeight); err != nil {
		return nil, err
	}
	if frozen.getTheft() == nil && !frozen.isClosed() {
		return nil, fmt.Errorf("no block up to the final height %d holds a theft or ends a closing, "+
			"so the exchange is not frozen and cannot be exported",
			finalHeight)
	}
	return frozen, nil
}

func (o *Options) replayUntil(ctx context.Context, frozen *frozenExchange, finalHeight uint64) error {
	progress := rate.Sometimes{Interval: 2 * time.Second}
	firstHeight := frozen.head.Height + 1
	return ledger.FollowBlockRange(ctx, o.Ledger, firstHeight, finalHeight, func(header *ledger.Header, encoded []byte) error {
		progress.Do(func() { o.ReportProgress(fmt.Sprintf("replaying block %d of %d", header.Height, finalHeight)) })
		return frozen.applyFinalBlock(encoded)
	})
}

func checkTokensConserved(halted *protocol.Genesis, frozen *exchange.State, successor *protocol.Genesis) error {
	initialSupplies, successorSupplies, exposure := halted.ComputeSupplies(), successor.ComputeSupplies(), frozen.GetExposure()
	for index, asset := range frozen.Catalog().Assets {
		before, after := exposure.Idle[index]+exposure.Held[index]+exposure.Fees[index], uint64(0)
		if !asset.IsListed() {
			before = initialSupplies[index]
		}
		if successorIndex, err := successor.FindAsset(asset.Symbol); err == nil {
			after = successorSupplies[successorIndex]
		}
		if !asset.IsCoin && before != after {
			return fmt.Errorf("the export changes the supply of %s from %d to %d base units", asset.Symbol, before, after)
		}
	}
	return nil
}
