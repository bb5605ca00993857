package wallet

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
)

const (
	// limitsLifetime is the number of blocks after which the wallet tries its own offer again, in case the endpoint has changed.
	limitsLifetime = 64
	// Each refusal moves a limit by an eighth, so adaptationsMax of them cover a factor of over 1,000.
	limitStepDivisor, adaptationsMax = 8, 64
)

// endpointLimits holds what the endpoint's refusals have shown. JSON-RPC has no method that states either limit.
type endpointLimits struct {
	// feeMax, unless 0, bounds the gas limit times the fee cap, in wei. geth's --rpc.txfeecap is 1 ether by default.
	feeMax float64
	// tipStep is one step above the last refused tip. tipMin exceeds it after a jump toward the suggested tip.
	tipMin, tipStep uint64
	// number is that of the latest block at the last refusal.
	number uint64
}

// IsAboveFeeLimit reports whether an endpoint has refused a transaction for its gas limit times its fee cap.
func IsAboveFeeLimit(err error) bool {
	return strings.Contains(err.Error(), "exceeds the configured cap")
}

// isBelowTipLimit knows the messages of geth since 1.15, and of its earlier versions and their forks.
func isBelowTipLimit(err error) bool {
	return strings.Contains(err.Error(), "gas price below minimum") || (strings.Contains(err.Error(), "underpriced") && !IsUnderpricedReplacement(err))
}

// getPriceMax returns the highest fee cap of a transaction with gasLimit.
func (w *Wallet) getPriceMax(gasLimit uint64) uint64 {
	if w.limits.feeMax == 0 {
		return w.Fees.Cap
	}
	return uint64(math.Min(float64(w.Fees.Cap), w.limits.feeMax/float64(gasLimit)))
}

// GetGasMax returns the highest gas limit with which the endpoint's fee limit admits the base fee and the least tip. It is
// unbounded until a refusal has shown that limit, and while Fees.Cap excludes that price for every gas limit.
func (w *Wallet) GetGasMax() uint64 {
	if w.market == nil || w.limits.feeMax == 0 {
		return math.MaxUint64
	}
	price := w.market.baseFee + w.limits.tipMin
	if price == 0 || price > w.Fees.Cap {
		return math.MaxUint64
	}
	return uint64(math.Min(w.limits.feeMax/float64(price), math.MaxUint32))
}

// isExcluded reports whether the endpoint's fee limit keeps sent, and every replacement with its gas limit, below the base fee.
func (w *Wallet) isExcluded(sent *sentTransaction) bool {
	gasMax, feeCap := w.GetGasMax(), GetFees(sent.Transaction).Cap
	if gasMax == math.MaxUint64 || sent.Gas() <= params.TxGas {
		return false
	}
	return sent.Gas() > gasMax || (feeCap < w.market.baseFee+w.limits.tipMin && feeCap*replacementPercentMin > 100*w.getPriceMax(sent.Gas()))
}

// CancelExcludedCalls cancels each pending transaction that the fee limit excludes, which blocks all later ones, and returns their nonces.
func (w *Wallet) CancelExcludedCalls(ctx context.Context) (nonces []uint64, err error) {
	excluded := slices.DeleteFunc(slices.Clone(w.unfinalized), func(sent *sentTransaction) bool { return !w.isExcluded(sent) })
	if len(excluded) == 0 {
		return nil, nil
	}
	nextNonce, err := w.endpoint.NonceAt(ctx, w.Address, nil)
	if err != nil {
		return nil, fmt.Errorf("load the nonce of %s: %w", w.Address, err)
	}
	for _, sent := range excluded {
		if sent.Nonce() < nextNonce {
			continue
		}
		if isReplaced, err := w.CancelCall(ctx, sent.Nonce()); err != nil {
			return nonces, err
		} else if isReplaced {
			nonces = append(nonces, sent.Nonce())
		}
	}
	return nonces, nil
}

