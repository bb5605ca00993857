// Command interfacetimes starts a local network in the fast profile, builds a state, trades for a few seconds, and then times
// each GET route of a gateway, each reading method of the Go client, and the traders' commands, as the busiest trader.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/bench/traderload"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	seed, signerCount, repeatCount = 1, 2, 5
	market                         = "KAL/COIN"
	orderID                        = 7
)

var (
	executable   = flag.String("executable", "bin/kaldera", "the kaldera binary")
	traderCount  = flag.Int("traders", 100, "number of traders")
	accountCount = flag.Int("idle-accounts", 0, "number of further accounts")
	orderCount   = flag.Int("idle-orders", 0, "number of resting orders")
	marketCount  = flag.Int("markets", 0, "number of markets (default: 6)")
)

// untimedRoutes matches the streams, and the routes whose subject is an operator, a snapshot or a checkpoint.
var untimedRoutes = regexp.MustCompile(`stream$|^/v1/(operators|snapshots|checkpoints)/`)

// subjects holds what the requests ask about.
type subjects struct {
	address       ledger.Address
	transactionID ledger.Hash
	payoutID      protocol.PayoutID
	height        uint64
}

func main() {
	flag.Parse()
	ctx := context.Background()
	definition := require.Value(traderload.NewGenesis(*traderCount, signerCount))
	traderload.SetMarketCount(&definition, *marketCount)
	definition.Profile, definition.LedgerReplicas = ledger.ProfileFast, 1
	directory := require.Value(os.MkdirTemp("", "interfacetimes"))
	defer func() { require.Value(0, os.RemoveAll(directory)) }()
	cluster := require.Value(devnet.Open(devnet.Options{
		Directory: directory + "/network", Executable: *executable, Purpose: devnet.PurposeBench, Genesis: definition, Seed: seed,
		OnCrash: func(err error) { fmt.Println(err) },
	}))
	defer cluster.Close()
	require.Value(0, cluster.Start(ctx))
	url, ledgerURLs := require.Value(cluster.StartGateway(ctx, 0)).URL, cluster.ListReplicaURLs(0)
	require.Value(traderload.BuildState(ctx, ledgerURLs, seed, *traderCount, traderload.State{IdleAccountCount: *accountCount, IdleOrderCount: *orderCount}))
	key, keyPath := workload.DeriveKey(seed, workload.RoleTrader, 0), directory+"/key.json"
	require.Value(0, keyfile.Save(keyPath, key))
	runCommand := func(arguments string) error {
		command := exec.Command(*executable, strings.Fields(arguments)...)
		command.Env = append(os.Environ(), "KALDERA_NODE="+url, "KALDERA_KEY="+keyPath)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output[max(0, len(output)-300):])
		}
		return nil
	}
	require.Value(0, runCommand(fmt.Sprintf("bench traders --gateways %s --ledger %s --traders %d --rate 500 --duration 10s", url, ledgerURLs[0], *traderCount)))
	nodes := require.Value(client.New(url))
	known := createSubjects(ctx, nodes, key)
	verifyArguments := "balance --verify --genesis " + directory + "/network/genesis.json"
	require.Value(0, runCommand(verifyArguments)) // It waits for a checkpoint.
	timeRoutes(url, known)
	timeMethods(ctx, nodes, known)
	timeCommands(runCommand, verifyArguments, known)
}

func createSubjects(ctx context.Context, nodes *client.Client, key *ledger.PrivateKey) subjects {
	trader := require.Value(nodes.NewTrader(ctx, key, client.TraderOptions{Confirmation: client.ConfirmFinal}))
	defer trader.Close()
	require.Value(trader.PlaceOrder(ctx, client.Order{ID: orderID, Market: market, Side: protocol.Sell, Quantity: "100", Price: "5"}))
	withdrawal := require.Value(trader.Withdraw(ctx, client.Funds{Amount: "1", Asset: "USD"}, key.Address(), ""))
	return subjects{key.Address(), withdrawal.ID, withdrawal.Operations[0].Payout.ID, withdrawal.Inclusion.Height}
}

