package exchange_test

import (
	"encoding/hex"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// traderNames are the traders of a scenario. All but the last start with 100 of each token.
var traderNames = []string{"alice", "bob", "carol", "dave"}

// TestScenarios runs the files in testdata/scenarios; -rewrite updates their expected output.
//
//	genesis [collateral=AMOUNT] [PARAMETER=VALUE]...   starts a chain
//	block [replaces=DEPTH]                             applies one transaction for each line, prints the events
//	work-limit COUNT                                   sets each budget of a block
//	skip COUNT                                         applies empty blocks
//	accounts                                           prints the balances that differ from genesis
//	controls TRADER                                    prints the trade keys and the dead-man switch
//	orders                                             prints the open orders
//
// The lines of a block are:
//
//	TRADER deposit AMOUNT COIN [MEMO]                  $NAME in the memo stands for an address
//	TRADER buy|sell ID QUANTITY MARKET PRICE|market [TIME_IN_FORCE [EXPIRY_HEIGHT]]
//	TRADER replace ID buy|sell ...
//	TRADER cancel ID
//	TRADER cancel-all [MARKET]
//	TRADER withdraw|transfer AMOUNT ASSET RECIPIENT [MEMO]
//	TRADER grant KEY EXPIRY_HEIGHT, TRADER revoke KEY
//	TRADER schedule HEIGHT                             sets the dead-man switch
//	TRADER for ACCOUNT ...                             sends a delegated operation
//	TRADER data HEX
//	operators market MARKET open|halted TICK LOT MINIMUM ACTIVATION_HEIGHT
//	operators price MARKET PRICE
//	custody execute                                    includes the outstanding batches
//	custody steal AMOUNT COIN RECIPIENT
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata/scenarios", func(t *testing.T, path string) {
		var s scenario
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			switch data.Cmd {
			case "genesis":
				s = scenario{newTestNetwork(t, parseScenarioGenesis(data.CmdArgs))}
				return ""
			case "block":
				if depth := 0; data.MaybeScanArgs(t, "replaces", &depth) {
					s.Fork(depth)
				}
				var transactions []ledger.IncludedTransaction
				for line := range strings.Lines(data.Input) {
					transactions = append(transactions, s.parseLine(strings.Fields(line))...)
				}
				return s.formatEvents(s.applyBlock(transactions...))
			case "work-limit":
				s.chain.State().SetWorkLimits(int(parseInteger(data.CmdArgs[0].Key)))
				return ""
			case "skip":
				for range parseInteger(data.CmdArgs[0].Key) {
					s.applyBlock()
				}
				return ""
			case "accounts":
				return s.formatAccounts()
			case "controls":
				return s.formatControls(data.CmdArgs[0].Key)
			case "orders":
				return s.formatOrders()
			default:
				return "unknown directive " + data.Cmd
			}
		})
	})
}

type scenario struct{ *testNetwork }

func parseInteger(text string) uint64 { return require.Value(strconv.ParseUint(text, 10, 64)) }
func parseAmount(text string) uint64  { return require.Value(protocol.ParseAmount(text, 3)) }

func parseScenarioGenesis(arguments []datadriven.CmdArg) *protocol.Genesis {
	genesis := replaytest.NewGenesis(3, len(traderNames)-1)
	genesis.Parameters[protocol.BondMin] = 1
	for index := range genesis.Allocations {
		genesis.Allocations[index].Balances = []uint64{0, 0, 100 * unit, 100 * unit, 100 * unit}
	}
	for _, argument := range arguments {
		if argument.Key != "collateral" {
			genesis.Parameters[require.Value(protocol.ParseParameter(argument.Key))] = parseInteger(argument.Vals[0])
			continue
		}
		for index := range genesis.Operators {
			genesis.Operators[index].Bond = parseAmount(argument.Vals[0])
		}
	}
	return genesis
}

func (s scenario) findAddress(name string) ledger.Address {
	switch name {
	case "custody":
		return s.genesis.Custody.Address
	case "zero":
		return ledger.Address{}
	default:
		return replaytest.TraderAddress(slices.Index(traderNames, name))
	}
}

