package workload

import "github.com/kaldera-market/kaldera/protocol"

const (
	// coinCount is the number of coins, which are the catalog's first assets.
	coinCount = 2
	// unreadableMemoShare of the deposits are refunded.
	unreadableMemoShare = 0.02
	transferAmountMax   = 50 * Unit
)

// depositors records, for each coin, the traders who have funded their exchange balance.
type depositors struct {
	isFunded [coinCount][]bool
	traders  [coinCount][]int
}

func newDepositors(traderCount int) (result depositors) {
	for coin := range coinCount {
		result.isFunded[coin] = make([]bool, traderCount)
	}
	return result
}

// addSetupDeposits funds the busiest traders that are not funded yet, up to the transfer cap.
func (g *Generator) addSetupDeposits() {
	first := len(g.depositors.traders[0])
	for trader := first; trader < min(first+setupDepositsPerBlock/coinCount, g.shape.Traders); trader++ {
		for coin := range protocol.AssetID(coinCount) {
			g.addDeposit(trader, coin)
		}
	}
}

// addTransfer adds a withdrawal or a deposit with equal probability.
func (g *Generator) addTransfer() {
	switch coin := protocol.AssetID(g.random.IntN(coinCount)); {
	case g.drawBool(0.5):
		g.addLine(Line{Op: OpWithdraw, Trader: g.drawDepositor(coin), Asset: coin, Amount: g.drawTransferAmount()})
	case g.drawBool(unreadableMemoShare):
		trader := int(g.zipf.Uint64())
		g.addLine(Line{Op: OpRawDeposit, Trader: trader, Asset: coin, Amount: g.drawTransferAmount(), Memo: "invoice 17"})
	default:
		g.addDeposit(int(g.zipf.Uint64()), coin)
	}
}

// addDeposit sizes a trader's first deposit of a coin in proportion to that trader's activity.
func (g *Generator) addDeposit(trader int, coin protocol.AssetID) {
	amount := g.drawTransferAmount()
	if !g.depositors.isFunded[coin][trader] {
		g.depositors.isFunded[coin][trader] = true
		g.depositors.traders[coin] = append(g.depositors.traders[coin], trader)
		amount += min(10_000*Unit+uint64(40*Unit*g.shape.RestingOrders/(trader+zipfOffset)), generatedBalance/2)
	}
	g.addLine(Line{Op: OpDeposit, Trader: trader, Asset: coin, Amount: amount})
}

// drawDepositor draws a Zipf-distributed trader, and substitutes a funded one if it holds no coin.
func (g *Generator) drawDepositor(coin protocol.AssetID) int {
	trader := int(g.zipf.Uint64())
	if funded := g.depositors.traders[coin]; !g.depositors.isFunded[coin][trader] {
		return funded[trader%len(funded)]
	}
	return trader
}

func (g *Generator) drawTransferAmount() uint64 {
	return Unit + g.random.Uint64N(transferAmountMax-Unit)
}
