package client

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// haltedNodes is nodes that have halted on a theft, and lane 0 of one account on a manually stepped ledger.
type haltedNodes struct {
	*traderFixture
	mutex  sync.Mutex
	height uint64
	// ids holds the lane's transactions by sequence number, and includedHeights the blocks of the first of them.
	ids             []ledger.Hash
	includedHeights []uint64
	// dishonestHost claims that every sequence number is consumed, and that it knows no transaction.
	dishonestHost string
}

func runWithHaltedNodes(t *testing.T, test func(*testing.T, *haltedNodes)) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newMemoryNodes(newMemoryLedger(t), honest, honest, honest)
		h := &haltedNodes{traderFixture: &traderFixture{memoryNodes: nodes, t: t}, height: 10}
		h.Trader = require.Value(nodes.newClient().WithHTTPClient(&http.Client{Transport: h}).NewTrader(t.Context(), newTestKey(0), TraderOptions{}))
		defer h.Close()
		test(t, h)
	})
}

func (h *haltedNodes) RoundTrip(request *http.Request) (*http.Response, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch target, isHonest := request.URL.Path, request.URL.Host != h.dishonestHost; {
	case target == statusPath:
		return newJSONResponse(http.StatusOK, api.Status{State: api.StateHalted, Halt: &api.Halt{TransactionID: ledger.Hash{1}}})
	case target == api.SubmissionsPath:
		return nil, errConnection
	case target == transactionsPath:
		var body api.SubmitRequest
		require.NoError(h.t, json.NewDecoder(request.Body).Decode(&body))
		for _, encoded := range body.Transactions {
			if signed := require.Value(ledger.DecodeSignedTransaction(encoded)); isHonest && signed.Transaction.Sequence == uint64(len(h.ids)) {
				h.ids = append(h.ids, signed.ComputeID())
			}
		}
		return newJSONResponse(http.StatusOK, api.SubmitResponse{})
	case strings.HasPrefix(target, "/v1/ledger/accounts/"):
		account := api.LedgerAccount{Height: h.height, Exists: true}
		account.Sequences[0], account.PendingSequences[0] = uint64(len(h.includedHeights)), uint64(len(h.ids))
		if !isHonest {
			account.Height, account.Sequences[0], account.PendingSequences[0] = uint64(time.Now().UnixMilli()), 1000, 1000
		}
		return newJSONResponse(http.StatusOK, account)
	case strings.HasPrefix(target, "/v1/ledger/transactions/"):
		status := api.LedgerTransaction{Status: api.TransactionPending, Height: h.height}
		if index := slices.IndexFunc(h.ids, func(id ledger.Hash) bool { return id.String() == path.Base(target) }); index < 0 || !isHonest {
			status.Status = api.TransactionUnknown
		} else if index < len(h.includedHeights) {
			status.Status, status.IncludedHeight = api.TransactionIncluded, h.includedHeights[index]
			status.Final = status.IncludedHeight <= ledger.ComputeFinalHeight(h.height)
		}
		return newJSONResponse(http.StatusOK, status)
	default:
		return h.memoryNodes.RoundTrip(request)
	}
}

// updateLedger lets the client poll before and after update.
func (h *haltedNodes) updateLedger(update func()) {
	time.Sleep(5 * time.Second)
	h.mutex.Lock()
	update()
	h.mutex.Unlock()
	time.Sleep(5 * time.Second)
}

func (h *haltedNodes) produceBlocks(blockCount int) {
	for range blockCount {
		h.updateLedger(func() {
			for h.height++; len(h.includedHeights) < len(h.ids); {
				h.includedHeights = append(h.includedHeights, h.height)
			}
		})
	}
}

func (h *haltedNodes) startSettlement(sequence uint64) func() error {
	return h.startCall(func() (*api.TransactionLookup, error) {
		ctx, cancel := context.WithTimeout(h.t.Context(), 5*time.Minute)
		defer cancel()
		return h.SettleTransaction(ctx, &UnconfirmedError{ChainID: testChainID, TransactionID: ledger.Hash{2}, Sender: h.key.Address(), Sequence: sequence})
	})
}

// expectRefusalAfter requires that the settlement fails as safe to repeat after exactly blockCount more blocks.
func (h *haltedNodes) expectRefusalAfter(blockCount int, getError func() error) {
	h.t.Helper()
	h.produceBlocks(blockCount - 1)
	requirePending(h.t, getError)
	h.produceBlocks(1)
	if err := getError(); !errors.As(err, new(*RefusedError)) {
		h.t.Fatalf("SettleTransaction returned %v, expected a *RefusedError", err)
	}
}

func TestLostTransactionBehindAGapIsSettledOnAHaltedExchange(t *testing.T) {
	for _, dishonestHost := range []string{"", "0", "1", "2"} {
		runWithHaltedNodes(t, func(t *testing.T, h *haltedNodes) {
			h.dishonestHost = dishonestHost
			h.expectRefusalAfter(1+ledger.FinalityDepth, h.startSettlement(2))
			require.Equal(t, 3, len(h.ids))
		})
	}
}

func TestSettlementOnAHaltedExchangeWaitsForANoOpThatAForkDelayed(t *testing.T) {
	runWithHaltedNodes(t, func(_ *testing.T, h *haltedNodes) {
		getError := h.startSettlement(0)
		h.produceBlocks(1)
		for range 2 {
			h.updateLedger(func() { h.height, h.includedHeights = h.height+2, []uint64{h.height + 2} })
		}
		h.expectRefusalAfter(ledger.FinalityDepth, getError)
	})
}

func TestSettlementOnAHaltedExchangeWaitsForTheFinalityOfAnotherTransaction(t *testing.T) {
	runWithHaltedNodes(t, func(_ *testing.T, h *haltedNodes) {
		h.ids = []ledger.Hash{{3}}
		getError := h.startSettlement(0)
		h.produceBlocks(ledger.FinalityDepth)
		h.updateLedger(func() { h.height, h.includedHeights = h.height+1, nil })
		h.expectRefusalAfter(2+ledger.FinalityDepth, getError)
	})
}

func TestSettlementOnAHaltedExchangeWaitsForAnotherTransactionThatAForkDelayed(t *testing.T) {
	runWithHaltedNodes(t, func(t *testing.T, h *haltedNodes) {
		h.ids = []ledger.Hash{{3}}
		getError := h.startSettlement(0)
		h.produceBlocks(1)
		for range 2 {
			h.updateLedger(func() { h.height, h.includedHeights = h.height+2, []uint64{h.height + 2} })
		}
		h.expectRefusalAfter(1+ledger.FinalityDepth, getError)
		require.Equal(t, 2, len(h.ids))
	})
}
