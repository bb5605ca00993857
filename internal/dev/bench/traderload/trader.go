package traderload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// Of the calls of a trader with an open order, cancelPercent are cancels. Of its orders, takerPercent cross the book.
	cancelPercent = 45
	takerPercent  = 20
	// A resting order is up to spreadBasisPoints from the genesis price, and a taker goes takerBasisPoints through it.
	spreadBasisPoints = 400
	takerBasisPoints  = 100

	// Quantities and amounts are in base units.
	quantityMin, quantityMax = 50, 150
	transferAmountMin        = 1000
	transferCoin             = "USD"
)

// callKey identifies a call among the operations of the chain, also if the call returned no transaction id.
type callKey struct {
	TraderIndex int
	Kind        callKind
	// Tag is the order id, a ladder's first id, or the amount. No trader uses one twice for a kind.
	Tag uint64
}

// callResult is what a trader was told, or what the final chain shows.
type callResult struct {
	TransactionID ledger.Hash
	Height        uint64
	Rejection     string
	PaymentID     ledger.Hash
	PaymentHeight uint64
	Quotes        quoteSummary
}

// callRecord is one call as its trader saw it. Its offsets count from the start of the run.
type callRecord struct {
	Key                        callKey
	ScheduledOffset, EndOffset time.Duration
	Result                     callResult
	// ErrorCause is empty if the call returned an outcome, which may be a rejection.
	ErrorCause    string
	IsUnconfirmed bool
	// IsFirst is set if the call started while trader.isCold was.
	IsFirst bool
}

// trader is one simulated user.
type trader struct {
	*client.Trader
	index int
	// isCold is set from the start, if the trader skips Connect, until one of its calls has an outcome.
	isCold atomic.Bool

	mutex         sync.Mutex
	random        *rand.Rand
	nextOrderID   uint64
	transferCount uint64
	openOrderIDs  []uint64
	ladderCounts  [protocol.MarketsMax]uint8
}

// forwardingTransport adds what a reverse proxy would, and counts the requests.
type forwardingTransport struct {
	*http.Transport
	address      string
	requestCount *atomic.Int64
}

func (t forwardingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.requestCount.Add(1)
	request = request.Clone(request.Context())
	request.Header.Set("X-Forwarded-For", t.address)
	return t.Transport.RoundTrip(request)
}

func formatForwardedAddress(traderIndex int) string {
	return netip.AddrFrom4([4]byte{198, 18 + byte(traderIndex>>16), byte(traderIndex >> 8), byte(traderIndex)}).String()
}

// callFunc makes one call through the public client.
type callFunc func(context.Context) (*api.TransactionLookup, error)

// planCall draws the details of a call of the given kind.
func (t *trader) planCall(kind callKind, load *Load) (callKey, callFunc) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case kind == kindLadder:
		return t.planLadder(load.LadderQuoteCount)
	case kind != kindOrder:
		t.transferCount++
		amount := transferAmountMin + t.transferCount
		funds := client.Funds{Amount: workload.Amount(amount).String(), Asset: transferCoin}
		return callKey{t.index, kind, amount}, func(ctx context.Context) (*api.TransactionLookup, error) {
			if kind == kindDeposit {
				return t.Deposit(ctx, funds, "")
			}
			return t.Withdraw(ctx, funds, t.Address(), "")
		}
	case len(t.openOrderIDs) > 0 && t.random.IntN(100) < cancelPercent:
		id := t.openOrderIDs[0]
		t.openOrderIDs = t.openOrderIDs[1:]
		return callKey{t.index, kindCancel, id}, func(ctx context.Context) (*api.TransactionLookup, error) { return t.CancelOrder(ctx, id) }
	default:
		order := t.drawOrder(load.AsksOnly)
		return callKey{t.index, kindOrder, order.ID}, func(ctx context.Context) (*api.TransactionLookup, error) {
			return t.placeOrder(ctx, order)
		}
	}
}

func (t *trader) drawOrder(asksOnly bool) client.Order {
	catalog := t.Catalog()
	marketID := protocol.MarketID(t.random.IntN(catalog.CountPrimaryMarkets()))
	market := catalog.Markets[marketID]
	t.nextOrderID++
	order := client.Order{
		ID: t.nextOrderID, Market: catalog.FormatMarket(marketID), Side: protocol.Sell,
		Quantity: catalog.FormatAmount(market.Token, quantityMin+t.random.Uint64N(quantityMax-quantityMin)),
	}
	basisPoints := 1 + t.random.Int64N(spreadBasisPoints)
	if !asksOnly && t.random.IntN(100) < takerPercent {
		basisPoints, order.TimeInForce = -takerBasisPoints, protocol.ImmediateOrCancel
	}
	priceOffset := 1 + int64(market.InitialPrice)*basisPoints/protocol.BasisPointsPerUnit
	if !asksOnly && t.random.IntN(2) == 0 {
		order.Side, priceOffset = protocol.Buy, -priceOffset
	}
	order.Price = catalog.FormatAmount(market.Coin, uint64(int64(market.InitialPrice)+priceOffset))
	return order
}

func (t *trader) placeOrder(ctx context.Context, order client.Order) (*api.TransactionLookup, error) {
	outcome, err := t.PlaceOrder(ctx, order)
	if err != nil {
		return outcome, err
	}
	if placed := outcome.Operations[0].Order; placed != nil && placed.Status == api.OrderOpen {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.openOrderIDs = append(t.openOrderIDs, order.ID)
	}
	return outcome, nil
}

const (
	causeOverloaded   = "overloaded"
	causeTooManyCalls = "the generator has too many open calls"
	causeNoSockets    = "the generator has no free socket"
)

// variableText matches what differs between errors with one cause.
var variableText = regexp.MustCompile(`https?://\S+|[0-9a-f]{16,}|kal1\w+|\d[\d.:]*`)

func (r *callRecord) setOutcome(outcome *api.TransactionLookup, err error) {
	rejection, isRejected := errors.AsType[*client.RejectedError](err)
	_, r.IsUnconfirmed = errors.AsType[*client.UnconfirmedError](err)
	switch {
	case err == nil || isRejected:
		r.Result = callResult{TransactionID: outcome.ID, Height: outcome.Inclusion.Height, Quotes: summarizeReportedQuotes(outcome.Operations[0].Quotes)}
		if isRejected {
			r.Result.Rejection = rejection.Reason.Code
		}
		if payout := outcome.Operations[0].Payout; payout != nil && r.Key.Kind == kindWithdrawal {
			r.Result.PaymentID, r.Result.PaymentHeight = payout.BatchID, payout.Payment.Height
		}
	case errors.Is(err, client.ErrOverloaded):
		r.ErrorCause = causeOverloaded
	// The client joins the failures of its nodes as text.
	case strings.Contains(err.Error(), syscall.EMFILE.Error()), strings.Contains(err.Error(), syscall.EADDRNOTAVAIL.Error()):
		r.ErrorCause = causeNoSockets
	case errors.Is(err, client.ErrUnavailable):
		firstFailure, _, _ := strings.Cut(err.Error(), "; http")
		r.ErrorCause = variableText.ReplaceAllString(firstFailure, "_")
	default:
		r.ErrorCause = fmt.Sprintf("%.160s", variableText.ReplaceAllString(err.Error(), "_"))
	}
}
