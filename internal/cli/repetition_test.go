package cli_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gofrs/flock"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/cli"
	"github.com/kaldera-market/kaldera/internal/cli/clitest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestReplacementKeepsThePriceOfAPendingReplacement(t *testing.T) {
	s := startTraderSession(t)
	s.requireOutput(0, "order sell 10 KAL/COIN --price 4.1 --id 7", "is open")
	exitCode, _, _ := runLine("order replace 7 --price 4.6 --wait submitted")
	require.Equal(t, 0, exitCode)
	// Without a block, the order's price is still the old one, so nothing may be sent.
	exitCode, _, _ = runLine("order replace 7 --quantity 20 --wait submitted --timeout 1s")
	require.Equal(t, 1, exitCode)
	s.requireOutput(0, "order replace 7 --quantity 20", "20.000 KAL.* 4.600")
}

func TestReplacementKeepsThePriceThatAnotherKeySets(t *testing.T) {
	s := startTraderSession(t)
	tradeKey := s.requireOutput(0, "key new --key $NEW_KEY", `kal1\w+`)[0]
	s.requireOutput(0, "trade-key grant --expires-in 100 "+tradeKey, "")
	s.requireOutput(0, "order sell 10 KAL/COIN --price 4.1 --id 7", "is open")
	owner := s.Network.Network.TraderKey(0).Address().String()
	for _, arguments := range []string{"--price 4.6 --key $NEW_KEY --account " + owner, "--quantity 20"} {
		exitCode, _, _ := runLine("order replace 7 --wait submitted " + arguments)
		require.Equal(t, 0, exitCode)
	}
	s.Step()
	s.requireOutput(0, "orders", `4\.600.*20\.000|20\.000.*4\.600`)
}

func TestReplacementKeepsARemainderBelowARaisedMinimum(t *testing.T) {
	s := startTraderSession(t)
	s.requireOutput(0, "order sell 1 KAL/COIN --price 4.1 --id 7", "is open")
	network := s.Network.Network
	activationHeight := require.Value(s.Ledger.GetInfo(t.Context())).Head.Height + 3
	vote := protocol.MarketVote{Rules: protocol.MarketRules{TickSize: 1, LotSize: 1, OrderValueMin: 5_000}, ActivationHeight: activationHeight}
	for index := range network.Exchange.Operators {
		key := network.OwnerKey(index)
		transaction := ledger.Transaction{Sender: key.Address(), Lane: protocol.LaneData, Operations: protocol.WrapOperations(vote)}
		require.Value(s.Ledger.SubmitTransactions(t.Context(), ledger.SignTransaction(network.ChainID, transaction, key)))
	}
	for range 3 {
		s.Step()
	}
	s.requireOutput(1, "order sell 1 KAL/COIN --price 4.2", "below the minimum")
	s.requireOutput(0, "order replace 7 --price 4.2", "1.000 KAL.* 4.200")
}

func TestGrantWithAnEmptyWalletIsOneTransaction(t *testing.T) {
	s := startTraderSession(t)
	address := s.requireOutput(0, "key new --key $NEW_KEY", `kal1\w+`)[0]
	s.requireOutput(0, "transfer 5 COIN "+address, "transferred")
	s.requireOutput(0, "deposit 5 COIN --key $NEW_KEY", "was credited")
	tradeKey := ledger.Address{1}
	s.requireOutput(0, "trade-key grant --expires-in 100 --json --key $NEW_KEY "+tradeKey.String(), `(?s)"grant_trade_key".*"withdraw"`)
	require.Equal(t, true, require.Value(s.Ledger.GetAccount(t.Context(), tradeKey)).Exists)
}

func TestExecutedCommandSucceedsAlthoughItsOutputFails(t *testing.T) {
	s := startTraderSession(t)
	reader, closed := io.Pipe()
	require.NoError(t, reader.Close())
	for _, line := range []string{"deposit 1 COIN", "order sell 1 KAL/COIN --price 4"} {
		var exitCode int
		s.StepDuring(func() { exitCode = cli.Run(strings.Fields(line), closed, io.Discard) })
		require.Equal(t, 0, exitCode)
	}
}

func TestCancelDoesNotWaitForACommandThatHoldsItsKey(t *testing.T) {
	s := startTraderSession(t)
	keyLock := flock.New(os.Getenv("KALDERA_KEY"))
	require.NoError(t, keyLock.Lock())
	defer keyLock.Close()
	exitCode, _, stderr := runLine("cancel --all --wait submitted --timeout 1m")
	require.Equal(t, []any{0, true}, []any{exitCode, strings.Contains(stderr, "another command")})
	s.Step()
	require.Equal(t, 1, require.Value(s.Ledger.GetAccount(t.Context(), s.Network.Network.TraderKey(0).Address())).Sequences[protocol.LaneData])
}

