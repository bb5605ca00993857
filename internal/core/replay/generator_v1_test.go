package replay_test

import (
	"math/rand/v2"
	"strings"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	generatedChainCount  = 48
	generatedTraderCount = 4
)

// chainGenerator produces pseudorandom blocks of rules version 1. It draws from few, small values, so that
// comparisons often meet their boundaries. Any change to its output invalidates the recorded digests.
type chainGenerator struct {
	random   *rand.PCG
	genesis  *protocol.Genesis
	chain    *replay.Chain
	producer *replaytest.Producer
	nodes    []generatedNode
	// bondUnit divides every bond. With a unit of 1, weights can equal thresholds.
	bondUnit     uint64
	transactions []ledger.IncludedTransaction
	// checkpoints is indexed by height.
	checkpoints []protocol.Checkpoint
}

type generatedNode struct {
	owner                ledger.Address
	key                  *ledger.PrivateKey
	isDown, hasWrongHash bool
	lagBlocks            uint64
}

func (g *chainGenerator) drawBelow(end int) int { return int(g.random.Uint64() % uint64(end)) }

func (g *chainGenerator) drawValue(values ...uint64) uint64 { return values[g.drawBelow(len(values))] }

func newChainGenerator(seed int) *chainGenerator {
	g := &chainGenerator{random: rand.NewPCG(uint64(seed), 0)}
	g.bondUnit = g.drawValue(1, 1, 2_000)
	signerCount := 3 + seed%12
	if seed >= generatedChainCount-2 {
		signerCount = protocol.SignersMax
	}
	g.genesis = replaytest.NewGenesis(signerCount, generatedTraderCount)
	for parameter := protocol.RulesVersion; parameter <= protocol.FeedFreshBlocks; parameter++ {
		g.genesis.Parameters[parameter] = g.drawParameter(parameter)
	}
	g.genesis.Parameters[protocol.BondMin] = g.bondUnit
	for index := range g.genesis.Operators {
		g.genesis.Operators[index].Bond = g.drawValue(1, 2, 2, 3, 7) * g.bondUnit
	}
	for index := range signerCount + 3 {
		g.nodes = append(g.nodes, generatedNode{owner: replaytest.OwnerKey(index).Address(), key: replaytest.SigningKey(index)})
		g.genesis.Allocations = append(g.genesis.Allocations,
			protocol.Allocation{Owner: g.nodes[index].owner, Balances: []uint64{0, 0, 12 * g.bondUnit, 0, 0}})
	}
	g.chain = require.Value(replay.New(g.genesis))
	g.producer = replaytest.NewProducer(g.genesis)
	return g
}

func (g *chainGenerator) drawParameter(parameter protocol.Parameter) uint64 {
	signerCount := uint64(len(g.genesis.Operators))
	return g.drawValue([][]uint64{
		protocol.RulesVersion:            {1},
		protocol.MakerFeeBasisPoints:     {0, 10, 1_000},
		protocol.TakerFeeBasisPoints:     {20, 1_000},
		protocol.AccountShareBasisPoints: {5_000, 10_000},
		protocol.PriceBandBasisPoints:    {1_000, 5_000},
		protocol.CustodyCap:              {0, 0, 40_000},
		protocol.PayoutQueueMax:          {1, 200_000},
		protocol.ThresholdBasisPoints:    {5_000, 6_000, 7_000},
		protocol.MarginBasisPoints:       {0, 500, 900},
		protocol.BondMin:                 {g.bondUnit, 2 * g.bondUnit},
		protocol.SignersMin:              {1, signerCount - 2, signerCount},
		protocol.HeartbeatIntervalBlocks: {2, 4},
		protocol.LagBlocksMax:            {2, 3},
		protocol.SilenceBlocks:           {10, 14},
		protocol.CooldownBlocks:          {1, 30},
		protocol.ReweightIntervalBlocks:  {1, 20, 1_200},
		protocol.UnbondingBlocks:         {1, 9},
		protocol.FeedFreshBlocks:         {2, 12},
	}[parameter]...)
}

func (g *chainGenerator) addOperations(sender ledger.Address, operations ...protocol.Operation) {
	g.transactions = append(g.transactions, g.producer.NewOperations(sender, operations...))
}

func (g *chainGenerator) produceBlock() []byte {
	g.transactions = nil
	g.checkpoints = append(g.checkpoints, g.chain.Head())
	// The outage of custody from block 200 reaches the bound on outstanding batches.
	isOutage := g.producer.Height() >= 200 && g.producer.Height() < 250 && g.bondUnit > 1
	if !isOutage && g.drawBelow(3) > 0 {
		for _, batch := range g.chain.State().Payouts().Outstanding() {
			g.transactions = append(g.transactions, replaytest.IncludeBatch(batch))
		}
	}
	if g.drawBelow(3) == 0 {
		g.addOperatorAction(&g.nodes[len(g.nodes)-1-g.drawBelow(min(len(g.nodes), 12))])
	}
	for index := range g.nodes {
		g.addHeartbeat(&g.nodes[index])
	}
	for range min(g.bondUnit-1, 8) {
		g.addTraderAction(replaytest.TraderAddress(g.drawBelow(generatedTraderCount + 1)))
	}
	return g.producer.Produce(g.transactions...)
}

