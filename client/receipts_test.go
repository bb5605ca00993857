package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"sync"
	"testing"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/devnet/devnettest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// tamperingTransport repeats the first response to each GET, with one byte of each receipt altered.
type tamperingTransport struct {
	responses map[string][]byte
	// byteIndex is -1 to alter nothing. lengthMax is that of the longest receipt so far.
	byteIndex, lengthMax int
	// giveUp is called at the first request that the client would not have made after a valid receipt.
	giveUp func()
}

func (r *tamperingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	body, found := r.responses[request.URL.String()]
	if !found && r.byteIndex >= 0 {
		r.giveUp()
		return nil, context.Canceled
	} else if !found {
		response, err := http.DefaultTransport.RoundTrip(request)
		if err != nil || response.StatusCode != http.StatusOK {
			return response, err
		}
		defer response.Body.Close()
		body = require.Value(io.ReadAll(response.Body))
		r.responses[request.URL.String()] = body
	}
	if path.Base(request.URL.Path) == "receipt" {
		if body, r.lengthMax = bytes.Clone(body), max(r.lengthMax, len(body)); 0 <= r.byteIndex && r.byteIndex < len(body) {
			body[r.byteIndex] ^= 1
		}
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(body))}, nil
}

func TestPaymentsAreBuiltFromReceiptsOfWhichNoAlteredByteChangesAnOutcome(t *testing.T) {
	t.Parallel()
	network, ctx := devnettest.Start(t, 2), t.Context()
	key, other := network.Network.TraderKey(0), network.Network.TraderKey(1).Address()
	nodes := network.Nodes()[0].Client.WithNetworkID(network.NetworkID)
	trader := require.Value(nodes.NewTrader(ctx, key, client.TraderOptions{}))
	defer trader.Close()
	coins, tokens := client.Funds{Amount: "5", Asset: "COIN"}, client.Funds{Amount: "5", Asset: "KAL"}
	var sequences [ledger.LaneCount]uint64
	for _, test := range []struct {
		name     string
		lane     uint8
		call     func() (*api.TransactionLookup, error)
		isSwept  bool
		expected string
	}{
		{"deposit", protocol.LaneTransfer, func() (*api.TransactionLookup, error) { return trader.Deposit(ctx, coins, "") }, false, ""},
		{"deposit for another", protocol.LaneTransfer, func() (*api.TransactionLookup, error) { return trader.Deposit(ctx, coins, "deposit "+other.String()) }, false, ""},
		{"deposit with an order", protocol.LaneTransfer, func() (*api.TransactionLookup, error) { return trader.Deposit(ctx, coins, "buy 1 KAL @ 3.9") }, false, ""},
		{"deposit with a withdrawal", protocol.LaneTransfer, func() (*api.TransactionLookup, error) { return trader.Deposit(ctx, coins, "withdraw 1 COIN") }, false, ""},
		{"refunded deposit", protocol.LaneTransfer, func() (*api.TransactionLookup, error) { return trader.Deposit(ctx, coins, "cancel 7") }, true, "unknown_order"},
		{"wallet transfer", protocol.LaneTransfer, func() (*api.TransactionLookup, error) { return trader.Transfer(ctx, coins, other) }, false, ""},
		{"token transfer", protocol.LaneData, func() (*api.TransactionLookup, error) { return trader.Transfer(ctx, tokens, other) }, false, ""},
		{"withdrawal", protocol.LaneData, func() (*api.TransactionLookup, error) { return trader.Withdraw(ctx, coins, other, "invoice") }, true, ""},
		{"rejected withdrawal", protocol.LaneData, func() (*api.TransactionLookup, error) {
			return trader.Execute(ctx, protocol.Withdraw{Amount: 1 << 40, To: other})
		}, false, "insufficient_balance"},
	} {
		t.Log(test.name)
		var outcome *api.TransactionLookup
		var err error
		network.StepDuring(func() { outcome, err = test.call() })
		if test.expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expected)
		}
		claimed := require.Value(nodes.LookupTransaction(ctx, outcome.ID))
		require.Equal(t, []any{claimed.Inclusion, claimed.Operations, claimed.WalletTransfers}, []any{outcome.Inclusion, outcome.Operations, outcome.WalletTransfers})
		unconfirmed := &client.UnconfirmedError{
			TransactionID: outcome.ID, ChainID: network.Network.ChainID, Sender: key.Address(), Lane: test.lane, Sequence: sequences[test.lane],
		}
		if sequences[test.lane]++; test.isSwept {
			alterEachByte(t, nodes, key, unconfirmed)
			unconfirmed.TransactionID[0]++ // The same receipt now proves a conflict.
			alterEachByte(t, nodes, key, unconfirmed)
		}
	}
}

