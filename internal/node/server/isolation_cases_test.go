package server

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// isolationCase is one client's costliest use of a route, a topic or a message.
type isolationCase struct {
	// name is the subject, and optionally a comma and a variant. The subject is the id of an operation, the pattern
	// of another route, or a constant of the packages api and traderstream.
	name string
	run  loadFunction
	// newTraffic, unless nil, returns transactions for each block, also while the idle latency is measured.
	newTraffic func(*isolationNode) []ledger.IncludedTransaction
}

func newLadderTraffic(n *isolationNode) []ledger.IncludedTransaction {
	return []ledger.IncludedTransaction{n.NewOperations(replaytest.TraderAddress(ladderTrader), newLadders(100)...)}
}

func newFillTraffic(n *isolationNode) []ledger.IncludedTransaction { return n.newFills(2000) }

func newPayoutTraffic(n *isolationNode) []ledger.IncludedTransaction {
	return n.newTransactions(fundsTrader, ledger.TransfersPerBlockMax-10, newWithdrawal)
}

func newMarketTraffic(n *isolationNode) []ledger.IncludedTransaction {
	return n.newTradeInEachMarket(len(n.server.getCatalog().Markets))
}

// expandSubjects replaces the names in braces.
func (n *isolationNode) expandSubjects(text string) string {
	head := n.base.getHead()
	old := n.base.getEvents(head.Height - 4)
	return strings.NewReplacer(
		"{depth}", replaytest.TraderAddress(depthTrader).String(), "{fills}", replaytest.TraderAddress(fillsTrader).String(),
		"{ladder}", replaytest.TraderAddress(ladderTrader).String(), "{funds}", replaytest.TraderAddress(fundsTrader).String(),
		"{taker}", replaytest.TraderAddress(takerTrader).String(), "{operator}", n.Genesis.Operators[isolationOperatorCount-1].Owner.String(),
		"{ladders}", n.largeLadders.ComputeID().String(), "{orders}", n.largeOrders.ComputeID().String(),
		"{withdrawals}", n.largeWithdrawals.ComputeID().String(), "{unknown}", ledger.Hash{1}.String(),
		"{payout}", protocol.ComputePayoutID(replaytest.ChainID, n.largeWithdrawals.ComputeID(), 0).String(),
		"{checkpoint}", fmt.Sprint(n.options.Balances.GetNewest().Checkpoint.Height),
		"{cursor}", fmt.Sprintf("%d:%s:%d", old.Height, old.BlockHash, old.Height),
		"{now}", fmt.Sprint(old.Source.TimestampMs),
	).Replace(text)
}

func getLargeLadders(n *isolationNode) *ledger.SignedTransaction { return n.largeLadders }

func signPendingOrder(n *isolationNode) *ledger.SignedTransaction {
	return n.signOperations(pendingTrader, newOrder(1, protocol.Sell, 9000, 250))
}

func signNewLadders(n *isolationNode) *ledger.SignedTransaction {
	return n.signOperations(ladderTrader, newLadders(10)...)
}

// includedSuffix ends the name of a case that fills blocks. It is only reported: every client of every node waits for the
// replay of a block, so its latency cannot be that of an empty one.
const includedSuffix = "included ladders"

