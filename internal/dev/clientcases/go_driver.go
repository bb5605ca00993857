package clientcases

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/protocol"
)

type goDriver struct {
	options clientOptions
	mutex   sync.Mutex
	trader  *client.Trader
}

func (o *clientOptions) connectTrader(ctx context.Context, onSigning func()) (*client.Trader, error) {
	nodes, options := require.Value(client.New(o.NodeURL)).WithNetworkID(o.NetworkID), client.TraderOptions{AllowStalledDeposits: true}
	if o.EVMURL != "" {
		nodes = nodes.WithEVMEndpoint(require.Value(evmrpc.New(o.EVMURL, nil)))
	}
	if o.IsDelegated {
		options.Account = o.ownerKey.Address()
	}
	if o.ReturnsAtInclusion {
		options.Confirmation = client.ConfirmIncluded
	}
	if onSigning != nil {
		options.ReserveSequence = func(*ledger.Transaction, uint64) error { onSigning(); return nil }
	}
	return nodes.NewTrader(ctx, o.getSigner(), options)
}

// Call applies the option TimeoutMs only to the first call.
func (d *goDriver) Call(ctx context.Context, sent request) ending {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var err error
	if d.mutex.Lock(); d.trader == nil {
		d.trader, err = d.options.connectTrader(ctx, func() {
			if d.options.TimeoutMs > 0 {
				time.AfterFunc(time.Duration(d.options.TimeoutMs)*time.Millisecond, cancel)
			}
		})
	}
	if d.mutex.Unlock(); err == nil {
		_, err = sendRequest(ctx, d.trader, sent)
	}
	return ending{classifyError(err), fmt.Sprint(err)}
}

func (d *goDriver) Close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.trader != nil {
		d.trader.Close()
	}
}

func sendRequest(ctx context.Context, trader *client.Trader, sent request) (*api.TransactionLookup, error) {
	funds := client.Funds{Amount: sent.Amount, Asset: "USD"}
	switch sent.Kind {
	case "order":
		side := require.Value(protocol.ParseSide(sent.Side))
		return trader.PlaceOrder(ctx, client.Order{ID: sent.ID, Market: "KAL/USD", Side: side, Quantity: sent.Amount, Price: sent.Price, ExpiryHeight: sent.ExpiryHeight})
	case "reduce":
		return trader.ReduceOrder(ctx, sent.ID, sent.Amount)
	case "cancel":
		return trader.CancelOrder(ctx, sent.ID)
	case "cancel_all":
		return trader.CancelAll(ctx, "")
	case "switch":
		return trader.CancelAllAfterPeriod(ctx, client.Period{Duration: time.Duration(sent.DurationMs) * time.Millisecond})
	case "deposit":
		return trader.Deposit(ctx, funds, sent.Memo)
	case "unchecked_deposit":
		amount := require.Value(trader.Catalog().ParseAmount(usdAsset, sent.Amount))
		return trader.ExecuteRequest(ctx, protocol.LaneTransfer, ledger.Operation{Transfer: &ledger.Transfer{To: trader.Network().CustodyAddress, Coin: "USD", Amount: amount}})
	case "withdraw":
		return trader.Withdraw(ctx, funds, parseRecipient(sent.Recipient), "")
	case "submit_file":
		return trader.SubmitFile(ctx, require.Value(client.DecodeTransactionFile(strings.NewReader(sent.File))))
	case "wait_final":
		return nil, trader.WaitAllFinal(ctx)
	default:
		panic("unknown kind of request: " + sent.Kind)
	}
}

func parseRecipient(text string) ledger.Recipient {
	switch {
	case text == "":
		return nil
	case strings.HasPrefix(text, "0x"):
		return require.Value(ledger.ParseWalletAddress(text))
	default:
		return require.Value(ledger.ParseAddress(text))
	}
}

// classifyError follows the table in docs/go-client.md.
func classifyError(err error) string {
	switch rejection, isRejected := errors.AsType[*client.RejectedError](err); {
	case err == nil:
		return accepted
	case errors.Is(err, client.ErrPartiallyExecuted):
		return partiallyExecuted
	case errors.Is(err, client.ErrPaymentRefused):
		return paymentRefused
	case errors.Is(err, client.ErrResultChanged):
		return resultChanged
	case isRejected && rejection.Provisional != nil:
		return rejectedNotFinal
	case isRejected:
		return rejected
	case errors.As(err, new(*client.UnconfirmedError)):
		return unconfirmed
	case errors.Is(err, client.ErrAlreadySubmitted):
		return alreadySubmitted
	default:
		return failed
	}
}
