package audit

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// deferralBook is the payouts of accepted batches whose coins are still in the custody contract of an EVM chain.
type deferralBook struct {
	// Accepted has the transfers of the batch with Sequence, from FirstIndex on, that the contract has not attempted.
	// The id of a transfer that pays nothing that is owed is zero.
	Accepted   []protocol.PayoutID
	Sequence   uint64
	FirstIndex int
	// Refused is in order of refusal. It outlives the compaction of the payouts' records.
	Refused []RefusedPayout
}

// RefusedPayout is a payout that the token has refused, and that nobody has claimed.
type RefusedPayout struct {
	ID     protocol.PayoutID `json:"id"`
	To     ledger.Address    `json:"to"`
	Coin   string            `json:"coin"`
	Amount uint64            `json:"amount,string"`
	Height uint64            `json:"height"`
}

// startBatch must precede the auditPayment of the batch's transfers.
func (a *Auditor) startBatch(transaction *ledger.Transaction) {
	if count := len(a.Deferrals.Accepted); count > 0 {
		a.addViolation(PromisePayouts, "the contract accepted batch %d with %d transfers of batch %d unattempted", transaction.Sequence, count, a.Deferrals.Sequence)
	}
	a.Deferrals.Accepted, a.Deferrals.Sequence, a.Deferrals.FirstIndex = nil, transaction.Sequence, 0
}

// acceptTransfer takes the result of auditPayment. The simulated ledger pays at once.
func (a *Auditor) acceptTransfer(record *PayoutRecord) {
	switch {
	case a.genesis.EVM == nil && record != nil:
		a.markPaid(record)
	case record != nil:
		a.Deferrals.Accepted = append(a.Deferrals.Accepted, record.ID)
	case a.genesis.EVM != nil:
		a.Deferrals.Accepted = append(a.Deferrals.Accepted, protocol.PayoutID{})
	}
}

func (a *Auditor) auditReport(report protocol.PaymentReport) {
	switch report := report.(type) {
	case protocol.TransferReport:
		a.auditTransferReport(report)
	case protocol.ClaimReport:
		a.Deferrals.Refused = slices.DeleteFunc(a.Deferrals.Refused, func(refused RefusedPayout) bool {
			if refused.To != report.Recipient || refused.Coin != report.Coin {
				return false
			}
			a.Evidence.P6.ClaimedCount++
			a.recordTokenTransfer(tokenTransfer{Coin: refused.Coin, Wallet: refused.To}, refused.Amount)
			return true
		})
	}
}

func (a *Auditor) auditTransferReport(report protocol.TransferReport) {
	book := &a.Deferrals
	if report.Sequence != book.Sequence || report.FirstIndex != book.FirstIndex || report.EndIndex > book.FirstIndex+len(book.Accepted) {
		if !a.hasTheft() {
			a.addViolation(PromisePayouts, "the contract attempted transfers %d to %d of batch %d, expected %d to at most %d of batch %d",
				report.FirstIndex, report.EndIndex, report.Sequence, book.FirstIndex, book.FirstIndex+len(book.Accepted), book.Sequence)
		}
		return
	}
	for ; book.FirstIndex < report.EndIndex; book.FirstIndex, book.Accepted = book.FirstIndex+1, book.Accepted[1:] {
		record := a.Payouts.byID[book.Accepted[0]]
		if record == nil || record.PaidHeight != 0 {
			continue
		}
		a.markPaid(record)
		coin := a.genesis.Assets[record.Asset].Symbol
		if _, record.IsRefused = slices.BinarySearch(report.RefusedIndexes, book.FirstIndex); record.IsRefused {
			book.Refused = append(book.Refused, RefusedPayout{ID: record.ID, To: record.To, Coin: coin, Amount: record.Amount, Height: record.PaidHeight})
		} else {
			a.recordTokenTransfer(tokenTransfer{Coin: coin, Wallet: record.To}, record.Amount)
		}
	}
}

// checkRefusedPayouts requires that the exchange shows exactly the audit's refused payouts as refused.
func (a *Auditor) checkRefusedPayouts(log *violationLog) {
	outbox := a.chain.State().Payouts()
	for _, refused := range a.Deferrals.Refused {
		if location, _ := outbox.Find(refused.ID); location.Deferral == nil || location.Deferral.RefusedHeight != refused.Height {
			log.addViolation(PromisePayouts, refused.Height, "the token refused payout %s, but the exchange does not record that", refused.ID)
		}
	}
	if actual, expected := outbox.CountRefused(), len(a.Deferrals.Refused); actual != expected {
		log.addViolation(PromisePayouts, a.getHead().Height, "the exchange records %d refused payouts, expected %d", actual, expected)
	}
}