var isolationCases = []isolationCase{
	{"get-status", repeatGet("/v1/status"), nil},
	{"get-network", repeatGet("/v1/network"), nil},
	{"get-genesis", repeatGet("/v1/genesis"), nil},
	{"get-health", repeatGet("/healthz"), nil},
	{"get-api-readiness", repeatGet("/readyz/api"), nil},
	{"get-readiness", repeatGet("/readyz"), nil},
	{"GET /openapi.json", repeatGet("/openapi.json"), nil},
	{"GET /metrics", repeatGet("/metrics"), nil},
	{"/,page", repeatGet("/"), nil},
	{"list-blocks", repeatGet("/v1/blocks?limit=1000&from_ms=1&to_ms={now}"), nil},
	{"get-block", repeatGet("/v1/blocks/7"), nil},
	{"list-attestations", repeatGet("/v1/attestations?limit=1000"), nil},
	{"get-balance-proof", repeatGet("/v1/accounts/{taker}/proof"), nil},
	{"get-listing-receipt", repeatGet("/v1/listings/receipt"), nil},
	{"get-certificate", repeatGet("/v1/checkpoints/{checkpoint}/certificate"), newLadderTraffic},
	{"list-snapshots", repeatGet("/v1/snapshots"), nil},
	{"get-snapshot-certificate", repeatGet("/v1/snapshots/1/certificate"), nil},
	{"get-snapshot-state", repeatGet("/v1/snapshots/1/state"), nil},
	{"list-markets", repeatGet("/v1/markets"), nil},
	{"list-tickers", repeatGet("/v1/tickers"), nil},
	{"get-book", repeatGet("/v1/markets/KAL-COIN/book?depth=1000", "/v1/markets/KAL-COIN/book?depth=999"), nil},
	{"list-trades", repeatGet("/v1/markets/ORE-COIN/trades?limit=1000"), nil},
	{"list-candles", repeatGet("/v1/markets/KAL-COIN/candles?limit=1000"), nil},
	{"get-swap-quote", repeatGet("/v1/swap-quote?from=COIN&to=KAL&amount=100000000", "/v1/swap-quote?from=COIN&to=USD&amount=100000000&address={depth}"), nil},
	{"get-balances", repeatGet("/v1/accounts/{taker}/balances"), nil},
	{"get-controls", repeatGet("/v1/accounts/{depth}/controls?usage=true"), nil},
	{"get-preflight", repeatGet("/v1/accounts/{taker}/preflight?market=KAL-COIN&ledger_account=true"), nil},
	{"get-portfolio,fills", repeatGet("/v1/accounts/{fills}/portfolio"), nil},
	{"get-portfolio,closures", repeatGet("/v1/accounts/{taker}/portfolio"), nil},
	{"get-statement,rows", repeatGet("/v1/accounts/{fills}/statement"), nil},
	{"get-statement,later fills", repeatGet("/v1/accounts/{taker}/statement?to_ms=1800000010000"), nil},
	{"list-orders,open", repeatGet("/v1/accounts/{depth}/orders?limit=1000"), nil},
	{"list-orders,other market", repeatGet("/v1/accounts/{depth}/orders?limit=1&market=ORE-USD"), nil},
	{"list-orders,closed", repeatGet("/v1/accounts/{taker}/orders?status=closed&limit=1&market=T9-USD"), nil},
	{"list-orders,details", repeatGet("/v1/accounts/{taker}/orders?status=closed&limit=900&details=true"), nil},
	{"list-fills,page", repeatGet("/v1/accounts/{fills}/fills?limit=1000"), nil},
	{"list-fills,other market", repeatGet("/v1/accounts/{fills}/fills?limit=1&market=KAL-USD"), nil},
	{"list-deposits", repeatGet("/v1/accounts/{funds}/deposits?limit=1000"), nil},
	{"list-payouts", repeatGet("/v1/accounts/{funds}/payouts?limit=1000"), nil},
	{"list-transfers", repeatGet("/v1/accounts/{funds}/transfers?limit=1000"), nil},
	{"list-rejections", repeatGet("/v1/accounts/{funds}/rejections?limit=1000"), nil},
	{"get-transaction,ladders", repeatGet("/v1/transactions/{ladders}"), nil},
	{"get-transaction,orders", repeatGet("/v1/transactions/{orders}"), nil},
	{"get-transaction,one payout", repeatGet("/v1/transactions/{withdrawals}?payout_id={payout}"), nil},
	{"get-order,details", repeatGet("/v1/accounts/{fills}/orders/1?details=true"), nil},
	{"get-order,reused id", repeatGet("/v1/accounts/{ladder}/orders/250"), nil},
	{"get-payout", repeatGet("/v1/payouts/{payout}"), nil},
	{"get-receipt,failures", repeatGet("/v1/transactions/{withdrawals}/receipt?until=payment"), nil},
	{"get-receipt,ladders", repeatGet("/v1/transactions/{ladders}/receipt?until=outcome"), nil},
	{"get-receipt,waiting", holdRequests("/v1/transactions/{unknown}/receipt?timeout_ms=30000"), nil},
	{"get-limit", repeatGet("/v1/limit?account={depth}"), nil},
	{"list-limit-samples", repeatGet("/v1/limit/history?limit=1000&step=2"), nil},
	{"get-reserves", repeatGet("/v1/reserves"), nil},
	{"get-queue", repeatGet("/v1/queue?limit=1000"), newPayoutTraffic},
	{"get-signers", repeatGet("/v1/signers"), nil},
	{"get-operator", repeatGet("/v1/operators/{operator}"), nil},
	{"get-ledger-account", repeatGet("/v1/ledger/accounts/{taker}?fresh=true"), nil},
	{"get-ledger-transaction", repeatGet("/v1/ledger/transactions/{unknown}"), nil},
	{"request-funds", repeatPost("/v1/ledger/faucet", func(*isolationNode) any { return api.FaucetRequest{Address: buyer} }), nil},
	{"submit-transactions", repeatPost("/v1/transactions", func(n *isolationNode) any {
		return api.SubmitRequest{Transactions: [][]byte{n.largeLadders.Encode()}}
	}), nil},
	{"submit-and-wait", repeatPost(api.SubmissionsPath, func(n *isolationNode) any {
		return api.SubmissionRequest{Transactions: [][]byte{n.largeLadders.Encode()}, Until: api.StageFinal}
	}), nil},
	{"wait-for-transaction", repeatGet("/v1/submissions/{ladders}?until=final"), nil},
	{"list-coingecko-pairs", repeatGet("/v1/coingecko/pairs"), nil},
	{"list-coingecko-tickers", repeatGet("/v1/coingecko/tickers"), nil},
	{"get-coingecko-book", repeatGet("/v1/coingecko/orderbook?ticker_id=KAL_COIN&depth=0"), nil},
	{"list-coingecko-trades", repeatGet("/v1/coingecko/historical_trades?ticker_id=ORE_COIN&type=sell&limit=1"), nil},
	{"open-stream", repeatConnection(api.StreamPath), nil},
	{"open-trader-stream", repeatConnection(traderstream.Path), nil},

	{"RequestSubscribe", repeatStreamRequest(api.RequestSubscribe, "account:{depth}", ""), nil},
	{"RequestUnsubscribe", repeatStreamRequest(api.RequestUnsubscribe, "blocks", ""), nil},
	{"RequestDifferences", repeatStreamRequest(api.RequestDifferences, "", ""), nil},
	{"TopicBlocks", followTopic("blocks", "{cursor}"), nil},
	{"TopicStatus", followTopic("status", ""), nil},
	{"TopicRules", followTopic("rules", ""), nil},
	{"TopicBookPrefix", followTopic("book:{market}", ""), newMarketTraffic},
	{"TopicOverviewPrefix", followTopic("overview:{market}", ""), newMarketTraffic},
	{"TopicCandlesPrefix", followTopic("candles:{market}:1m", ""), newMarketTraffic},
	{"TopicTransactionPrefix", followTopic("transaction:{ladders}", ""), nil},
	{"TopicPortfolioPrefix", followTopic("portfolio:{fills}", ""), newFillTraffic},
	{"TopicHistoryPrefix,orders", followTopic("history:{fills}:orders", ""), newFillTraffic},
	{"TopicHistoryPrefix,payouts", followTopic("history:{funds}:payouts", ""), newPayoutTraffic},
	{"TopicTradesPrefix", followTopic("trades:ORE/COIN", "{cursor}"), newFillTraffic},
	{"TopicAccountPrefix", followTopic("account:{ladder}", "{cursor}"), newLadderTraffic},

	{"RequestRelease", releaseUnknownTags, nil},
	{"FlagJSON,final ladders", submitOnStream(traderstream.FlagJSON, getLargeLadders), nil},
	{"RequestSubmit,final ladders", submitOnStream(0, getLargeLadders), nil},
	{"FlagPriceGuard", submitOnStream(traderstream.FlagPriceGuard, signPendingOrder), nil},
	{"FlagMempool", submitOnStream(traderstream.FlagMempool, signPendingOrder), nil},
	{"FlagJSON,open tags", holdTags, nil},
	{"FlagJSON," + includedSuffix, submitOnStream(traderstream.FlagJSON, signNewLadders), nil},
	{"RequestSubmit," + includedSuffix, submitOnStream(0, signNewLadders), nil},
}

