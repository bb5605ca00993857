package server

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/node/prover"
	"github.com/kaldera-market/kaldera/internal/node/snapshot"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// The indexes of the traders of an isolationNode.
const (
	// probeTrader is the client whose latency is measured.
	probeTrader = iota
	// depthTrader has depthOrderCount asks at distinct prices.
	depthTrader
	// fillsTrader has an open and a closed order with largeFillCount fills each, which takerTrader has caused.
	fillsTrader
	takerTrader
	// ladderTrader sends ladders that all have the same first id.
	ladderTrader
	// fundsTrader has full pages of deposits, withdrawals, transfers and rejections.
	fundsTrader
	// pendingTrader's transactions stay in the mempool until drainMempool.
	pendingTrader
	// statementTrader has a short statement.
	statementTrader
	issuerTrader
	isolationTraderCount
)

const (
	isolationOperatorCount = 25
	depthOrderCount        = 100_000
	largeFillCount         = 50_000
	snapshotBytes          = 64 << 20
	// signedLane has no transaction of a replaytest.Producer, so its sequence numbers are consecutive.
	signedLane = 1
)

// isolationLedger is a ledger without rules that answers in constant time.
type isolationLedger struct {
	*archiveLedger
	mutex sync.Mutex
	// withheld has the transactions of pendingTrader.
	mempool, withheld []ledger.IncludedTransaction
	// heights is 0 for a pending transaction.
	heights map[ledger.Hash]uint64
	head    ledger.BlockRef
}

func (l *isolationLedger) SubmitTransactions(_ context.Context, transactions ...*ledger.SignedTransaction) (results []ledger.SubmitResult, _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, signed := range transactions {
		result := ledger.SubmitResult{Code: ledger.SubmitAccepted}
		id := signed.ComputeID()
		switch height, isKnown := l.heights[id]; {
		case height != 0:
			result.Code = ledger.SubmitSequenceConsumed
		case isKnown:
		case signed.Transaction.Sender == replaytest.TraderAddress(pendingTrader):
			l.heights[id], l.withheld = 0, append(l.withheld, includeSigned(signed))
		default:
			l.heights[id], l.mempool = 0, append(l.mempool, includeSigned(signed))
		}
		results = append(results, result)
	}
	return results, nil
}

func includeSigned(signed *ledger.SignedTransaction) ledger.IncludedTransaction {
	included := ledger.IncludedTransaction{Transaction: signed.Transaction}
	included.Signers.Add(0)
	return included
}

func (l *isolationLedger) GetTransactionStatus(_ context.Context, id ledger.Hash) (ledgerapi.TransactionStatus, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch height, isKnown := l.heights[id]; {
	case !isKnown:
		return ledgerapi.TransactionStatus{State: ledgerapi.StateUnknown}, nil
	case height == 0:
		return ledgerapi.TransactionStatus{State: ledgerapi.StatePending}, nil
	case height > ledger.ComputeFinalHeight(l.head.Height):
		return ledgerapi.TransactionStatus{State: ledgerapi.StateIncluded, Height: height}, nil
	default:
		return ledgerapi.TransactionStatus{State: ledgerapi.StateFinal, Height: height}, nil
	}
}

func (l *isolationLedger) getHead() ledger.BlockRef {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.head
}

func (l *isolationLedger) GetAccountTable(context.Context) (*ledgerapi.AccountTable, error) {
	return &ledgerapi.AccountTable{Block: l.getHead(), Coins: []string{"COIN", "USD"}, IsComplete: true}, nil
}

func (l *isolationLedger) GetAccount(ctx context.Context, address ledger.Address) (ledger.Account, error) {
	return l.GetAccountAt(ctx, address, l.getHead().Height)
}

func (l *isolationLedger) GetCommittedAccount(ctx context.Context, address ledger.Address) (ledger.Account, error) {
	return l.GetAccount(ctx, address)
}

func (l *isolationLedger) GetAccountAt(_ context.Context, address ledger.Address, height uint64) (ledger.Account, error) {
	return ledger.Account{Address: address, Height: height, BlockHash: l.getEvents(height).BlockHash}, nil
}

func (l *isolationLedger) getEvents(height uint64) (block *event.Block) {
	l.network.ReadChain(func(*replay.Chain) { block = l.network.Events[height-1] })
	return block
}

func (*isolationLedger) GetDetails(context.Context) (ledgerapi.Details, error) {
	return ledgerapi.Details{HasFaucet: true}, nil
}

