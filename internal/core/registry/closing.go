package registry

import (
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// ClosingStage is how far a closing has come. It only rises.
type ClosingStage uint8

// The stages of a closing.
const (
	// StageOpen lasts until protocol.VenueClosed takes effect.
	StageOpen ClosingStage = iota
	// StageRefunding has no orders, and refunds every deposit until the ledger refuses them.
	StageRefunding
	// StagePaying queues the coin balances. No coin enters a balance any more, so one pass over the accounts finds them all.
	StagePaying
	// StageClosed has released the bonds. Only the nodes' own operations execute.
	StageClosed
)

// evmRefundingDivisor makes StageRefunding this fraction of the notice on an EVM chain, whose contract cannot refuse a transfer.
const evmRefundingDivisor = 30

// Closing is the progress of a closing.
type Closing struct {
	Stage ClosingStage
	// Height is the first block of StageRefunding.
	Height uint64
	// SweptAccountCount is the cursor of StagePaying: the accounts with a lower id have no coins.
	SweptAccountCount uint64
	// PaidHeight is the block that made the last payment, or 0.
	PaidHeight uint64
}

// Closing returns the progress at r's height.
func (r *Registry) Closing() Closing { return r.closing }

// FindScheduledClosing returns the block in which a passed vote will close the exchange.
func (r *Registry) FindScheduledClosing() (activationHeight uint64, found bool) {
	for _, change := range r.scheduled {
		if change.Parameter == protocol.VenueClosed && change.Value != 0 {
			return change.ActivationHeight, true
		}
	}
	return 0, false
}

// RecordSweep sets the cursor in StagePaying. isPaid means that custody owes nothing more. It must precede EndBlock.
func (r *Registry) RecordSweep(sweptAccountCount uint64, isPaid bool) {
	if r.closing.SweptAccountCount = sweptAccountCount; isPaid && r.closing.PaidHeight == 0 {
		r.closing.PaidHeight = r.height
	}
}

func (r *Registry) activateClosing() {
	if r.closing.Stage == StageOpen && r.parameters[protocol.VenueClosed] != 0 {
		r.closing = Closing{Stage: StageRefunding, Height: r.height}
	}
}

// refusesTransfers reports whether a new set's authority has RefusesTransfers.
func (r *Registry) refusesTransfers() bool { return r.closing.Stage != StageOpen && !r.chainID.IsEVM() }

func (r *Registry) haveRefundsEnded() bool {
	if r.chainID.IsEVM() {
		return r.height >= r.closing.Height+r.parameters[protocol.ClosingNoticeBlocks]/evmRefundingDivisor
	}
	return r.active.Authority.RefusesTransfers
}

// advanceClosing must follow the accrual of the block's fees.
func (r *Registry) advanceClosing(balances Balances) {
	switch closing := &r.closing; {
	case closing.Stage == StageRefunding && r.haveRefundsEnded():
		r.creditAllFees(balances)
		closing.Stage = StagePaying
	case closing.Stage == StagePaying && closing.PaidHeight != 0 && closing.PaidHeight <= ledger.ComputeFinalHeight(r.height):
		r.creditAllFees(balances) // Token transfers have paid for new accounts meanwhile.
		// The operators stay registered, so that their nodes still attest and certify the final state.
		for _, operator := range r.operators {
			balances.Credit(operator.Owner, r.primary.BondAsset, operator.Bond)
			operator = r.modifyOperator(operator)
			operator.Bond, operator.ApprovedBond = 0, 0
		}
		closing.Stage, r.dueHeight = StageClosed, 0
	}
}

// creditAllFees empties the pool and every operator's unclaimed fees. What distributeFees leaves goes by elected weight.
func (r *Registry) creditAllFees(balances Balances) {
	r.distributeFees()
	remainders, remainingWeight := slices.Clone(r.feePool), r.Elected().TotalWeight
	for _, operator := range r.operators {
		operator = r.modifyOperator(operator)
		if weight := r.Elected().GetWeight(operator.Owner); weight > 0 {
			shares := make([]uint64, len(remainders))
			for asset := range shares {
				shares[asset] = protocol.MulDivFloor(remainders[asset], weight, remainingWeight)
				remainders[asset] -= shares[asset]
			}
			operator.Fees, remainingWeight = operator.Fees.add(shares), remainingWeight-weight
		}
		creditFees(operator, balances)
		operator.Fees = nil
	}
	r.feePool = nil
}

// appendClosing follows the sets.
func (r *Registry) appendClosing(buffer []byte) []byte {
	if buffer = append(buffer, byte(r.closing.Stage)); r.closing.Stage == StageOpen {
		return buffer
	}
	for _, set := range r.Sets() {
		buffer = codec.AppendBool(buffer, set.Authority.RefusesTransfers)
	}
	return appendFields(buffer, r.closing.listIntegerFields())
}

func (r *Registry) readClosing(reader *codec.Reader) {
	if r.closing.Stage = ClosingStage(reader.ReadUint8()); r.closing.Stage > StageClosed {
		reader.Failf("closing stage %d is unknown", r.closing.Stage)
	}
	if r.closing.Stage == StageOpen {
		return
	}
	for _, set := range r.Sets() {
		set.Authority.RefusesTransfers = reader.ReadBool()
	}
	readFields(reader, r.closing.listIntegerFields())
}

func (c *Closing) listIntegerFields() []*uint64 {
	return []*uint64{&c.Height, &c.SweptAccountCount, &c.PaidHeight}
}
