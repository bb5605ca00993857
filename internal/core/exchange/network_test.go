package exchange_test

import (
	"bytes"
	"maps"
	"math"
	"math/big"
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// testingT is what *testing.T and *rapid.T have in common.
type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// testNetwork is a block producer and one node. It checks every invariant after every block.
type testNetwork struct {
	*replaytest.Producer
	t       testingT
	genesis *protocol.Genesis
	chain   *replay.Chain
	// observations has one entry for each height of the current branch.
	observations []observation
	snapshots    []capturedSnapshot
}

// observation is what an outsider knows after a block from the ledger.
type observation struct {
	encodedBlock []byte
	// supplies has each token's supply and custody's ledger balance of each coin.
	supplies [protocol.AssetsMax]uint64
}

type levelKey struct {
	Market protocol.MarketID
	Side   protocol.Side
	Price  uint64
}

func newTestNetwork(t testingT, genesis *protocol.Genesis) *testNetwork {
	t.Helper()
	chain, err := replay.New(genesis)
	if err != nil {
		t.Fatalf("%v", err)
	}
	var first observation
	copy(first.supplies[:], genesis.ComputeSupplies())
	return &testNetwork{
		Producer: replaytest.NewProducer(genesis), t: t, genesis: genesis, chain: chain, observations: []observation{first},
	}
}

func (n *testNetwork) applyBlock(transactions ...ledger.IncludedTransaction) *event.Block {
	n.t.Helper()
	encoded := n.Produce(transactions...)
	events, err := n.chain.Apply(encoded)
	if err != nil {
		n.t.Fatalf("%v", err)
	}
	observed := n.observeBlock(encoded, events)
	n.checkConservation(events.Exposure, observed)
	n.checkLimit(events.Exposure)
	n.checkBooks()
	n.checkSnapshot()
	for _, trade := range events.Trades {
		buyer, seller := trade.Taker, trade.Maker
		if trade.TakerSide == protocol.Sell {
			buyer, seller = seller, buyer
		}
		if trade.Value == 0 || buyer.Fee > trade.Quantity/10+1 || seller.Fee > trade.Value/10+1 || buyer.Owner == seller.Owner {
			n.t.Fatalf("trade %+v is a self-trade, has no value, or has a fee above the highest rate", trade)
		}
	}
	return events
}

// newPriceFeeds returns a feed from every operator that changes the price of one market.
func (n *testNetwork) newPriceFeeds(market protocol.MarketID, price uint64) (transactions []ledger.IncludedTransaction) {
	prices := *n.chain.State().Signers().Prices()
	prices[market] = price
	for _, operator := range n.genesis.Operators {
		transactions = append(transactions,
			n.NewOperations(operator.Owner, protocol.PriceFeed{Prices: prices[:n.genesis.CountPrimaryMarkets()]}))
	}
	return transactions
}

// newVotes returns vote from every operator.
func (n *testNetwork) newVotes(vote protocol.Operation) (transactions []ledger.IncludedTransaction) {
	for _, operator := range n.genesis.Operators {
		transactions = append(transactions, n.NewOperations(operator.Owner, vote))
	}
	return transactions
}

// newUpgradeVotes returns the transactions that activate the newest rules version in block activationHeight.
// It also upgrades the headers.
func (n *testNetwork) newUpgradeVotes(activationHeight uint64) []ledger.IncludedTransaction {
	const version = protocol.SupportedRulesVersion
	n.UpgradeHeaders()
	transactions := n.newVotes(protocol.Vote{Parameter: protocol.RulesVersion, Value: version, ActivationHeight: activationHeight})
	for _, operator := range n.genesis.Operators {
		transactions = append(transactions, n.NewOperations(operator.SigningKey.Address(), protocol.AnnounceSupport{RulesVersion: version}))
	}
	return transactions
}

func (n *testNetwork) includeOutstandingBatches() (transactions []ledger.IncludedTransaction) {
	for _, batch := range n.chain.State().Payouts().Outstanding() {
		transactions = append(transactions, replaytest.IncludeBatch(batch))
	}
	return transactions
}

func (n *testNetwork) observeBlock(encoded []byte, events *event.Block) observation {
	observed := n.observations[events.Height-1]
	observed.encodedBlock = encoded
	for _, batch := range events.Executed {
		for _, operation := range batch.Transaction.Operations[:len(batch.Payouts)] {
			coin, _ := n.genesis.FindAsset(operation.Transfer.Coin)
			observed.supplies[coin] -= operation.Transfer.Amount
		}
	}
	for _, transaction := range events.Source.Transactions {
		for _, operation := range transaction.Operations {
			if transfer := operation.Transfer; transfer != nil &&
				transfer.To == n.genesis.Custody.Address && events.Theft == nil {
				coin, _ := n.genesis.FindAsset(transfer.Coin)
				observed.supplies[coin] += transfer.Amount
			}
		}
	}
	for _, issuance := range events.Issuances {
		observed.supplies[issuance.Asset] += issuance.Amount
		if token := events.Catalog.Assets[issuance.Asset]; observed.supplies[issuance.Asset] > token.SupplyMax || issuance.Issuer != token.Issuer {
			n.t.Fatalf("issuance %+v breaks the terms %+v", issuance, token)
		}
	}
	n.observations = append(n.observations[:events.Height], observed)
	return observed
}

// checkConservation adds up every account, order, payout, fee and bond.
func (n *testNetwork) checkConservation(exposure event.Exposure, observed observation) {
	n.t.Helper()
	state := n.chain.State()
	var idle, held, unpaid, total [protocol.AssetsMax]uint64
	for account := range state.Accounts() {
		var inOrders [protocol.AssetsMax]uint64
		orders := state.ListOrders(account.Owner, protocol.AllMarkets, 0, math.MaxInt)
		for _, order := range orders {
			if market := state.Catalog().Markets[order.Market]; order.Side == protocol.Buy {
				inOrders[market.Coin] += order.Held
			} else {
				inOrders[market.Token] += order.Held
			}
		}
		for asset, balance := range account.Balances {
			if balance.Held != inOrders[asset] || balance.Available > protocol.AmountMax ||
				len(orders) != account.OpenOrderCount {
				n.t.Fatalf("account %+v does not match its orders %+v", account, orders)
			}
			idle[asset] += balance.Available
			held[asset] += balance.Held
		}
	}
	for payout := range state.Payouts().All() {
		unpaid[payout.Asset] += payout.Amount
	}
	if idle != exposure.Idle || held != exposure.Held || unpaid != exposure.Unpaid {
		n.t.Fatalf("exposure is %+v, expected idle %v, held %v and unpaid %v", exposure, idle, held, unpaid)
	}
	for asset := range total {
		total[asset] = idle[asset] + held[asset] + unpaid[asset] + exposure.Fees[asset]
	}
	for _, operator := range state.Signers().Operators() {
		total[n.genesis.BondAsset] += operator.Bond
	}
	if total != observed.supplies {
		n.t.Fatalf("exchange owes %v, expected %v", total, observed.supplies)
	}
}

// checkLimit checks P1 in exact arithmetic.
func (n *testNetwork) checkLimit(exposure event.Exposure) {
	n.t.Helper()
	toRational := func(value uint64) *big.Rat { return new(big.Rat).SetUint64(value) }
	heldValue := new(big.Rat)
	for index, market := range n.genesis.Markets {
		if market.Token == n.genesis.BondAsset {
			heldValue.Add(heldValue,
				new(big.Rat).Quo(toRational(exposure.Held[market.Coin]), toRational(exposure.Prices[index])))
		}
	}
	heldValue.Mul(heldValue, toRational(protocol.ComputeScale(n.genesis.Assets[n.genesis.BondAsset].Decimals)))
	if heldValue.Cmp(toRational(exposure.Collateral)) > 0 {
		n.t.Fatalf("held value %s exceeds the collateral %d", heldValue, exposure.Collateral)
	}
}

// checkBooks checks that no book is crossed and that the orders sum to the depth.
func (n *testNetwork) checkBooks() {
	n.t.Helper()
	state := n.chain.State()
	fromDepth, fromOrders := map[levelKey]uint64{}, map[levelKey]uint64{}
	for market := range protocol.MarketID(len(state.Catalog().Markets)) {
		bids, asks := state.GetDepth(market, protocol.Buy, math.MaxInt), state.GetDepth(market, protocol.Sell, math.MaxInt)
		if len(bids) > 0 && len(asks) > 0 && bids[0].Price >= asks[0].Price {
			n.t.Fatalf("market %d is crossed: bids %v, asks %v", market, bids, asks)
		}
		for side, levels := range [][]exchange.Level{protocol.Buy: bids, protocol.Sell: asks} {
			for _, level := range levels {
				fromDepth[levelKey{Market: market, Side: protocol.Side(side), Price: level.Price}] = level.Quantity
			}
		}
	}
	for order := range state.Orders() {
		if key := (levelKey{Market: order.Market, Side: order.Side, Price: order.Price}); order.Type != protocol.StopOrder {
			fromOrders[key] += min(order.Remaining, math.MaxUint64-fromOrders[key])
		}
	}
	if !maps.Equal(fromDepth, fromOrders) {
		n.t.Fatalf("the depth has the levels %v, expected %v", fromDepth, fromOrders)
	}
}

// checkSnapshot relies on Restore, which computes the state hash from scratch and compares it with
// the incremental one.
func (n *testNetwork) checkSnapshot() {
	n.t.Helper()
	encoded := n.chain.State().EncodeSnapshot()
	restored, err := exchange.Restore(n.genesis, encoded)
	if err != nil {
		n.t.Fatalf("%v", err)
	}
	if !bytes.Equal(restored.EncodeSnapshot(), encoded) || restored.GetExposure() != n.chain.State().GetExposure() {
		n.t.Fatalf("state at height %d changed in a snapshot round trip", n.Height())
	}
	n.checkEarlierSnapshots()
	n.snapshots = append(n.snapshots, capturedSnapshot{n.chain.State().CaptureSnapshot(), encoded})
}

// capturedSnapshot is a snapshot and the encoding of the state at the time of its capture.
type capturedSnapshot struct {
	*exchange.Snapshot
	expected []byte
}

// checkEarlierSnapshots checks that the latest block changed no snapshot of a recent ancestor.
func (n *testNetwork) checkEarlierSnapshots() {
	n.t.Helper()
	n.snapshots = slices.DeleteFunc(n.snapshots, func(captured capturedSnapshot) bool {
		return captured.Checkpoint.Height >= n.Height() || captured.Checkpoint.Height+2*ledger.FinalityDepth < n.Height()
	})
	for _, captured := range n.snapshots {
		var actual bytes.Buffer
		if err := captured.EncodeTo(&actual, new(sync.Mutex)); err != nil ||
			!bytes.Equal(actual.Bytes(), captured.expected) {
			n.t.Fatalf("block %d changed the snapshot of height %d; the error is %v",
				n.Height(), captured.Checkpoint.Height, err)
		}
	}
}

// applyUnchecked is applyBlock without the checks whose cost grows with the state.
func (n *testNetwork) applyUnchecked(transactions ...ledger.IncludedTransaction) *event.Block {
	return require.Value(n.chain.Apply(n.Produce(transactions...)))
}

// repeatOperations returns transactions in which sender sends newOperation(index) for count indexes.
func (n *testNetwork) repeatOperations(
	sender ledger.Address, count int, newOperation func(index uint64) protocol.Operation,
) (transactions []ledger.IncludedTransaction) {
	operations := make([]protocol.Operation, count)
	for index := range operations {
		operations[index] = newOperation(uint64(index))
	}
	for chunk := range slices.Chunk(operations, ledger.OperationsMax) {
		transactions = append(transactions, n.NewOperations(sender, chunk...))
	}
	return transactions
}

// newFundedGenesis returns a genesis whose traders have TokenBalance of every asset.
func newFundedGenesis(traderCount int, getAddress func(index int) ledger.Address) *protocol.Genesis {
	genesis := replaytest.NewGenesis(3, 0)
	genesis.Parameters[protocol.BondMin] = 1
	balances := slices.Repeat([]uint64{replaytest.TokenBalance}, len(genesis.Assets))
	for index := range traderCount {
		genesis.Allocations = append(genesis.Allocations, protocol.Allocation{Owner: getAddress(index), Balances: balances})
	}
	return genesis
}

func setCollateral(genesis *protocol.Genesis, collateral uint64) *protocol.Genesis {
	for index := range genesis.Operators {
		genesis.Operators[index].Bond = collateral
	}
	return genesis
}
