package clientcases

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	usdAsset = protocol.AssetID(1)
	// hangTimeout only ends a call that would hang.
	hangTimeout = 2 * time.Minute
)

// session is one case's account, and its client behind a proxy. The client connects with options at the first call.
type session struct {
	*runner
	t        *testing.T
	language string
	proxy    *proxy
	options  clientOptions
	// driver is nil until the next call.
	driver      driver
	custody     ledger.Address
	usdDecimals uint8
	initial     change
}

// change is the state of an account, or the difference between two. The amounts are hundredths of a USD.
type change struct{ walletCents, exchangeCents, orderCount int }

func (r *runner) openSession(t *testing.T, key *ledger.PrivateKey, path *combination, stepsBlocks bool) *session {
	network, err := r.node.GetNetwork(t.Context())
	require.NoError(t, err)
	s := &session{
		runner: r, t: t, language: path.language, proxy: startProxy(t, r.NodeURL, path.transport == stream),
		custody: network.CustodyAddress, usdDecimals: network.Catalog.Assets[usdAsset].Decimals,
	}
	s.options = clientOptions{NodeURL: s.proxy.url, EVMURL: r.EVMURL, NetworkID: network.NetworkID, ownerKey: key, ReturnsAtInclusion: stepsBlocks}
	s.initial = s.readState()
	if r.EVMURL != "" && s.language == typeScript { // Without a trade-only key, its wallet would use neither transport.
		grant := func() { s.options.TradeKey, s.options.IsDelegated = s.grantTradeKey(), true }
		if stepsBlocks {
			r.stepDuring(grant)
		} else {
			grant()
		}
	}
	return s
}

func (s *session) getAccount() ledger.Address { return s.options.ownerKey.Address() }

// getSender returns the sender of the client's orders.
func (s *session) getSender() ledger.Address { return s.options.getSigner().Address() }

func (s *session) formatAddress(address ledger.Address) string {
	if s.EVMURL != "" {
		return address.FormatEVM()
	}
	return address.String()
}

// closeClient makes the next call use a new client.
func (s *session) closeClient() {
	if s.driver != nil {
		s.driver.Close()
		s.driver = nil
	}
}

func (s *session) startCall(sent request) <-chan ending {
	if s.driver == nil && s.language == golang {
		s.driver = &goDriver{options: s.options}
	} else if s.driver == nil {
		s.driver = newTypeScriptDriver(s.typeScriptURL, s.options)
	}
	result, current := make(chan ending, 1), s.driver
	go func() {
		ctx, cancel := context.WithTimeout(s.t.Context(), hangTimeout)
		defer cancel()
		returned := current.Call(ctx, sent)
		if ctx.Err() != nil {
			returned.Name = "hung"
		}
		result <- returned
	}()
	return result
}

// expectResult requires the expected ending, with each of details in its reason or its message.
func (s *session) expectResult(expected string, result <-chan ending, details ...string) {
	s.t.Helper()
	returned := <-result
	if returned.Name != expected {
		s.t.Fatalf("ending is %s, expected %s: %s", returned.Name, expected, returned.Detail)
	}
	for _, detail := range details {
		if !strings.Contains(returned.Detail, detail) {
			s.t.Fatalf("the call is %s with %q, expected it to mention %q", expected, returned.Detail, detail)
		}
	}
}

// expectNoEffect requires one of the two endings that are safe to repeat.
func (s *session) expectNoEffect(result <-chan ending) {
	s.t.Helper()
	if returned := <-result; returned.Name != failed && returned.Name != rejected {
		s.t.Fatalf("ending is %s, expected %s or %s: %s", returned.Name, failed, rejected, returned.Detail)
	}
}

func (s *session) expectEnding(expected string, sent request, details ...string) {
	s.t.Helper()
	s.expectResult(expected, s.startCall(sent), details...)
}

// includeCall produces blocks until the top one has the transaction of sent.
func (s *session) includeCall(sent request) <-chan ending {
	before, result := s.readLedgerAccount(s.node).Sequences[protocol.LaneData], s.startCall(sent)
	waittest.WaitUntil(s.t, "a block has the call", func() bool {
		account := s.readLedgerAccount(s.node)
		if account.Sequences[protocol.LaneData] == before && account.PendingSequences[protocol.LaneData] > before {
			s.Step()
		}
		return account.Sequences[protocol.LaneData] > before
	})
	return result
}

func (s *session) readLedgerAccount(node *client.Client) ledger.Account {
	network, err := node.GetNetwork(s.t.Context())
	require.NoError(s.t, err)
	account, err := node.NewLedgerProxy(network).GetAccount(s.t.Context(), s.getSender())
	require.NoError(s.t, err)
	return account
}

func (s *session) stepUntilEnded(result <-chan ending) <-chan ending {
	for len(result) == 0 {
		s.Step()
	}
	return result
}

func (s *session) waitUntilHeld() {
	s.t.Helper()
	waittest.WaitUntil(s.t, "the proxy holds a request", s.proxy.isHolding.Load)
}