func (g *chainGenerator) addHeartbeat(node *generatedNode) {
	if g.drawBelow(40) == 0 {
		node.isDown = g.drawBelow(6) == 0
		node.hasWrongHash = g.drawBelow(12) == 0
		node.lagBlocks = g.drawValue(0, 0, 0, 0, 0, 0, 2, 3, 4)
	}
	height := g.producer.Height()
	checkpoint := g.checkpoints[height-min(height, ledger.FinalityDepth+node.lagBlocks)]
	if node.isDown || g.drawBelow(5) < 2 {
		return
	}
	if node.hasWrongHash {
		checkpoint.StateHash[0]++
	}
	g.addOperations(node.key.Address(), protocol.Heartbeat{FinalHeight: checkpoint.Height, StateHash: checkpoint.StateHash})
	if g.drawBelow(3) == 0 {
		price := g.drawValue(0, 500, 1_000, 1_000, 1_000, 2_000, 4_000, protocol.AmountMax)
		g.addOperations(node.key.Address(), protocol.PriceFeed{Prices: []uint64{price, 1_000, 0, 0, 0, 1 + height}})
	}
}

func (g *chainGenerator) addOperatorAction(node *generatedNode) {
	switch g.drawBelow(10) {
	case 0, 1, 2:
		g.addOperations(node.owner, protocol.Bond{Amount: g.drawValue(0, 1, 1, 2, 3) * g.bondUnit},
			protocol.NewSetSigningKey(g.genesis.ChainID, node.owner, node.key))
	case 3:
		g.addOperations(node.owner, protocol.Unbond{})
	case 4:
		node.key = replaytest.SigningKey(len(g.nodes) + g.drawBelow(40))
		g.addOperations(node.owner, protocol.NewSetSigningKey(g.genesis.ChainID, node.owner, node.key))
	case 5:
		g.addOperations(node.owner, protocol.ClaimFees{}, protocol.SetEndpoint{Endpoint: "node.example:1"[:13+g.drawBelow(2)]})
	case 6, 7, 8:
		g.addBallots(protocol.Approve{Candidate: node.owner, Revoke: g.drawBelow(4) == 0})
	default:
		parameter := protocol.Parameter(g.drawBelow(int(protocol.FeedFreshBlocks) + 1))
		vote := protocol.Vote{Parameter: parameter, Value: g.drawParameter(parameter)}
		vote.ActivationHeight = g.producer.Height() + g.drawValue(1, 2, 3, 20)
		g.addBallots(vote)
		vote.Parameter = protocol.FeedFreshBlocks + 1 // Only later rules versions define it.
		g.addOperations(node.owner, vote)
	}
}

func (g *chainGenerator) addBallots(ballot protocol.Operation) {
	turnoutPercent := int(g.drawValue(30, 50, 70, 100))
	for _, voter := range g.nodes {
		if g.drawBelow(100) < turnoutPercent {
			g.addOperations(voter.owner, ballot)
		}
	}
}

func (g *chainGenerator) addTraderAction(trader ledger.Address) {
	amount := g.drawValue(0, 1, 1, 1_000, 2_000, 2_000, 8_000, protocol.AmountMax+1)
	recipient := replaytest.TraderAddress(g.drawBelow(generatedTraderCount + 1))
	switch g.drawBelow(16) {
	case 0, 1, 2:
		memos := []string{"", "", "", "unreadable", "buy 1 KAL @ 1.1", "sell 1 KAL @ 0.9", "withdraw 1 COIN", "cancel all"}
		g.transactions = append(g.transactions,
			g.producer.NewDeposit(trader, protocol.AssetID(g.drawBelow(2)), g.drawValue(1, 1_000, 8_000), memos[g.drawBelow(len(memos))]))
	case 3, 4:
		memo := strings.Repeat("m", int(g.drawValue(0, 0, protocol.WithdrawalMemoBytesMax, protocol.WithdrawalMemoBytesMax+1)))
		g.addOperations(trader, protocol.Withdraw{Asset: protocol.AssetID(g.drawValue(0, 0, 1, 1, 2, 5)), Amount: amount, To: recipient, Memo: memo})
	case 5:
		g.addOperations(trader, protocol.TransferToken{Asset: protocol.AssetID(g.drawBelow(6)), Amount: amount, To: recipient})
	case 6:
		g.addOperations(trader, protocol.CancelOrder{ID: g.drawOrder().ID})
	case 7:
		g.addOperations(trader, protocol.CancelAll{Market: g.drawOrder().Market})
	case 8, 9:
		g.addOperations(trader, protocol.ReplaceOrder{ID: g.drawOrder().ID, Order: g.drawOrder()})
	default:
		g.addOperations(trader, g.drawOrder())
	}
}

func (g *chainGenerator) drawOrder() protocol.PlaceOrder {
	order := protocol.PlaceOrder{
		ID: uint64(g.drawBelow(12)), Market: protocol.MarketID(g.drawValue(0, 0, 0, 0, 0, 1, 1, 2, 6)),
		Side: protocol.Side(g.drawBelow(2)), TimeInForce: protocol.TimeInForce(g.drawValue(0, 0, 0, 0, 1, 2, 3)),
		Price: g.drawValue(0, 500, 900, 1_000, 1_000, 1_100, 2_000), Quantity: g.drawValue(0, 1, 2, 999, 1_000, 1_000, 2_000, 4_000),
	}
	if order.Price == 0 {
		order.Type = protocol.MarketOrder
	}
	if g.drawBelow(4) == 0 {
		order.ExpiryHeight = g.producer.Height() + g.drawValue(0, 1, 2, 9)
	}
	return order
}