// printTimes prints the median and the first of repeatCount calls in milliseconds, and the error of the first.
func printTimes(name string, call func() error) {
	var durations []float64
	var errs []error
	for range repeatCount {
		startTime := time.Now()
		errs = append(errs, call())
		durations = append(durations, 1000*time.Since(startTime).Seconds())
	}
	if errs[0] != nil {
		name += fmt.Sprintf(" FAILED: %.250q", errs[0])
	}
	fmt.Printf("%8.1f %8.1f  %s\n", slices.Sorted(slices.Values(durations))[repeatCount/2], durations[0], name)
}

func fetchBody(url string) ([]byte, error) {
	response, err := http.Get(url)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status %d: %s", response.StatusCode, body)
	}
	return body, err
}

func timeRoutes(url string, known subjects) {
	var description struct{ Paths map[string]map[string]any }
	require.Value(0, json.Unmarshal(require.Value(fetchBody(url+"/openapi.json")), &description))
	replacer := strings.NewReplacer(
		"{address}", known.address.String(), "{market}", strings.Replace(market, "/", "-", 1), "{height}", fmt.Sprint(known.height),
		"orders/{id}", fmt.Sprint("orders/", orderID), "payouts/{id}", fmt.Sprint("payouts/", known.payoutID), "{id}", known.transactionID.String(),
		"submissions/{id}", fmt.Sprint("submissions/", known.transactionID, "?until=final"), "swap-quote", "swap-quote?from=COIN&to=USD&amount=1", "orderbook", "orderbook?ticker_id=KAL_COIN", "historical_trades", "historical_trades?ticker_id=KAL_COIN",
	)
	for _, path := range slices.Sorted(maps.Keys(description.Paths)) {
		if description.Paths[path]["get"] != nil && !untimedRoutes.MatchString(path) {
			printTimes("GET "+path, func() error {
				_, err := fetchBody(url + replacer.Replace(path))
				return err
			})
		}
	}
}

// timeMethods calls each method of nodes whose name starts with Get, List or Lookup, with the subjects or zero values.
func timeMethods(ctx context.Context, nodes *client.Client, known subjects) {
	candidates := []any{ctx, known.address, known.transactionID, known.payoutID, known.height, market, 100, client.Swap{From: "COIN", To: "USD", Amount: "1"}}
	for method, function := range reflect.ValueOf(nodes).Methods() {
		isRead := slices.ContainsFunc([]string{"Get", "List", "Lookup"}, func(prefix string) bool { return strings.HasPrefix(method.Name, prefix) })
		if !isRead || method.Name == "LookupOperator" || method.Name == "GetVerifiedBalances" { // balance --verify covers the latter.
			continue
		}
		var arguments []reflect.Value
		for parameter := range function.Type().Ins() {
			argument := reflect.Zero(parameter)
			if index := slices.IndexFunc(candidates, func(candidate any) bool { return reflect.TypeOf(candidate).AssignableTo(parameter) }); index >= 0 {
				argument = reflect.ValueOf(candidates[index])
			}
			arguments = append(arguments, argument)
		}
		switch method.Name {
		case "ListCandles":
			arguments[2] = reflect.ValueOf("1m")
		case "LookupOrder":
			arguments[2] = reflect.ValueOf(uint64(orderID))
		}
		printTimes("Client."+method.Name, func() error {
			results := function.Call(arguments)
			err, _ := results[len(results)-1].Interface().(error)
			return err
		})
	}
}

func timeCommands(runCommand func(arguments string) error, verifyArguments string, known subjects) {
	recipient := workload.DeriveKey(seed, workload.RoleTrader, 1).Address()
	for _, arguments := range []string{
		"version", "key show", "balance", verifyArguments, "lookup", fmt.Sprint("lookup ", orderID), fmt.Sprint("lookup ", known.transactionID),
		"statement --from 2020-01-01 --to 2099-01-01", "book " + market, "trades " + market, "markets", "tokens", "limit", "reserves", "orders", "trade-key list", "quote 1 COIN USD",
		"deposit 1 USD", "withdraw 1 USD", fmt.Sprint("transfer 1 KAL ", recipient), "order sell 1 " + market + " --price 5",
		fmt.Sprint("order replace ", orderID, " --price 5.1"), "cancel-after 60s", "cancel --all",
	} {
		printTimes(fmt.Sprintf("kaldera %.24s", arguments), func() error { return runCommand(arguments) })
	}
}