func (*isolationLedger) RequestFunds(context.Context, ledger.Address) (ledger.SubmitResult, error) {
	return ledger.SubmitResult{Code: ledger.SubmitAccepted}, nil
}

// memorySnapshots serves the same bytes as every part of every snapshot.
type memorySnapshots []byte

func (memorySnapshots) ListSnapshots() api.Snapshots { return api.Snapshots{} }

func (m memorySnapshots) ServePublic(_ string, resource snapshot.Resource, send snapshot.SendFunc) error {
	if resource.Part == snapshot.PartCertificate {
		m = m[:ledger.DefaultBlockBytesMax]
	}
	return send(io.LimitReader(bytes.NewReader(m), int64(len(m))), uint64(len(m)))
}

// isolationNode is a gateway of the profile fast, in which each route has a costly subject.
type isolationNode struct {
	*testNode
	base      *isolationLedger
	certifier prover.Certifier

	sequenceMutex sync.Mutex
	sequences     [isolationTraderCount]uint64
	// largeLadders, largeOrders and largeWithdrawals are final transactions at the limit on bytes or operations.
	largeLadders, largeOrders, largeWithdrawals *ledger.SignedTransaction
}

func startIsolationNode(b *testing.B) *isolationNode {
	n := startFundedNode(b)
	n.tradeForOneDay(n.listMarkets())
	n.addLargeAccounts()
	n.waitForCompleteHistory()
	return n
}

// startFundedNode returns an isolationNode whose traders have only their deposits.
func startFundedNode(b *testing.B) *isolationNode {
	genesis := replaytest.NewGenesis(isolationOperatorCount, isolationTraderCount)
	replaytest.SetProfile(genesis, ledger.ProfileFast)
	for index := range genesis.Operators {
		genesis.Operators[index].Bond = 1 << 40
	}
	parameters := &genesis.Parameters
	parameters[protocol.OrdersMax], parameters[protocol.NoticeBlocks], parameters[protocol.CheckpointIntervalBlocks] = 1_000_000, 1, 10
	parameters[protocol.SilenceBlocks], parameters[protocol.FeedFreshBlocks] = 1_000_000, 1_000_000
	network := historytest.NewNetworkFromGenesis(b, genesis)
	network.IntervalMs = ledger.ProfileFast.IntervalMs()
	n := &isolationNode{testNode: newTestNode(b, network)}
	n.base = &isolationLedger{archiveLedger: &archiveLedger{stubLedger: n.ledger}, heights: map[ledger.Hash]uint64{}}
	registry := prometheus.NewRegistry()
	n.options.Ledger, n.options.IsGateway, n.options.waitTimeout = n.base, true, 0
	n.options.Balances, n.options.Snapshots = new(prover.Balances), make(memorySnapshots, snapshotBytes)
	n.options.Registerer, n.options.Metrics = registry, promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
	n.options.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	n.options.GenesisFile = filepath.Join(b.TempDir(), "genesis.json")
	require.NoError(b, os.WriteFile(n.options.GenesisFile, require.Value(json.Marshal(genesis)), 0o600))
	n.startServer()
	n.fundTraders()
	n.server.gateway.Activate()
	return n
}

// produceBlock also includes the mempool and custody's batches.
func (n *isolationNode) produceBlock(transactions ...ledger.IncludedTransaction) *event.Block {
	n.base.mutex.Lock()
	transactions, n.base.mempool = slices.Concat(n.GetOutstandingBatches(), n.base.mempool, transactions), nil
	n.base.mutex.Unlock()
	block := n.ApplyBlock(transactions...)
	n.base.mutex.Lock()
	for _, included := range transactions {
		n.base.heights[computeID(included)] = block.Height
	}
	n.base.head = ledger.BlockRef{Height: block.Height, Hash: block.BlockHash}
	n.base.mutex.Unlock()
	n.ReadChain(func(chain *replay.Chain) {
		n.options.Balances.ObserveBlock(chain.State(), block, n.certifier.ObserveBlock(block), block.Height)
	})
	n.server.PublishBlock(block)
	return block
}

// drainMempool makes every submitted transaction final, so that one case leaves no work to the next.
func (n *isolationNode) drainMempool() {
	for emptyCount := 0; emptyCount <= 2*ledger.FinalityDepth; emptyCount++ {
		n.base.mutex.Lock()
		if n.base.mempool, n.base.withheld = append(n.base.mempool, n.base.withheld...), nil; len(n.base.mempool) > 0 {
			emptyCount = 0
		}
		n.base.mutex.Unlock()
		n.waitForIndex(n.produceBlock().Height)
	}
}