func (s scenario) parseLine(words []string) []ledger.IncludedTransaction {
	var transaction ledger.IncludedTransaction
	switch sender, arguments := s.findAddress(words[0]), words[2:]; words[1] {
	case "price":
		return s.newPriceFeeds(require.Value(s.genesis.FindMarket(arguments[0])), parseAmount(arguments[1]))
	case "market":
		return s.parseMarketVotes(arguments)
	case "execute":
		return s.includeOutstandingBatches()
	case "steal":
		transfer := ledger.Transfer{Amount: parseAmount(arguments[0]), Coin: arguments[1], To: s.findAddress(arguments[2])}
		transaction = s.NewTransaction(sender, ledger.Operation{Transfer: &transfer})
		transaction.Signers.Add(2)
	case "deposit":
		memo := os.Expand(strings.Join(arguments[2:], " "), func(name string) string { return s.findAddress(name).String() })
		transaction = s.NewDeposit(sender, require.Value(s.genesis.FindAsset(arguments[1])), parseAmount(arguments[0]), memo)
	case "data":
		transaction = s.NewTransaction(sender, ledger.Operation{
			Data: require.Value(hex.DecodeString(strings.Join(arguments, ""))),
		})
	default:
		transaction = s.NewOperations(sender, s.parseOperation(words[1:]))
	}
	return []ledger.IncludedTransaction{transaction}
}

func (s scenario) parseOperation(words []string) protocol.Operation {
	switch words[0] {
	case "cancel":
		return protocol.CancelOrder{ID: parseInteger(words[1])}
	case "cancel-all":
		if len(words) == 1 {
			return protocol.CancelAll{Market: protocol.AllMarkets}
		}
		return protocol.CancelAll{Market: require.Value(s.genesis.FindMarket(words[1]))}
	case "grant":
		return protocol.GrantTradeKey{Key: s.findAddress(words[1]), ExpiryHeight: parseInteger(words[2])}
	case "revoke":
		return protocol.RevokeTradeKey{Key: s.findAddress(words[1])}
	case "schedule":
		return protocol.ScheduleCancelAll{Height: parseInteger(words[1])}
	case "for":
		return protocol.Delegated{Account: s.findAddress(words[1]), Operation: s.parseOperation(words[2:])}
	case "bond":
		return protocol.Bond{Amount: parseAmount(words[1])}
	case "no-op":
		return protocol.NoOp{}
	case "replace":
		return protocol.ReplaceOrder{ID: parseInteger(words[1]), Order: s.parseOrder(words[2:])}
	case "withdraw", "transfer":
		amount, asset, to := parseAmount(words[1]), require.Value(s.genesis.FindAsset(words[2])), s.findAddress(words[3])
		if words[0] == "transfer" {
			return protocol.TransferToken{Asset: asset, Amount: amount, To: to}
		}
		return protocol.Withdraw{Asset: asset, Amount: amount, To: to, Memo: strings.Join(words[4:], " ")}
	default:
		return s.parseOrder(words)
	}
}

func (s scenario) parseOrder(words []string) protocol.PlaceOrder {
	order := protocol.PlaceOrder{
		Side: require.Value(protocol.ParseSide(words[0])), ID: parseInteger(words[1]),
		Quantity: parseAmount(words[2]), Market: require.Value(s.genesis.FindMarket(words[3])), Type: protocol.MarketOrder,
	}
	if words[4] != "market" {
		order.Type, order.Price = protocol.LimitOrder, parseAmount(words[4])
	}
	if len(words) > 5 {
		order.TimeInForce = require.Value(protocol.ParseTimeInForce(words[5]))
	}
	if len(words) > 6 {
		order.ExpiryHeight = parseInteger(words[6])
	}
	return order
}

func (s scenario) parseMarketVotes(words []string) (transactions []ledger.IncludedTransaction) {
	vote := protocol.MarketVote{
		Market: require.Value(s.genesis.FindMarket(words[0])), ActivationHeight: parseInteger(words[5]),
		Rules: protocol.MarketRules{
			TickSize: parseAmount(words[2]),
			LotSize:  parseAmount(words[3]), OrderValueMin: parseAmount(words[4]),
		},
	}
	halt := protocol.NewHaltVote(vote.Market, words[1] == "halted", vote.ActivationHeight)
	for _, operator := range s.genesis.Operators {
		transactions = append(transactions, s.NewOperations(operator.Owner, vote, halt))
	}
	return transactions
}
