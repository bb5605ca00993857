package derive

import "github.com/kaldera-market/kaldera/ledger"

const (
	// seatReserveBytes of OperationBytesMax belong to each seat. They hold two full posts of signatures and a heartbeat.
	seatReserveBytes = 8 << 10
	// reserveCostMin bounds the signatures of a seat that do not count toward SignaturesMax.
	reserveCostMin = seatReserveBytes / 16
)

// seatReserves is the part of one height's budgets that no filler can take. The seats are those at the start of the height.
type seatReserves struct {
	keys Keys
	// usedBytes is indexed like the seats.
	usedBytes []int
}

// applyBundled includes a transaction that has passed every check but that of its signature and the budgets. It returns false
// for an invalid signature.
//
// A transaction that does not fit spends nothing, and only a valid signature spends a reserve. So a forger can cause a verification
// beyond SignaturesMax, but pays for a whole log each time, which is about the gas of the EVM's own ecrecover.
func (b *builder) applyBundled(signed *ledger.SignedTransaction, paddingBytes *int) (isValid bool) {
	transaction, signature := &signed.Transaction, signed.Signatures[0]
	seat, isSeated := b.reserves.keys.Authority.FindSeat(signature.Key, b.reserves.keys.Substitutes)
	reserveCost := max(ComputeCost(transaction), reserveCostMin)
	isReserved := isSeated && b.reserves.usedBytes[seat]+reserveCost <= seatReserveBytes
	if !isReserved && (!b.canReserveOperations(transaction, *paddingBytes) || !reserveBudget(&b.signatureCount, 1, SignaturesMax)) {
		return true
	}
	if !VerifySignature(signed.ComputeID(), signature) {
		return false
	}
	if isReserved {
		b.reserves.usedBytes[seat] += reserveCost
	} else {
		b.reserveOperations(transaction, paddingBytes)
	}
	b.includeBundled(transaction)
	return true
}