func (n *isolationNode) waitForIndex(height uint64) {
	for head, replaced := n.server.history.GetHead(); head.Height < height; head, replaced = n.server.history.GetHead() {
		<-replaced
	}
}

// addBlock waits for the history, and fails unless the block rejects exactly rejectionCount operations.
func (n *isolationNode) addBlock(rejectionCount int, transactions ...ledger.IncludedTransaction) {
	n.t.Helper()
	block := n.produceBlock(transactions...)
	if failures := block.Outcomes.Failures; len(failures) != rejectionCount {
		n.t.Fatalf("block %d rejects %d operations, expected %d: %v", block.Height, len(failures), rejectionCount, failures[:min(3, len(failures))])
	}
	n.waitForIndex(block.Height)
}

// signOperations returns the next transaction of trader's signedLane.
func (n *isolationNode) signOperations(trader int, operations ...protocol.Operation) *ledger.SignedTransaction {
	n.sequenceMutex.Lock()
	sequence := n.sequences[trader]
	n.sequences[trader]++
	n.sequenceMutex.Unlock()
	return ledger.SignTransaction(replaytest.ChainID, ledger.Transaction{
		Sender: replaytest.TraderAddress(trader), Lane: signedLane, Sequence: sequence, Operations: protocol.WrapOperations(operations...),
	}, replaytest.TraderKey(trader))
}

// newTransactions returns the operations of newOperation, from index 0 to operationCount, in the fewest transactions.
func (n *isolationNode) newTransactions(trader, operationCount int, newOperation func(index uint64) protocol.Operation) (transactions []ledger.IncludedTransaction) {
	for chunk := range slices.Chunk(listOperations(operationCount, newOperation), ledger.OperationsMax) {
		transactions = append(transactions, n.NewOperations(replaytest.TraderAddress(trader), chunk...))
	}
	return transactions
}

func listOperations(operationCount int, newOperation func(index uint64) protocol.Operation) (operations []protocol.Operation) {
	for index := range uint64(operationCount) {
		operations = append(operations, newOperation(index))
	}
	return operations
}

func (n *isolationNode) fundTraders() {
	var deposits []ledger.IncludedTransaction
	for trader := range isolationTraderCount {
		for _, coin := range []protocol.AssetID{replaytest.Coin, replaytest.USD} {
			deposits = append(deposits, n.NewDeposit(replaytest.TraderAddress(trader), coin, 10_000_000_000, ""))
		}
	}
	n.addBlock(0, deposits...)
}

// listMarkets lists the most tokens that a catalog can have, each with two markets, and returns the number of all markets.
func (n *isolationNode) listMarkets() (marketCount int) {
	terms := protocol.MarketTerms{TickSize: 1, LotSize: 1, OrderValueMin: 1, InitialPrice: 1000, LimitBasisPoints: 20}
	for index := len(n.Genesis.Assets); index < protocol.AssetsMax; index++ {
		vote := protocol.ListingVote{
			Symbol: fmt.Sprint("T", index), ActivationHeight: n.Height() + 1 + protocol.ListingDelayBlocks,
			Token: protocol.TokenTerms{Decimals: 3, Issuer: replaytest.TraderAddress(issuerTrader), SupplyMax: 1 << 30, InitialSupply: 1 << 30},
		}
		vote.Markets[replaytest.Coin], vote.Markets[replaytest.USD] = terms, terms
		var votes []ledger.IncludedTransaction
		for _, operator := range n.Genesis.Operators {
			votes = append(votes, n.NewOperations(operator.Owner, vote))
		}
		for n.addBlock(0, votes...); n.Height() < vote.ActivationHeight; {
			n.addBlock(0)
		}
	}
	require.Equal(n.t, protocol.AssetsMax, len(n.server.getCatalog().Assets))
	return len(n.server.getCatalog().Markets)
}

// tradeForOneDay gives each market a candle in each minute of a ticker.
func (n *isolationNode) tradeForOneDay(marketCount int) {
	for range tickerMinutes {
		// Five blocks take a minute, because a gap of 15 s pauses matching.
		for _, transactions := range [][]ledger.IncludedTransaction{n.newTradeInEachMarket(marketCount), nil, nil, nil, nil} {
			n.ClockOffsetMs += 9 * ledger.SecondMs
			n.addBlock(0, transactions...)
		}
	}
}