// fitFeeLimit returns call, or a model of its replacement if the endpoint's fee limit keeps it below the market's price.
func (w *Wallet) fitFeeLimit(ctx context.Context, call *types.Transaction) *types.Transaction {
	price := w.market.baseFee + max(w.Fees.Tip, w.limits.tipMin, w.market.marginalTip)
	// Each gas limit leaves room for one replacement above feeCap.
	computeGasLimit := func(feeCap uint64) uint64 { return uint64(w.limits.feeMax / float64(feeCap*raisePercent/100)) }
	if w.CanExecute == nil || w.limits.feeMax == 0 || price <= GetFees(call).Cap || price > w.Fees.Cap || computeGasLimit(price) >= call.Gas() {
		return call
	}
	// The first gas limit covers a rise of the price, and the second a larger call.
	for _, gasLimit := range []uint64{computeGasLimit(min(baseFeeFactor*price, w.Fees.Cap)), computeGasLimit(price)} {
		if w.CanExecute(ctx, call.Data(), gasLimit) {
			return types.NewTx(&types.DynamicFeeTx{To: call.To(), Gas: gasLimit, Data: call.Data()})
		}
	}
	// No block reverts a call below the market's price, so it would hold back a later one that it needs first.
	if call.Nonce()+1 < w.nextNonce && !w.CanExecute(ctx, call.Data(), call.Gas()) {
		return w.newEmptyCall()
	}
	return call
}

// adaptLimits reports whether refusal has shown a limit of the endpoint.
func (w *Wallet) adaptLimits(ctx context.Context, refused *types.Transaction, refusal error) (isAdapted bool, err error) {
	switch fees := GetFees(refused); {
	case IsAboveFeeLimit(refusal):
		w.limits.feeMax = float64(fees.Cap-fees.Cap/limitStepDivisor) * float64(refused.Gas())
		w.limits.tipMin = w.limits.tipStep // The jump may have passed every tip that both limits allow.
	case isBelowTipLimit(refusal):
		suggested, err := w.endpoint.SuggestGasTipCap(ctx)
		if err != nil {
			return false, fmt.Errorf("fetch the suggested tip: %w", err)
		}
		// The suggestion follows the tips of recent blocks, which anyone can raise, so it only shortens the search.
		w.limits.tipStep = fees.Tip + fees.Tip/limitStepDivisor + 1
		w.limits.tipMin = max(w.limits.tipStep, min(convertPrice(suggested), 2*fees.Tip))
		if w.CheckPrice(refused.Gas()) != nil {
			w.limits.tipMin = w.limits.tipStep
		}
	default:
		return false, nil
	}
	if w.market != nil {
		w.limits.number = w.market.number
	}
	return true, nil
}

// broadcastTransaction sends kept, which the endpoint's mempool lacks. After any refusal of its fees it signs the call again with
// the current offer, which may be lower. It returns the transaction that the wallet keeps.
func (w *Wallet) broadcastTransaction(ctx context.Context, kept *sentTransaction) (*types.Transaction, error) {
	for attempt := 0; ; attempt++ {
		refusal := w.sendTransaction(ctx, kept.Transaction)
		if refusal == nil || attempt == adaptationsMax {
			return kept.Transaction, refusal
		}
		isAdapted, err := w.adaptLimits(ctx, kept.Transaction, refusal)
		if err != nil {
			return kept.Transaction, err
		}
		offer := w.getOffer(kept.Gas())
		if offer == GetFees(kept.Transaction) || (!isAdapted && !strings.Contains(refusal.Error(), "insufficient funds")) {
			return kept.Transaction, refusal
		}
		signed, err := w.signTransaction(kept.Nonce(), offer, kept.To(), kept.Gas(), kept.Data())
		if err != nil {
			return kept.Transaction, err
		}
		*kept = *signed
	}
}

// CheckPrice returns an error if no block can include a transaction with gasLimit at the present base fee.
func (w *Wallet) CheckPrice(gasLimit uint64) error {
	if w.market == nil {
		return nil
	}
	cause := "--fee-cap-gwei"
	price, priceMax := w.market.baseFee+w.limits.tipMin, w.getPriceMax(gasLimit)
	if priceMax < w.Fees.Cap {
		cause = "the endpoint's --rpc.txfeecap"
	}
	if price > priceMax {
		return fmt.Errorf("the base fee and the endpoint's least tip are %d wei, but %s allows %d for a gas limit of %d", price, cause, priceMax, gasLimit)
	}
	return nil
}