func (s *session) getHeight() uint64 {
	status, err := s.node.GetStatus(s.t.Context())
	require.NoError(s.t, err)
	return status.Height
}

// waitForLedgerTime waits until the top block is delay later than both the clock and the current top block.
func (s *session) waitForLedgerTime(delay time.Duration) {
	getTimeMs := func() int64 {
		block, err := s.node.GetBlock(s.t.Context(), s.getHeight())
		require.NoError(s.t, err)
		return int64(block.TimestampMs)
	}
	endMs := max(getTimeMs(), time.Now().UnixMilli()) + delay.Milliseconds()
	time.Sleep(delay)
	waittest.WaitUntil(s.t, "the ledger's time has passed", func() bool { return getTimeMs() >= endMs })
}

func (s *session) readState() change {
	balances, balancesErr := s.node.GetBalances(s.t.Context(), s.getAccount())
	orders, ordersErr := s.node.ListOrders(s.t.Context(), s.getAccount(), client.OrderFilter{}, client.PageRequest{})
	walletUnits, walletErr := s.GetWalletUSD(s.getAccount())
	require.NoError(s.t, errors.Join(balancesErr, ordersErr, walletErr))
	exchangeUnits := require.Value(protocol.ParseAmount(balances.Balances[usdAsset].Total, s.usdDecimals))
	centUnits := require.Value(protocol.ParseAmount("0.01", s.usdDecimals))
	return change{int(walletUnits / centUnits), int(exchangeUnits / centUnits), len(orders.Items)}
}

func (s *session) readChange() change {
	state := s.readState()
	return change{state.walletCents - s.initial.walletCents, state.exchangeCents - s.initial.exchangeCents, state.orderCount}
}

// waitForBlocks gives a transaction that should not exist the blocks to execute.
func (s *session) waitForBlocks() {
	endHeight := s.getHeight() + ledger.FinalityDepth + 1
	waittest.WaitUntil(s.t, "further blocks have passed", func() bool { time.Sleep(100 * time.Millisecond); return s.getHeight() >= endHeight })
}

// expectChange compares the account with its state before the case.
func (s *session) expectChange(expected change) {
	s.t.Helper()
	s.waitForBlocks()
	require.Equal(s.t, expected, s.readChange())
}

// waitForChange is expectChange for an effect that follows the end of its call.
func (s *session) waitForChange(expected change) {
	s.t.Helper()
	waittest.WaitUntil(s.t, "the account has the expected state", func() bool { time.Sleep(100 * time.Millisecond); return s.readChange() == expected })
	s.expectChange(expected)
}

// expectNoSubmission requires that the ledger behind nodeURL has admitted no transaction of the account.
func (s *session) expectNoSubmission(nodeURL string) {
	s.t.Helper()
	account := s.readLedgerAccount(require.Value(client.New(nodeURL)))
	require.Equal(s.t, true, account.Exists)
	require.Equal(s.t, [ledger.LaneCount]uint64{}, account.PendingSequences)
}

// runTrader calls run with another Go client of the account, which bypasses the proxy.
func (s *session) runTrader(tradeKey *ledger.Seed, run func(context.Context, *client.Trader) (*api.TransactionLookup, error)) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), hangTimeout)
	defer cancel()
	options := s.options
	options.NodeURL, options.TradeKey, options.IsDelegated = s.NodeURL, tradeKey, tradeKey != nil
	trader, err := options.connectTrader(ctx, nil)
	require.NoError(s.t, err)
	defer trader.Close()
	_, err = run(ctx, trader)
	require.NoError(s.t, errors.Join(err, trader.WaitAllFinal(ctx)))
}

func (s *session) grantTradeKey() *ledger.Seed {
	key := keyfile.Generate()
	s.runTrader(nil, func(ctx context.Context, trader *client.Trader) (*api.TransactionLookup, error) {
		return trader.GrantTradeKeyFor(ctx, key.Address(), client.Period{Duration: time.Hour})
	})
	return new(key.Seed())
}

func (s *session) removeSwitch(tradeKey *ledger.Seed) {
	s.runTrader(tradeKey, func(ctx context.Context, trader *client.Trader) (*api.TransactionLookup, error) {
		return trader.CancelAllAfterPeriod(ctx, client.Period{})
	})
}

func (s *session) signWithdrawalFile(amount string) string {
	offline, err := s.node.NewOfflineTrader(s.t.Context(), s.getAccount(), client.TraderOptions{})
	require.NoError(s.t, err)
	defer offline.Close()
	_, err = offline.Withdraw(s.t.Context(), client.Funds{Amount: amount, Asset: "USD"}, nil, "")
	unsigned, isUnsigned := errors.AsType[*client.SignatureRequiredError](err)
	if !isUnsigned {
		s.t.Fatalf("error is %v, expected a file to sign", err)
	}
	require.NoError(s.t, unsigned.File.Sign(s.options.ownerKey))
	return string(require.Value(unsigned.File.Encode()))
}