func (n *isolationNode) newTradeInEachMarket(marketCount int) []ledger.IncludedTransaction {
	newOrders := func(trader int, side protocol.Side) []ledger.IncludedTransaction {
		return n.newTransactions(trader, marketCount, func(index uint64) protocol.Operation {
			price := n.server.getCatalog().Markets[index].InitialPrice
			return protocol.PlaceOrder{ID: index, Market: protocol.MarketID(index), Side: side, Price: price, Quantity: 4000}
		})
	}
	return slices.Concat(newOrders(issuerTrader, protocol.Sell), newOrders(takerTrader, protocol.Buy))
}

// newFills returns fillCount purchases from the oldest ask of fillsTrader.
func (n *isolationNode) newFills(fillCount int) []ledger.IncludedTransaction {
	return n.newTransactions(takerTrader, fillCount, func(index uint64) protocol.Operation {
		return protocol.PlaceOrder{ID: index, Market: replaytest.ORECoin, Side: protocol.Buy, Price: 2010, Quantity: 500}
	})
}

// newLadders returns full ladders that replace each other.
func newLadders(ladderCount int) []protocol.Operation {
	return listOperations(ladderCount, func(index uint64) protocol.Operation {
		ladder := protocol.ReplaceLadder{Market: replaytest.ASHCoin, FirstID: 1}
		for level := range uint64(protocol.LadderQuotesMax) {
			ladder.Asks = append(ladder.Asks, protocol.Quote{Price: 2000 + 2*level + index%2, Quantity: 1000})
		}
		return ladder
	})
}

func newWithdrawal(uint64) protocol.Operation {
	return protocol.Withdraw{Asset: replaytest.Coin, Amount: 1000, To: replaytest.TraderAddress(takerTrader)}
}

func (n *isolationNode) addLargeAccounts() {
	n.addBlock(0, n.newTransactions(depthTrader, depthOrderCount, func(index uint64) protocol.Operation {
		return newOrder(index, protocol.Sell, 4001+index%20_000, 250)
	})...)
	n.addBlock(0, n.newTransactions(fillsTrader, 2, func(index uint64) protocol.Operation {
		return protocol.PlaceOrder{ID: index, Market: replaytest.ORECoin, Side: protocol.Sell, Price: 2010, Quantity: 500 * largeFillCount * (1 + 30*index)}
	})...)
	for range 20 {
		n.addBlock(0, n.newFills(largeFillCount/10)...)
	}
	owner := replaytest.TraderAddress(fundsTrader)
	for range 4 {
		var deposits []ledger.IncludedTransaction
		for range 300 {
			deposits = append(deposits, n.NewDeposit(owner, replaytest.Coin, 1000, ""))
		}
		n.addBlock(0, deposits...)
	}
	n.addBlock(0, n.newTransactions(fundsTrader, ledger.OperationsMax, func(uint64) protocol.Operation {
		return protocol.TransferToken{Asset: replaytest.ORE, Amount: 1, To: replaytest.TraderAddress(takerTrader)}
	})...)
	ladderBytes := len(protocol.WrapOperations(newLadders(1)...)[0].Data) + 8
	n.largeLadders = n.signOperations(ladderTrader, newLadders((ledger.TransactionBytesMax-1024)/ladderBytes)...)
	n.largeOrders = n.signOperations(fundsTrader, listOperations(ledger.OperationsMax, func(index uint64) protocol.Operation {
		return newOrder(index, protocol.Sell, 30_000, 250)
	})...)
	n.largeWithdrawals = n.signOperations(fundsTrader, listOperations(ledger.OperationsMax, newWithdrawal)...)
	n.addBlock(0, includeSigned(n.largeLadders), includeSigned(n.largeOrders))
	// The outcome proof of a transaction encodes every failure of its block.
	rejectionCount := ledger.ProfileFast.BlockBytesMax()/ledger.ProfileFast.OperationBytesMin() - ledger.OperationsMax
	n.addBlock(rejectionCount, append(n.newTransactions(fundsTrader, rejectionCount, func(index uint64) protocol.Operation {
		return protocol.CancelOrder{ID: 1<<20 + index}
	}), includeSigned(n.largeWithdrawals))...)
	for range 40 {
		n.addBlock(0)
	}
}
