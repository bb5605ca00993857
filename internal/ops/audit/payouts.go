package audit

import (
	"slices"
	"sort"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// stallMsMax is the time after which custody's unexplained silence counts as a loss.
const stallMsMax = 5 * ledger.MinuteMs

// payoutRegister is every payout that the ledger's operations and the evictions made custody owe.
type payoutRegister struct {
	// Records is in order of cause.
	Records     []*PayoutRecord
	byID        map[protocol.PayoutID]*PayoutRecord
	UnpaidCount int
	// UnpaidCoveredValue sums the CoveredValue of the unpaid records.
	UnpaidCoveredValue uint64
}

// listRecordsUpTo returns the payouts whose cause is at or below height.
func (r *payoutRegister) listRecordsUpTo(height uint64) []*PayoutRecord {
	return r.Records[:sort.Search(len(r.Records), func(index int) bool { return r.Records[index].CauseHeight > height })]
}

func (r *payoutRegister) deleteRecordsUpTo(height uint64) {
	deleted := r.listRecordsUpTo(height)
	for _, record := range deleted {
		delete(r.byID, record.ID)
	}
	r.Records = slices.Delete(r.Records, 0, len(deleted))
}

// getPriorityHeight returns the block after which no new limit refund overtakes r.
func (r *PayoutRecord) getPriorityHeight() uint64 {
	if r.Kind == protocol.LimitRefund {
		return r.CauseHeight
	}
	return r.SealedHeight
}

// getPromise returns the promise that duplicating or losing a payout of this kind breaks.
func getPromise(kind protocol.PayoutKind) Promise {
	if kind == protocol.DepositRefund {
		return PromiseDeposits
	}
	return PromisePayouts
}

func (a *Auditor) addPayout(record PayoutRecord) {
	if earlier := a.Payouts.byID[record.ID]; earlier != nil {
		a.addViolation(getPromise(record.Kind), "the request for %s %s was already executed in block %d",
			record.Kind, record.ID, earlier.CauseHeight)
		return
	}
	record.CauseHeight = a.getHead().Height
	a.Payouts.Records = append(a.Payouts.Records, &record)
	a.Payouts.byID[record.ID] = &record
	a.Payouts.UnpaidCount++
}

// addLimitRefund merges the refunds of one block to the same trader in the same coin.
func (a *Auditor) addLimitRefund(owner ledger.Address, coin protocol.AssetID, amount uint64) *PayoutRecord {
	id := protocol.ComputeLimitRefundID(a.genesis.ChainID, a.getHead().Height, owner, coin)
	if a.Payouts.byID[id] == nil {
		a.addPayout(PayoutRecord{ID: id, Kind: protocol.LimitRefund, To: owner, Asset: coin})
	}
	record := a.Payouts.byID[id]
	record.Amount += amount
	return record
}

func (r *payoutRegister) addCoveredValue(refund *PayoutRecord, value uint64) {
	refund.CoveredValue += value
	r.UnpaidCoveredValue += value
}

// auditPayment matches a transfer out of custody, by its memo, with a payout that is still owed. Otherwise it returns nil.
func (a *Auditor) auditPayment(transfer *ledger.Transfer) *PayoutRecord {
	head := a.getHead()
	head.PayoutCount++
	a.Evidence.P4.TransferCount++
	asset, isCoin := a.genesis.FindCoin(transfer.Coin)
	if isCoin && transfer.To != a.genesis.Custody.Address {
		a.Custody.Balances[asset] -= transfer.Amount
	}
	memo, err := protocol.ParsePayoutMemo(transfer.Memo)
	switch record := a.Payouts.byID[memo.ID]; {
	case err != nil || record == nil:
		a.addViolation(PromiseCustody,
			"custody paid %d base units of %q to %s with memo %.80q, which names no payout that is owed",
			transfer.Amount, transfer.Coin, transfer.To, transfer.Memo)
	case record.PaidHeight != 0 || slices.Contains(a.Deferrals.Accepted, record.ID):
		a.addViolation(getPromise(record.Kind), "%s %s was paid again; block %d paid it first",
			record.Kind, record.ID, record.PaidHeight)
	case !isCoin || asset != record.Asset || transfer.Amount != record.Amount || transfer.To != record.To:
		a.addViolation(PromiseCustody, "%s %s paid %d base units of %q to %s, expected %s to %s", record.Kind, record.ID,
			transfer.Amount, transfer.Coin, transfer.To, a.formatAmount(record.Asset, record.Amount), record.To)
	default:
		head.PaidPriorityHeights = append(head.PaidPriorityHeights, record.getPriorityHeight())
		a.Payouts.UnpaidCoveredValue -= record.CoveredValue
		if record.IsLateRefund {
			a.bookLateRefundPayment(record)
		}
		return record
	}
	return nil
}

func (a *Auditor) markPaid(record *PayoutRecord) {
	record.PaidHeight = a.getHead().Height
	a.Payouts.UnpaidCount--
}

// checkUnpaidPayouts tells lost payouts from those that are still in flight.
func (a *Auditor) checkUnpaidPayouts(log *violationLog, delays *delayAnalysis) {
	isInOutbox := map[protocol.PayoutID]bool{}
	for unpaid := range a.chain.State().Payouts().All() {
		isInOutbox[unpaid.ID] = true
	}
	for _, accepted := range a.chain.State().Payouts().ListAccepted() {
		isInOutbox[accepted.ID] = true
	}
	for _, record := range a.Payouts.Records {
		var reason string
		switch {
		case record.PaidHeight != 0:
			continue
		case !isInOutbox[record.ID]:
			reason = "the exchange has no record of it"
		case delays.conditions.ExpectsDrained:
			reason = "the run has ended"
		case delays.hasStalled(record):
			reason = "custody has stopped paying although a threshold is live"
		default:
			continue
		}
		log.addViolation(getPromise(record.Kind), record.CauseHeight, "%s %s of %s to %s is unpaid, and %s",
			record.Kind, record.ID, a.formatAmount(record.Asset, record.Amount), record.To, reason)
	}
}