// alterEachByte requires that the settlement of unconfirmed has its true result or none, whichever byte of its receipts is altered.
func alterEachByte(t *testing.T, nodes *client.Client, key *ledger.PrivateKey, unconfirmed *client.UnconfirmedError) {
	transport := &tamperingTransport{responses: map[string][]byte{}, byteIndex: -1}
	trader := require.Value(nodes.WithHTTPClient(&http.Client{Transport: transport}).NewTrader(t.Context(), key, client.TraderOptions{}))
	defer trader.Close()
	expected, expectedErr := trader.SettleTransaction(t.Context(), unconfirmed)
	detectedCount := 0
	for transport.byteIndex = range transport.lengthMax {
		ctx, cancel := context.WithCancel(t.Context())
		transport.giveUp = cancel
		outcome, err := trader.SettleTransaction(ctx, unconfirmed)
		cancel()
		if errors.As(err, new(*client.UnconfirmedError)) {
			detectedCount++
		} else if fmt.Sprint(err) != fmt.Sprint(expectedErr) || !cmp.Equal(expected, outcome) {
			t.Fatalf("altering byte %d gives %v and changes the outcome: %s", transport.byteIndex, err, cmp.Diff(expected, outcome))
		}
	}
	if errors.As(expectedErr, new(*client.UnconfirmedError)) || detectedCount < transport.lengthMax/2 {
		t.Fatalf("the true result is %v, and only %d of %d alterations were detected", expectedErr, detectedCount, transport.lengthMax)
	}
}

// limitingTransport refuses the first request for each receipt, and records the most that are open at once.
type limitingTransport struct {
	mutex                   sync.Mutex
	isRefused               map[string]bool
	openCount, openCountMax int
}

func (l *limitingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if path.Base(request.URL.Path) != "receipt" {
		return http.DefaultTransport.RoundTrip(request)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isRefused[request.URL.String()] {
		l.isRefused[request.URL.String()] = true
		body := `{"status": 429, "code": "rate_limited", "retry_after_ms": 1}`
		return &http.Response{StatusCode: http.StatusTooManyRequests, Body: io.NopCloser(strings.NewReader(body))}, nil
	}
	l.openCount++
	l.openCountMax = max(l.openCountMax, l.openCount)
	l.mutex.Unlock()
	response, err := http.DefaultTransport.RoundTrip(request)
	l.mutex.Lock()
	l.openCount--
	return response, err
}

func TestReceiptsOfManyCallsShareFewConnections(t *testing.T) {
	t.Parallel()
	const callCount, expectedOpenCountMax = 200, 32
	network, transport := devnettest.Start(t, 2), &limitingTransport{isRefused: map[string]bool{}}
	nodes := network.Nodes()[0].Client.WithNetworkID(network.NetworkID).WithHTTPClient(&http.Client{Transport: transport})
	options := client.TraderOptions{SenderOptions: client.SenderOptions{RequireReceipts: true}}
	trader := require.Value(nodes.NewTrader(t.Context(), network.Network.TraderKey(0), options))
	defer trader.Close()
	var calls errgroup.Group
	for id := range uint64(callCount) {
		calls.Go(func() error {
			_, err := trader.PlaceOrder(t.Context(), client.Order{ID: id + 1, Market: "KAL/COIN", Side: protocol.Sell, Price: "4.2", Quantity: "1"})
			return err
		})
	}
	var err error
	network.StepDuring(func() { err = calls.Wait() })
	require.NoError(t, err)
	if transport.openCountMax > expectedOpenCountMax {
		t.Errorf("%d requests for receipts were open at once, expected at most %d", transport.openCountMax, expectedOpenCountMax)
	}
}