// listConstants returns the names that match pattern among the constants of the package in directory.
func listConstants(directory, pattern string) (names []string) {
	for _, path := range require.Value(filepath.Glob(filepath.Join(directory, "*.go"))) {
		ast.Inspect(require.Value(parser.ParseFile(token.NewFileSet(), path, nil, 0)), func(node ast.Node) bool {
			if declaration, isDeclaration := node.(*ast.GenDecl); isDeclaration && declaration.Tok == token.CONST {
				for _, specification := range declaration.Specs {
					name := specification.(*ast.ValueSpec).Names[0].Name
					if regexp.MustCompile(pattern).MatchString(name) && !strings.HasSuffix(name, "Max") {
						names = append(names, name)
					}
				}
			}
			return true
		})
	}
	return names
}

func TestEveryRouteTopicAndMessageHasAnIsolationCase(t *testing.T) {
	expected := slices.Concat(listConstants("../../../api", "^(Topic|Request)[A-Z]"), listConstants("../../../api/traderstream", "^(Request|Flag)[A-Z]"))
	n := startTestNode(t, func(options *Options) { options.Metrics = http.NotFoundHandler() })
	for _, path := range n.server.api.OpenAPI().Paths {
		for _, described := range []*huma.Operation{path.Get, path.Post, path.Put, path.Patch, path.Delete, path.Head} {
			if described == nil {
				continue
			}
			expected = append(expected, described.OperationID)
		}
	}
	undescribedRoute := regexp.MustCompile(`(?:registerHandler|mux\.Handle|mux\.HandleFunc)\("([^"]+)",`)
	for _, path := range require.Value(filepath.Glob("*.go")) {
		for _, match := range undescribedRoute.FindAllSubmatch(require.Value(os.ReadFile(path)), -1) {
			expected = append(expected, string(match[1]))
		}
	}
	var actual []string
	for _, c := range isolationCases {
		subject, _, _ := strings.Cut(c.name, ",")
		if actual = append(actual, subject); !slices.Contains(expected, subject) {
			t.Errorf("case %q names no route, topic or message", c.name)
		}
	}
	for _, subject := range expected {
		if !slices.Contains(actual, subject) {
			t.Errorf("%s has no element of isolationCases; add its costliest use, and run BenchmarkIsolation", subject)
		}
	}
}
