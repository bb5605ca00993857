package wallet

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
)

const (
	// raisePercent exceeds replacementPercentMin, which geth requires of both fees of a replacement.
	raisePercent, replacementPercentMin = 115, 110
	// A block is congested from this share of its gas limit on. A transaction then outbids marginalPercentile of its gas.
	congestedRatioMin  = 0.8
	marginalPercentile = 25
	// baseFeeFactor covers six full blocks.
	baseFeeFactor = 2
)

// Fees holds prices for each unit of gas, in wei. A transaction pays the base fee and at least Tip, up to Cap.
type Fees struct{ Tip, Cap uint64 }

// DevelopmentFees suit a chain whose coin has no value.
var DevelopmentFees = Fees{Tip: params.GWei, Cap: 10_000 * params.GWei}

// market is the price of the block after number.
type market struct {
	number, baseFee uint64
	// marginalTip is 0 unless the latest block was congested.
	marginalTip uint64
}

// convertPrice saturates at a price whose products fit 64 bits.
func convertPrice(price *big.Int) uint64 {
	const priceMax = math.MaxUint64 >> 12
	if price == nil || !price.IsUint64() {
		return priceMax
	}
	return min(price.Uint64(), priceMax)
}

// getOffer returns the fees of a new transaction with gasLimit. Until UpdateFees, the wallet offers its whole cap and never replaces.
func (w *Wallet) getOffer(gasLimit uint64) Fees {
	priceMax, tipMin := w.getPriceMax(gasLimit), max(w.Fees.Tip, w.limits.tipMin)
	if w.market == nil {
		return Fees{Tip: min(tipMin, priceMax), Cap: priceMax}
	}
	// One replacement or cancellation remains possible, unless the endpoint's least tip needs that margin.
	capMax := min(priceMax, max(priceMax/raisePercent*100, w.limits.tipMin))
	tip := min(capMax, max(tipMin, w.market.marginalTip*raisePercent/100*max(1, w.TipFactor)))
	return Fees{Tip: tip, Cap: min(capMax, baseFeeFactor*w.market.baseFee+tip)}
}

// IsCompetitive reports whether fees pay the market's price, or as much as this wallet offers with gasLimit.
func (w *Wallet) IsCompetitive(fees Fees, gasLimit uint64) bool {
	offer := w.getOffer(gasLimit)
	return fees.Tip >= min(offer.Tip, w.market.marginalTip) && fees.Cap >= min(offer.Cap, w.market.baseFee+w.market.marginalTip)
}

// GetFees returns what transaction offers.
func GetFees(transaction *types.Transaction) Fees {
	return Fees{Tip: convertPrice(transaction.GasTipCap()), Cap: convertPrice(transaction.GasFeeCap())}
}

// UpdateFees reads the market, and replaces each transaction that blockCount blocks have left out by one with higher fees.
// That includes those of a previous process, which it cancels.
func (w *Wallet) UpdateFees(ctx context.Context, blockCount uint64) error {
	history, err := w.endpoint.FeeHistory(ctx, 1, nil, []float64{marginalPercentile})
	if err != nil {
		return fmt.Errorf("fetch the fee history: %w", err)
	}
	if len(history.BaseFee) != 2 || len(history.GasUsedRatio) != 1 || len(history.Reward) != 1 || len(history.Reward[0]) != 1 {
		return errors.New("the fee history does not describe one block")
	}
	previous := w.market
	w.market = &market{number: convertPrice(history.OldestBlock), baseFee: convertPrice(history.BaseFee[1])}
	if history.GasUsedRatio[0] >= congestedRatioMin {
		w.market.marginalTip = convertPrice(history.Reward[0][0])
	}
	if w.market.number >= w.limits.number+limitsLifetime {
		w.limits = endpointLimits{}
	}
	if len(w.unfinalized) == 0 || (previous != nil && previous.number == w.market.number) {
		return nil
	}
	nextNonce, err := w.endpoint.NonceAt(ctx, w.Address, nil)
	if err != nil {
		return fmt.Errorf("load the nonce of %s: %w", w.Address, err)
	}
	for nonce := max(nextNonce, w.nextNonce-min(w.nextNonce, 2*unfinalizedCountMax)); nonce < w.nextNonce && err == nil; nonce++ {
		var kept *sentTransaction
		if kept, err = w.restoreTransaction(nonce); err == nil && kept.number+blockCount <= w.market.number {
			err = w.raiseFees(ctx, kept, nonce == nextNonce)
		}
	}
	return err
}

// raiseFees replaces kept, and repeats that after each refusal that shows a limit. isNext is set if no own transaction precedes kept.
func (w *Wallet) raiseFees(ctx context.Context, kept *sentTransaction, isNext bool) error {
	for range adaptationsMax {
		model, limits := kept.Transaction, w.limits
		if isNext {
			model = w.fitFeeLimit(ctx, model)
		}
		if _, err := w.replaceTransaction(ctx, kept, model); err != nil || w.limits == limits {
			return err
		}
	}
	return nil
}

// CancelCall replaces the transaction with nonce by one without an effect. It does nothing if the cap forbids that.
func (w *Wallet) CancelCall(ctx context.Context, nonce uint64) (isReplaced bool, err error) {
	kept, err := w.restoreTransaction(nonce)
	if err != nil {
		return false, err
	}
	return w.replaceTransaction(ctx, kept, w.newEmptyCall())
}

func (w *Wallet) newEmptyCall() *types.Transaction {
	return types.NewTx(&types.DynamicFeeTx{To: &w.Address, Gas: params.TxGas})
}

// replaceTransaction gives the nonce of kept to the call of model.
func (w *Wallet) replaceTransaction(ctx context.Context, kept *sentTransaction, model *types.Transaction) (isReplaced bool, err error) {
	old, offer, priceMax := GetFees(kept.Transaction), w.getOffer(model.Gas()), w.getPriceMax(model.Gas())
	raised := Fees{Tip: max(old.Tip*raisePercent/100+1, offer.Tip), Cap: min(priceMax, max(old.Cap*raisePercent/100+1, offer.Cap))}
	if raised.Cap*replacementPercentMin/100 > priceMax { // No later replacement is possible, so this one offers all.
		raised.Tip = raised.Cap
	}
	if raised.Tip = min(raised.Tip, raised.Cap); raised.Cap*100 < old.Cap*replacementPercentMin || raised.Tip*100 < old.Tip*replacementPercentMin {
		return false, nil
	}
	replacement, err := w.signTransaction(kept.Nonce(), raised, model.To(), model.Gas(), model.Data())
	if err != nil {
		return false, err
	}
	// A previous process may have offered more, which the next replacements approach. After any other refusal, as for a low
	// balance, the mempool still has the old transaction, so the fees must not rise.
	if refusal := w.sendTransaction(ctx, replacement.Transaction); refusal != nil && !IsUnderpricedReplacement(refusal) {
		if isAdapted, err := w.adaptLimits(ctx, replacement.Transaction, refusal); isAdapted || err != nil {
			return false, err // The next replacement respects the limit.
		}
		return false, refusal
	}
	w.unfinalized[slices.Index(w.unfinalized, kept)] = replacement
	return true, nil
}
