package main

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/cli/clitest"
	"github.com/kaldera-market/kaldera/internal/dev/devnet/devnettest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// makerProcessVariable makes the test binary run the maker.
const makerProcessVariable = "MARKETMAKER_TEST_PROCESS"

func TestMain(m *testing.M) {
	if os.Getenv(makerProcessVariable) != "" {
		main()
		return
	}
	clitest.RunMain(m)
}

func startMakerProcess(t *testing.T, network *devnettest.Network, key *ledger.PrivateKey, account ledger.Address) *os.Process {
	keyPath := filepath.Join(t.TempDir(), "maker.key")
	require.NoError(t, keyfile.Save(keyPath, key))
	nodeURLs := network.Nodes()[0].URL + "," + network.Nodes()[1].URL
	command := exec.CommandContext(t.Context(), clitest.GetExecutable(t),
		"-key", keyPath, "-account", account.String(), "-nodes", nodeURLs, "-levels", "2", "-step", "100", "-cancel-after", "16")
	command.Env = append(os.Environ(), makerProcessVariable+"=1")
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { require.ErrorContains(t, command.Wait(), "killed") })
	return command.Process
}

func TestDelegatedMakerSurvivesFaultsAndItsStatementReconciles(t *testing.T) {
	const market = "KAL/COIN"
	const quotes = "[[3.960 10.000] [3.920 10.000]] [[4.040 10.000] [4.080 10.000]]"
	ctx := t.Context()
	network := devnettest.Start(t, 4)
	owner := network.NewTrader(0, client.TraderOptions{})
	taker := network.NewTrader(1, client.TraderOptions{})
	observer := network.Nodes()[3].Client
	execute := func(call func() (*api.TransactionLookup, error)) {
		t.Helper()
		var err error
		network.StepDuring(func() { _, err = call() })
		require.NoError(t, err)
	}
	stepUntilBook := func(expected string) {
		t.Helper()
		network.StepUntil("the book is "+expected, func() bool {
			book := require.Value(observer.GetBook(ctx, market, 10))
			return fmt.Sprint(book.Bids, book.Asks) == expected
		})
	}
	// A fill-or-kill order trades all or nothing, so the expected balances hold even if the maker is late.
	trade := func(side protocol.Side, quantity, price string) {
		t.Helper()
		order := client.Order{Market: market, Side: side, Quantity: quantity, Price: price, TimeInForce: protocol.FillOrKill}
		network.StepUntil("the taker has traded", func() bool {
			var err error
			stepUntilBook(quotes)
			network.StepDuring(func() { _, err = taker.PlaceOrder(ctx, order) })
			return err == nil
		})
		stepUntilBook(quotes)
	}
	tradeKey := keyfile.Generate()
	funds := client.Funds{Amount: "500", Asset: "COIN"}
	execute(func() (*api.TransactionLookup, error) { return owner.Deposit(ctx, funds, "") })
	execute(func() (*api.TransactionLookup, error) { return taker.Deposit(ctx, funds, "") })
	execute(func() (*api.TransactionLookup, error) { return owner.GrantTradeKey(ctx, tradeKey.Address(), 100_000) })
	process := startMakerProcess(t, network, tradeKey, owner.Address())
	stepUntilBook(quotes)

	t.Log("a fork drops the quotes")
	network.DropTransactions(tradeKey.Address(), 1)
	trade(protocol.Sell, "15", "3.92")

	t.Log("the maker's node is paused, and a fork reorders the blocks")
	network.Nodes()[0].Pause()
	trade(protocol.Buy, "5", "4.04")
	network.Fork(2, ledgerapi.ForkReorder)
	stepUntilBook(quotes)
	network.Nodes()[0].Resume()

	t.Log("the maker is killed, and the switch cancels its quotes")
	trade(protocol.Buy, "5", "4.04")
	open := require.Value(observer.ListOrders(ctx, owner.Address(), client.OrderFilter{}, client.PageRequest{}))
	require.NoError(t, process.Kill())
	stepUntilBook("[] []")
	ask := require.Value(observer.LookupOrder(ctx, owner.Address(), open.Items[0].ID)).Order
	require.Equal(t, protocol.ReasonScheduledCancel.String(), ask.Reason.Code)

	// The maker bought 15 KAL for 59.2 COIN and sold 10 for 40.4, and paid 0.1% of what it received.
	expected := map[string]int64{"COIN": 481_160, "USD": 0, "KAL": 1_004_985, "ORE": 1_000_000, "ASH": 1_000_000}
	statement := require.Value(observer.ExportStatement(ctx, owner.Address(), time.UnixMilli(0), time.Now().Add(time.Hour), nil))
	sums, closingBalances := sumStatement(statement)
	require.Equal(t, expected, sums)
	require.Equal(t, expected, closingBalances)
	for _, balance := range require.Value(observer.GetBalances(ctx, owner.Address())).Balances {
		require.Equal(t, expected[balance.Asset], parseUnits(balance.Available))
	}
}

// sumStatement returns, by asset, the opening balance plus every movement, and the closing balance.
func sumStatement(statement []byte) (sums, closingBalances map[string]int64) {
	sums = map[string]int64{}
	closingBalances = map[string]int64{}
	rows := require.Value(csv.NewReader(bytes.NewReader(statement)).ReadAll())
	for _, row := range rows[1:] {
		getCell := func(column string) string { return row[slices.Index(rows[0], column)] }
		switch asset := getCell("asset"); getCell("type") {
		case "opening_balance":
			sums[asset] += parseUnits(getCell("balance"))
		case "closing_balance":
			closingBalances[asset] = parseUnits(getCell("balance"))
		default:
			sums[asset] += parseUnits(getCell("amount"))
		}
	}
	return sums, closingBalances
}

func parseUnits(amount string) int64 {
	return require.Value(strconv.ParseInt(strings.Replace(amount, ".", "", 1), 10, 64))
}
