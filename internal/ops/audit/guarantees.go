package audit

import (
	"math/big"

	"github.com/kaldera-market/kaldera/protocol"
)

// checkControl checks G1 for a rotation: weight grows only by a threshold's approval, and shrinks
// without its owner's consent only by a bounded suspension or, as checkSeats checks, an expulsion.
func (a *Auditor) checkControl(previous, next *signerSet) {
	suspendedWeight := next.ElectedWeight - next.ActiveWeight
	basisPoints := a.getRegistry().GenesisParameters()[protocol.SuspensionBasisPoints]
	if weightMax := protocol.MulDivFloor(next.ElectedWeight, basisPoints, protocol.BasisPointsPerUnit); suspendedWeight > weightMax {
		a.addViolation(GuaranteeControl, "a rotation suspends weight %d, expected at most %d", suspendedWeight, weightMax)
	}
	for _, signer := range next.Members {
		approved := a.Governance.Decisions[motion{Kind: motionApproval, Owner: signer.Owner}].Ballot.Value
		if bondMax := max(approved, previous.findMember(signer.Owner).Bond); signer.Bond > bondMax {
			a.addViolation(GuaranteeControl, "a rotation counts a bond of %s for %s, but a threshold approved only %s",
				a.formatAmount(a.genesis.BondAsset, signer.Bond), signer.Owner, a.formatAmount(a.genesis.BondAsset, bondMax))
		}
	}
}

// checkSeats checks G3 for a rotation: no seat or counted bond is lost because of the state of a node.
func (a *Auditor) checkSeats(previous, next *signerSet) {
	for _, signer := range previous.Members {
		nextBond := next.findMember(signer.Owner).Bond
		if nextBond >= signer.Bond {
			continue
		}
		_, isExpelled := a.Governance.Decisions[motion{Kind: motionExpulsion, Owner: signer.Owner}]
		if isExpelled && nextBond > 0 {
			continue // A threshold approved a smaller bond before the seat could end.
		}
		isBelowMinimum := signer.Bond < a.getRules().getSeatedBondMin(a.getRegistry().Parameters())
		isOutbid := len(next.Members) == protocol.SignersMax && signer.Bond <= next.Members[0].Bond
		mayLoseSeat := a.Governance.Leavers[signer.Owner] || isExpelled || isBelowMinimum || isOutbid
		if nextBond > 0 || !mayLoseSeat {
			a.addViolation(GuaranteeCollateral, "a rotation lowers the counted bond of %s to %s, but it neither left nor was expelled",
				signer.Owner, a.formatAmount(a.genesis.BondAsset, nextBond))
		}
		a.Evidence.G3.EndedSeatCount++
		a.Governance.deleteMotions(signer.Owner)
	}
}

// checkParameters checks the part of G2 that concerns votes: a change needs a threshold and its notice,
// and respects the bounds of the genesis. previous holds the parameters of the parent block.
func (a *Auditor) checkParameters(previous protocol.Parameters) {
	height, bounds := a.getHead().Height, a.getRegistry().GenesisParameters()
	for index, value := range a.getRegistry().Parameters() {
		parameter := protocol.Parameter(index)
		if value == previous[parameter] {
			continue
		}
		a.Evidence.G2.ParameterChangeCount++
		passed := a.Governance.Decisions[motion{Kind: motionParameter, Parameter: parameter}]
		switch err := parameter.ValidateVotedValue(value, &bounds, a.genesis.Profile()); {
		case err != nil:
			a.addViolation(GuaranteeStake, "%v", err)
		case passed.Ballot != ballot{value, height}:
			a.addViolation(GuaranteeStake, "parameter %s became %d without the votes of a threshold", parameter, value)
		case height-passed.Height < passed.NoticeBlocks:
			a.addViolation(GuaranteeStake, "parameter %s changed after %d blocks of notice, expected %d",
				parameter, height-passed.Height, passed.NoticeBlocks)
		}
	}
}

// computeCoveredValue sums the unpaid refunds that G2 covers at the current prices. G2 does not cover the value that a
// later fall of the bond asset adds, so each refund counts for at most its CoveredValue.
func (a *Auditor) computeCoveredValue() (value uint64) {
	if a.Payouts.UnpaidCoveredValue == 0 {
		return 0
	}
	for _, record := range a.Payouts.Records {
		if record.PaidHeight == 0 && record.CoveredValue != 0 {
			value += min(record.CoveredValue, protocol.MulDivFloor(record.Amount, a.getBondScale(), a.Prices.ByCoin[record.Asset]))
		}
	}
	return value
}

// checkStake checks G2 for the set that is in force.
func (a *Auditor) checkStake() {
	if !a.getRules().hasGuarantees {
		return
	}
	exactValue := a.computeValue(&a.Bids.HeldTotals, &a.Prices)
	heldValue := new(big.Int).Quo(exactValue.Num(), exactValue.Denom()).Uint64()
	stake, exposed := a.Custody.getActiveSet().computeStakeMin(), heldValue+a.computeCoveredValue()
	if exposed > stake {
		a.addViolation(GuaranteeStake, "open bids and unpaid limit refunds are worth %s, but a theft may forfeit only %s",
			a.formatAmount(a.genesis.BondAsset, exposed), a.formatAmount(a.genesis.BondAsset, stake))
	}
	a.Evidence.G2.ExposedToStakeRatioMax = max(a.Evidence.G2.ExposedToStakeRatioMax, float64(exposed)/float64(stake))
}

func (a *Auditor) recordControlEvidence() {
	set, evidence := a.Custody.getActiveSet(), &a.Evidence.G1
	ratio := float64(set.computeThreshold(set.ActiveWeight)) / float64(set.ElectedWeight)
	evidence.CheckedBlockCount++
	if evidence.CheckedBlockCount == 1 || ratio < evidence.ThresholdToElectedRatioMin {
		evidence.ThresholdToElectedRatioMin = ratio
	}
	if set.ActiveWeight < set.ElectedWeight {
		a.Evidence.G3.SuspensionBlockCount++
	}
}