func TestSettledTransactionCannotExecuteLater(t *testing.T) {
	s := startTraderSession(t)
	key := s.Network.Network.TraderKey(0)
	transfer := ledger.Operation{Transfer: &ledger.Transfer{To: ledger.Address{1}, Coin: "COIN", Amount: 1}}
	delayed := ledger.SignTransaction(s.Network.Network.ChainID, ledger.Transaction{Sender: key.Address(), Operations: []ledger.Operation{transfer}}, key)
	line := cli.FormatSettleArguments(&client.UnconfirmedError{ChainID: delayed.ChainID, TransactionID: delayed.ComputeID(), Sender: key.Address()})
	for correct, mistyped := range map[string]string{
		"--lane 0": "--lane 1", "--sequence 0": "--sequence 1", delayed.ComputeID().String(): ledger.Hash{1}.String(),
	} {
		s.requireOutput(1, strings.Replace(line, correct, mistyped, 1), "may still execute")
	}
	for range 2 {
		s.requireOutput(1, line, "can never execute")
	}
	require.Equal(t, ledger.SubmitSequenceConsumed, require.Value(s.Ledger.SubmitTransactions(t.Context(), delayed))[0].Code)
}

func TestFailureOfSettleThatDecidesNothingIsUnconfirmed(t *testing.T) {
	arguments := fmt.Sprintf("tx settle %s --from %s --json --checksum 0 --key %s", ledger.Hash{1}, ledger.Address{1}, filepath.Join(t.TempDir(), "missing.json"))
	_, validFlags, _ := strings.Cut(cli.FormatSettleArguments(&client.UnconfirmedError{TransactionID: ledger.Hash{1}, Sender: ledger.Address{1}}), " --lane")
	for _, flags := range []string{" --lane" + validFlags, " --lane 0 --sequence 0", " --lane 99 --sequence 0", " --lane 0", " --unknown"} {
		exitCode, stdout, _ := runLine(arguments + flags)
		require.Equal(t, []any{1, true}, []any{exitCode, strings.Contains(stdout, `"code": "unconfirmed"`)})
	}
}

func TestExecutedCommandSucceedsAlthoughItsPipesAreClosed(t *testing.T) {
	s := startTraderSession(t)
	reader, writer, err := os.Pipe()
	require.NoError(t, errors.Join(err, reader.Close()))
	defer writer.Close()
	for _, stderr := range []io.Writer{nil, writer} {
		process := exec.CommandContext(t.Context(), clitest.GetExecutable(t), "deposit", "1", "COIN")
		process.Stdout, process.Stderr = writer, stderr
		s.StepDuring(func() { err = process.Run() })
		require.NoError(t, err)
	}
	s.requireOutput(0, "balance", "COIN +2.000")
}

func TestStaleAnswerIsPrintedWithAWarning(t *testing.T) {
	for _, isStale := range []bool{false, true} {
		node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintf(writer, `{"stale":%t}`, isStale) }))
		defer node.Close()
		for _, line := range []string{"balance " + ledger.Address{1}.String(), "orders " + ledger.Address{1}.String(), "markets", "book KAL/COIN", "limit"} {
			exitCode, _, stderr := runLine(line + " --node " + node.URL)
			require.Equal(t, []any{line, 0, isStale}, []any{line, exitCode, strings.Contains(stderr, "stale")})
		}
	}
}

// CLIENT-211: only the response for stalePath is stale.
func TestAnswerOfSeveralReadsIsStaleIfOneOfThemIs(t *testing.T) {
	for stalePath, line := range map[string]string{"/tickers": "markets", "/fills": "lookup " + ledger.Address{1}.String()} {
		node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			fmt.Fprintf(writer, `{"stale":%t}`, strings.HasSuffix(request.URL.Path, stalePath))
		}))
		defer node.Close()
		exitCode, _, stderr := runLine(line + " --node " + node.URL)
		require.Equal(t, []any{line, 0, true}, []any{line, exitCode, strings.Contains(stderr, "stale")})
	}
}

func TestSettleOnAnotherChainDecidesNothing(t *testing.T) {
	s := startTraderSession(t)
	unconfirmed := &client.UnconfirmedError{ChainID: "other", TransactionID: ledger.Hash{1}, Sender: s.Network.Network.TraderKey(0).Address()}
	s.requireOutput(1, cli.FormatSettleArguments(unconfirmed), "add the --node.*may still execute")
}

