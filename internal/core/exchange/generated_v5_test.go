package exchange_test

import (
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// blockGeneratorV5 adds the operations of rules version 5 to drawBlockV4. Any change to its output invalidates the pinned hash.
type blockGeneratorV5 struct {
	*testNetwork
	source *rand.PCG
}

func (g blockGeneratorV5) drawBelow(end uint64) uint64 { return g.source.Uint64() % end }

func (g blockGeneratorV5) drawTrader() ledger.Address {
	return g.genesis.Allocations[g.drawBelow(5)].Owner
}

func (g blockGeneratorV5) drawMarket() protocol.MarketID {
	return protocol.MarketID(g.drawBelow(uint64(len(g.genesis.Markets))))
}

func (g blockGeneratorV5) drawDeadline() protocol.Deadline {
	clockErrorMs := []uint64{0, 0, 0, 2_000, 400_000}[g.drawBelow(5)]
	return protocol.NewDeadline(g.NextTimestampMs()-4_000+clockErrorMs, 1+g.drawBelow(20_000))
}

func (g blockGeneratorV5) drawLadder() protocol.ReplaceLadder {
	ladder := protocol.ReplaceLadder{Market: g.drawMarket(), FirstID: 1_000 + 10*g.drawBelow(1_000)}
	for level := range g.drawBelow(5) {
		ladder.Bids = append(ladder.Bids, protocol.Quote{Price: 901 - 7*level, Quantity: 100 * (1 + g.drawBelow(3))})
		ladder.Asks = append(ladder.Asks, protocol.Quote{Price: 1_001 + 7*level, Quantity: 100 * (1 + g.drawBelow(3))})
	}
	return ladder
}

func (g blockGeneratorV5) drawTradingOperation() protocol.Operation {
	order := protocol.PlaceOrder{
		ID: 400 + g.drawBelow(60), Market: g.drawMarket(), Side: protocol.Side(g.drawBelow(2)), Price: 500 + g.drawBelow(1_000), Quantity: 1 + g.drawBelow(2_000),
	}
	switch g.drawBelow(12) {
	case 0, 1:
		order.Type, order.TriggerPrice = protocol.StopOrder, 500+g.drawBelow(1_000)
	case 2:
		order.Type, order.Stop = protocol.OCOOrder, protocol.Stop{TriggerPrice: 500 + g.drawBelow(1_000), StopLimitPrice: 500 + g.drawBelow(1_000)}
	case 3:
		order.Type, order.Price = protocol.MarketOrder, 0
	case 4, 5, 6:
		return g.drawLadder()
	case 7:
		markets := []protocol.MarketID{replaytest.KALCoin, replaytest.ORECoin}[:1+g.drawBelow(2)]
		return protocol.Swap{ID: 500, Asset: replaytest.KAL, Amount: order.Quantity, Minimum: 1 + g.drawBelow(600), Markets: markets}
	case 8:
		return protocol.ScheduleCancelAll{Deadline: g.drawDeadline()}
	default:
		order.Deadline = g.drawDeadline()
	}
	return order
}

func (g blockGeneratorV5) drawAmendments() (transactions []ledger.IncludedTransaction) {
	for _, order := range listOrdersBySequence(g.chain.State()) {
		if g.drawBelow(6) == 0 {
			keeps := []protocol.KeptTerms{protocol.KeepAllTerms, protocol.KeepReductionTerms, protocol.KeepMarketAndSide}[g.drawBelow(3)]
			transactions = append(transactions, g.NewOperations(order.Owner, protocol.ReplaceOrder{ID: order.ID, Keeps: keeps, Order: protocol.PlaceOrder{
				ID: order.ID, Market: order.Market, Side: order.Side, Price: g.drawBelow(2) * (order.Price - g.drawBelow(2)), Quantity: g.drawBelow(order.Quantity + 2),
			}}))
		}
	}
	return transactions
}

func (g blockGeneratorV5) drawVotes() []ledger.IncludedTransaction {
	activationHeight := g.Height() + 2 + protocol.ListingDelayBlocks + g.drawBelow(4)
	listing := protocol.ListingVote{Symbol: "ASH", ActivationHeight: activationHeight}
	listing.Markets[replaytest.Coin] = protocol.MarketTerms{TickSize: 1, LotSize: 1, OrderValueMin: 1, InitialPrice: 900, LimitBasisPoints: 25 + g.drawBelow(2_000)}
	switch g.drawBelow(10) {
	case 0:
		rules := protocol.MarketRules{TickSize: 1 + g.drawBelow(3), LotSize: 1 + g.drawBelow(2), OrderValueMin: 1}
		return g.newVotes(protocol.MarketVote{Market: g.drawMarket(), Rules: rules, ActivationHeight: g.Height() + 3})
	case 1:
		return g.newVotes(protocol.DelistingVote{Market: replaytest.ASHCoin, ActivationHeight: activationHeight})
	case 2, 3:
		return g.newVotes(listing)
	case 4, 5:
		listing.Symbol, listing.Token = "GEM", protocol.TokenTerms{Decimals: 3, Issuer: g.drawTrader(), SupplyMax: 9_000, InitialSupply: 1_000}
		return g.newVotes(listing)
	default:
		return nil
	}
}

func (g blockGeneratorV5) drawBlock() []ledger.IncludedTransaction {
	g.ClockOffsetMs += []int64{20_000, 5_000, -2_999, 0}[min(3, g.drawBelow(25))]
	transactions := append(append(g.drawAmendments(), g.drawVotes()...), drawBlockV4(g.testNetwork, g.source)...)
	poorTrader, tradeKey := replaytest.TraderAddress(40), replaytest.TraderAddress(50)
	for range 60 {
		sender, operation := g.drawTrader(), g.drawTradingOperation()
		switch g.drawBelow(20) {
		case 0:
			operation = protocol.GrantTradeKey{Key: tradeKey, Deadline: g.drawDeadline(), FeeAllowance: uint32(g.drawBelow(3))}
		case 1, 2:
			sender, operation = tradeKey, protocol.Delegated{Account: sender, Operation: operation}
		case 3:
			operation = protocol.IssueToken{Asset: replaytest.ASH, Amount: 1 + g.drawBelow(100)}
		case 4: // Its balance limits its market orders.
			transactions = append(transactions, g.NewDeposit(poorTrader, replaytest.Coin, 1+g.drawBelow(900), ""))
			sender, operation = poorTrader, protocol.PlaceOrder{ID: 1, Type: protocol.MarketOrder, Quantity: 1 + g.drawBelow(2_000)}
		case 5: // Later versions accept some bytes after the operation.
			flags := byte(1 + g.drawBelow(7))
			payload := append(protocol.EncodeOperation(operation), flags)
			payload = append(payload, g.genesis.Custody.Address[:8*(flags&1)]...)
			payload = append(payload, []byte{0xff, 0xff, 0xff, 0xff, 0xb1, 0x34}[:3*(flags&2)]...)
			transactions = append(transactions, g.NewTransaction(sender, ledger.Operation{Data: payload}))
		}
		transactions = append(transactions, g.NewOperations(sender, operation))
	}
	if g.genesis.EVM != nil {
		transactions = append(transactions, g.NewReport(protocol.RelayReport{Relay: ledger.Address{0xee}, TransactionCount: 30}))
	}
	return transactions
}

func newGenesisV5(seed uint64) *protocol.Genesis {
	genesis := newFundedGenesis(5, replaytest.TraderAddress)
	genesis.Operators = setCollateral(replaytest.NewGenesis(5, 0), (2+8*(seed%3))*unit).Operators
	genesis.Parameters[protocol.RulesVersion], genesis.Parameters[protocol.NoticeBlocks], genesis.Parameters[protocol.ClosingNoticeBlocks] = 5, 1, 1
	genesis.Parameters[protocol.OrdersMax], genesis.Parameters[protocol.AccountShareBasisPoints] = 80+60*seed, []uint64{2_500, 9_000}[seed%2]
	if seed%3 != 2 {
		convertASHToListed(genesis, 6*replaytest.TokenBalance, 700)
	}
	switch seed % 4 {
	case 1:
		replaytest.SetProfile(genesis, ledger.ProfileFast)
	case 2:
		genesis.Parameters[protocol.OperationFee], genesis.Parameters[protocol.WithdrawalFee] = 2, 3
		replaytest.ConvertToEVM(genesis)
	}
	return genesis
}

// Release 699c950e computed the hash. The chains trade stops, swaps and ladders in listed markets, in both profiles and on an EVM chain, and
// half of them close.
func TestGeneratedVersion5ChainsKeepTheirHashes(t *testing.T) {
	t.Parallel()
	digest, reasons := sha256.New(), map[protocol.Reason]bool{}
	for seed := range uint64(12) {
		generator := blockGeneratorV5{newTestNetwork(t, newGenesisV5(seed)), rand.NewPCG(seed, 5)}
		for height := range 70 {
			transactions := generator.drawBlock()
			if height == 40 && seed >= 6 {
				transactions = append(transactions, generator.newVotes(protocol.Vote{Parameter: protocol.VenueClosed, Value: 1, ActivationHeight: 44})...)
			}
			block := generator.applyUnchecked(transactions...)
			recordBlockResults(digest, reasons, block)
		}
		digest.Write(generator.chain.State().EncodeSnapshot())
	}
	for _, reason := range []protocol.Reason{
		protocol.ReasonDisplaced, protocol.ReasonEvicted, protocol.ReasonBookFull, protocol.ReasonScheduledCancel, protocol.ReasonExpired,
		protocol.ReasonClockAhead, protocol.ReasonMatchingPaused, protocol.ReasonMarketLimit, protocol.ReasonMinimumNotMet, protocol.ReasonInvalidVote,
		protocol.ReasonInvalidPrice, protocol.ReasonMalformedOperation, protocol.ReasonVenueClosed, protocol.ReasonDepositLost,
	} {
		if !reasons[reason] {
			t.Errorf("no order was closed or rejected with the reason %s", reason)
		}
	}
	require.Equal(t, "f1444ef0bb15c8f08bbe0f0200115bc85fc32eafbcb09b830c90cc66fd7736c5", hex.EncodeToString(digest.Sum(nil)))
}
