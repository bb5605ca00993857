package simulation

import (
	"math/rand/v2"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	traderCount   = 40
	traderBalance = 20_000_000 * workload.Unit
	restingOrders = 100
	// initialCollateral is little more than the resting bids hold, so most price drops evict some.
	initialCollateral = 1_500 * workload.Unit
)

// traffic plays the traders and the operators' owners. Like real clients, they submit a transaction
// again whenever the ledger has lost it.
type traffic struct {
	network    *workload.Network
	random     *rand.Rand
	generator  *workload.Generator
	translator *workload.Translator
	// prices is what every operator reports. It is empty while they use the default feed.
	prices map[protocol.MarketID]uint64
	// transactions holds each sender's transactions by sequence number; senders orders its keys.
	transactions map[ledger.Address][]*ledger.SignedTransaction
	senders      []ledger.Address
	// congestedBlockCount is the number of further blocks that attackers fill.
	congestedBlockCount int
	// selfTradePrice, unless 0, is the price at which attackers trade with each other in every block.
	selfTradePrice uint64
	// obstructionEndHeight is the block in which the latest obstructTaker ends.
	obstructionEndHeight uint64
}

func newTraffic(network *workload.Network, random *rand.Rand) *traffic {
	shape := workload.NewSteadyShape()
	shape.Traders = traderCount
	shape.RestingOrders = restingOrders
	shape.ForkShare = 0
	shape.OperationsPerBlock = 8
	shape.TransfersPerBlock = 0.5 + 4*random.Float64()
	return &traffic{
		network: network, random: random,
		generator: workload.NewGenerator(shape, network.Seed, 1), translator: workload.NewTranslator(network),
		prices: map[protocol.MarketID]uint64{}, transactions: map[ledger.Address][]*ledger.SignedTransaction{},
	}
}

func (t *traffic) generateBlock(height uint64) {
	for _, line := range t.generator.GenerateBlock(height).Lines {
		t.addLine(line)
	}
	if t.selfTradePrice != 0 {
		t.addSelfTrade(height)
	}
	if t.congestedBlockCount > 0 {
		t.congestedBlockCount--
		t.addFiller()
	}
}

// addPayoutBurst asks for up to three blocks of payouts at once, as withdrawals or deposit refunds.
func (t *traffic) addPayoutBurst() {
	line := workload.Line{Op: workload.OpWithdraw, Amount: 1}
	if t.random.IntN(3) == 0 {
		line.Op, line.Memo = workload.OpRawDeposit, "unreadable"
	}
	for range t.random.IntN(3 * ledger.TransfersPerBlockMax) {
		line.Trader = t.random.IntN(traderCount)
		t.addLine(line)
	}
}

// changePrice moves a price of the bond asset to between 5% and 150% of its initial value.
func (t *traffic) changePrice() {
	if len(t.prices) == 0 {
		for index, market := range t.network.Exchange.Markets {
			t.prices[protocol.MarketID(index)] = market.InitialPrice
		}
	}
	market, _ := t.network.Exchange.FindPair(t.network.Exchange.BondAsset, protocol.AssetID(t.random.IntN(2)))
	t.prices[market] = t.network.Exchange.Markets[market].InitialPrice * (5 + t.random.Uint64N(146)) / 100
	t.addLine(workload.Line{Op: workload.OpPrice, Market: market, Price: t.prices[market]})
}

func (t *traffic) addLine(line workload.Line) {
	for _, request := range t.translator.AppendRequests(nil, &line) {
		t.addTransaction(request.Key, request.Operations)
	}
}

func (t *traffic) addOperations(key *ledger.PrivateKey, operations ...protocol.Operation) {
	if len(operations) > 0 {
		t.addTransaction(key, protocol.WrapOperations(operations...))
	}
}

// addTransaction adds the exchange id to operations if the genesis requires it.
func (t *traffic) addTransaction(key *ledger.PrivateKey, operations []ledger.Operation) {
	if t.network.Exchange.Parameters[protocol.ExchangeIDRequired] != 0 {
		operations = protocol.Conditions{ExchangeID: protocol.ComputeExchangeID(t.network.Custody)}.Attach(operations)
	}
	t.addExactTransaction(key, operations)
}

// addExactTransaction names the signing key but computes no signature: only custody's signatures are under test.
func (t *traffic) addExactTransaction(key *ledger.PrivateKey, operations []ledger.Operation) {
	sender := key.Address()
	earlier := t.transactions[sender]
	signer, authorityVersion := key.PublicKey(), uint64(0)
	if earlier == nil {
		t.senders = append(t.senders, sender)
	} else {
		last := earlier[len(earlier)-1]
		signer, authorityVersion = last.Signatures[0].Key, last.Transaction.AuthorityVersion
		if authority := last.Transaction.Operations[0].Authority; authority != nil { // See rotateTraderKey.
			signer, authorityVersion = authority.Keys[0].Key, authorityVersion+1
		}
	}
	t.transactions[sender] = append(earlier, &ledger.SignedTransaction{
		ChainID:     t.network.ChainID,
		Transaction: ledger.Transaction{Sender: sender, Lane: workload.Lane, Sequence: uint64(len(earlier)), AuthorityVersion: authorityVersion, Operations: operations},
		Signatures:  []ledger.KeySignature{{Key: signer}},
	})
}

// submitTransactions submits every transaction that is neither executed nor pending.
func (t *traffic) submitTransactions(base *ledgersim.Ledger) {
	for _, sender := range t.senders {
		base.SubmitTrusted(t.transactions[sender][base.GetAccount(sender).PendingSequences[workload.Lane]:]...)
	}
}