func TestSettledBondWithARejectedKeyIsPartiallyExecuted(t *testing.T) {
	s := startTraderSession(t)
	key := s.Network.Network.TraderKey(0)
	operations := protocol.WrapOperations(protocol.Bond{Amount: 1_000_000}, protocol.SetSigningKey{})
	signed := ledger.SignTransaction(s.Network.Network.ChainID, ledger.Transaction{Sender: key.Address(), Operations: operations}, key)
	require.Equal(t, ledger.SubmitAccepted, require.Value(s.Ledger.SubmitTransactions(t.Context(), signed))[0].Code)
	unconfirmed := &client.UnconfirmedError{ChainID: signed.ChainID, TransactionID: signed.ComputeID(), Sender: key.Address()}
	s.requireOutput(1, cli.FormatSettleArguments(unconfirmed), "do not repeat the bond")
}

func TestSubmittedOrSettledSwitchNamesItsAccount(t *testing.T) {
	s := startTraderSession(t)
	t.Chdir(t.TempDir())
	tradeKey := s.requireOutput(0, "key new --key $NEW_KEY", `kal1\w+`)[0]
	s.requireOutput(0, "trade-key grant --expires-in 1000000 "+tradeKey, "")
	s.requireOutput(0, "transfer 1 KAL "+tradeKey, "")
	owner := s.Network.Network.TraderKey(0).Address().String()
	for sequence, test := range []struct {
		exitCode       int
		flags, pattern string
	}{
		{1, "", "(?s)covers 0 orders of account " + tradeKey + ".*add --account"}, {0, " --account " + owner, "covers 0 orders of account " + owner},
	} {
		path := fmt.Sprint(sequence, ".json")
		unconfirmed := &client.UnconfirmedError{
			ChainID: s.Network.Network.ChainID, Sender: require.Value(ledger.ParseAddress(tradeKey)), Lane: protocol.LaneData, Sequence: uint64(sequence),
		}
		id := s.requireOutput(0, "cancel-after 10000 --unsigned "+path+" --from "+tradeKey+test.flags, `Transaction +(\w+)`)[1]
		require.NoError(t, unconfirmed.TransactionID.UnmarshalText([]byte(id)))
		s.requireOutput(0, "tx sign --key $NEW_KEY "+path, "")
		s.requireOutput(test.exitCode, "tx submit "+path, test.pattern)
		s.requireOutput(test.exitCode, cli.FormatSettleArguments(unconfirmed)+" --key $NEW_KEY", test.pattern)
	}
}

func TestSubmittedOrSettledCancelAllWithoutOrdersAgreesWithTheOnlineCommand(t *testing.T) {
	s := startTraderSession(t)
	t.Chdir(t.TempDir())
	tradeKey := s.requireOutput(0, "key new --key $NEW_KEY", `kal1\w+`)[0]
	owner := s.Network.Network.TraderKey(0).Address().String()
	s.requireOutput(0, "trade-key grant --expires-in 1000000 "+tradeKey, "")
	fileCount := 0
	requireOfflineResult := func(exitCode int, command, pattern string) {
		t.Helper()
		fileCount++
		path := fmt.Sprint(fileCount, ".json")
		match := s.requireOutput(0, command+" --unsigned "+path+" --from "+tradeKey, `(?s)Transaction +(\w+).*Sequence +(\d+)`)
		unconfirmed := &client.UnconfirmedError{
			ChainID: s.Network.Network.ChainID, Sender: require.Value(ledger.ParseAddress(tradeKey)), Lane: protocol.LaneData,
		}
		require.NoError(t, unconfirmed.TransactionID.UnmarshalText([]byte(match[1])))
		require.Value(fmt.Sscan(match[2], &unconfirmed.Sequence))
		s.requireOutput(0, "tx sign --key $NEW_KEY "+path, "")
		s.requireOutput(exitCode, "tx submit "+path, pattern)
		s.requireOutput(exitCode, cli.FormatSettleArguments(unconfirmed)+" --key $NEW_KEY", pattern)
	}
	requireOfflineResult(0, "cancel --all --account "+owner, "No order was open in account "+owner)
	requireOfflineResult(1, "cancel --all", "never held funds.*add --account")
	requireOfflineResult(1, "cancel 7 --account "+owner, "unknown_order")
	s.requireOutput(0, "transfer 10 KAL "+tradeKey, "")
	requireOfflineResult(1, "cancel --all", "last traded for account "+owner)
}

func TestMarketsOfABackfillingNodeAreMarked(t *testing.T) {
	for _, isComplete := range []bool{false, true} {
		node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(writer, `{"history":{"complete":%t}}`, isComplete)
		}))
		defer node.Close()
		_, stdout, _ := runLine("markets --node " + node.URL)
		require.Equal(t, !isComplete, strings.Contains(stdout, "backfilling"))
		_, stdout, _ = runLine("markets --json --node " + node.URL)
		require.Equal(t, true, strings.Contains(strings.ReplaceAll(stdout, " ", ""), fmt.Sprintf(`"complete":%t`, isComplete)))
	}
}
