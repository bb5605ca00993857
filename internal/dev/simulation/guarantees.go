package simulation

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The kinds of a broken guarantee, as Result.Counts names them.
const (
	violationMinorityControl  = "violation_G1_minority_control"
	violationLowStake         = "violation_G2_low_stake"
	violationWeakerParameter  = "violation_G2_weaker_parameter"
	violationUnknownRules     = "violation_G2_unknown_rules"
	violationLostCollateral   = "violation_G3_lost_collateral"
	violationFreezableCustody = "violation_P6_freezable_custody"
	violationFrozenCustody    = "violation_P6_frozen_custody"
	violationMovedPrice       = "violation_G5_moved_price"
)

// guarantees compares the ledger's authority with what the simulation knows its actors did. It takes
// bonds and members from the registry, but no weight, threshold or tally.
type guarantees struct {
	// observations is indexed by height, and follows forks.
	observations []observation
	// firstVoteHeights holds, for each parameter, the first block that could include a vote on it.
	firstVoteHeights [protocol.ParameterCount]uint64
}

// observation is the state after one block.
type observation struct {
	event.Exposure
	checkpoint  protocol.Checkpoint
	registry    *registry.Registry
	authority   *ledger.Authority
	substitutes ledger.Substitutes
	// fullBlocks counts the consecutive blocks, up to this one, in which withdrawals took every transfer slot.
	fullBlocks int
}

func (o *observation) getRulesVersion() uint64 { return o.registry.Parameters()[protocol.RulesVersion] }

func (c *checker) recordVote(parameter protocol.Parameter) {
	c.firstVoteHeights[parameter] = cmp.Or(c.firstVoteHeights[parameter], ledger.ComputeFinalHeight(c.ledger.Head().Height)+1)
}

// checkGuarantees checks the reference's head. changedAccounts is what the ledger says that block changed.
func (c *checker) checkGuarantees(changedAccounts []ledger.Account) {
	previous := c.observations[c.head.Height-1]
	current := observation{
		Exposure: c.head.Exposure, checkpoint: c.head.Checkpoint, registry: c.getRegistry(), authority: previous.authority, substitutes: previous.substitutes,
	}
	for _, account := range changedAccounts {
		if account.Address == c.network.Custody {
			current.authority, current.substitutes = account.Authority, account.Substitutes
		}
	}
	c.observations = append(c.observations[:c.head.Height], current)
	if c.isTheftAllowed {
		return
	}
	c.checkMinorityControl(current.authority, current.substitutes)
	c.checkSubstitutes(&current)
	c.checkDefaultPrices()
	if c.options.LosesKeys {
		c.checkExistingKeys(current.authority)
	}
	if before, after := previous.getRulesVersion(), current.getRulesVersion(); before != after {
		c.result.Counts[fmt.Sprintf("upgrades_from_%d_to_%d", before, after)] = 1
	}
	c.checkStake(&previous, &current)
	c.checkParameters(current.registry.Parameters())
	c.checkCollateral(&previous, &current)
	c.checkExpulsionOrder(&previous, &current)
	c.checkHalts(&previous, &current)
	c.checkListings(&current)
	c.checkClosing(&previous, &current)
	c.checkFees(&previous, &current)
	c.checkDepositSlots(&previous, &c.observations[c.head.Height])
	c.checkKeyLoss(current.registry.Sealing())
}

// checkKeyLoss checks P6 for the newest sealed authority. It removes as many unsuspended keys as the elected set can
// spare, and requires that the remaining keys reach the ledger's threshold.
func (c *checker) checkKeyLoss(set *registry.Set) {
	elected := set.Elected()
	spareWeight := elected.TotalWeight - elected.Authority.Threshold
	var remaining ledger.SignerBitmap
	for _, member := range elected.Members {
		if weight := set.GetWeight(member.Owner); weight > 0 && weight <= spareWeight {
			spareWeight -= weight
		} else if index, found := set.Authority.FindKey(member.SigningKey); found {
			remaining.Add(index)
		}
	}
	if weight := set.Authority.SumWeight(remaining); weight < set.Authority.Threshold {
		c.reportBrokenGuarantee(violationFreezableCustody,
			"keys with the threshold of the elected weight have weight %d, and the ledger's threshold is %d", weight, set.Authority.Threshold)
	}
}

// reportBrokenGuarantee keeps the first violation of each kind. The run continues, since one often enables another.
func (c *checker) reportBrokenGuarantee(kind, format string, arguments ...any) {
	if c.result.Counts[kind] == 0 {
		message := fmt.Sprintf("%s: height %d: %s", kind, c.head.Height, fmt.Sprintf(format, arguments...))
		c.logEvent("VIOLATION %s", message)
		c.result.Counts[kind] = 1
		c.result.Violations = append(c.result.Violations, message)
	}
}

// checkMinorityControl checks G1. In a run with a coalition the other owners neither leave nor approve,
// so any weight that it gains is its own doing.
func (c *checker) checkMinorityControl(authority *ledger.Authority, substitutes ledger.Substitutes) {
	if !c.coalition.exists() {
		return
	}
	limitPercent := uint64(safeUnsuspendedPercent)
	if slices.ContainsFunc(c.nodes[:len(c.network.Exchange.Operators)], func(n *node) bool {
		return !c.coalition.hasMember(n) && !c.getRegistry().Active().HasMember(n.owner)
	}) {
		limitPercent = safePercent
	}
	// A suspended key's weight is rounded up, by less than 1. That can lift a coalition of exactly safeUnsuspendedPercent.
	var roundingMax uint64
	if active := c.getRegistry().Active(); c.coalition.percentMax == safeUnsuspendedPercent && len(active.ListKeyHolders()) > len(active.Members) {
		computeShare := func(weight uint64) uint64 { return weight * safeUnsuspendedPercent / 100 }
		roundingMax = computeShare(active.Elected().TotalWeight) - computeShare(active.TotalWeight)
		for _, owner := range active.Suspended {
			roundingMax -= computeShare(active.Elected().GetWeight(owner))
		}
	}
	weight := authority.SumWeight(c.findSeats(authority, substitutes, c.coalition.hasMember))
	if c.coalition.percentMax <= limitPercent && weight >= authority.Threshold+roundingMax {
		c.reportBrokenGuarantee(violationMinorityControl,
			"a coalition that started with at most %d%% has weight %d, and the ledger's threshold is %d",
			c.coalition.percentMax, weight, authority.Threshold)
	}
}

// checkStake checks G2 after the block, and also directly after a rotation inside it: the new signers
// could have replaced the batches that followed it with a theft.
func (c *checker) checkStake(previous, current *observation) {
	unpaid := slices.Collect(c.reference.State().Payouts().All())
	c.checkExposure(current, current.HeldValue, unpaid)
	unpaid = slices.DeleteFunc(unpaid, func(owed payout.Payout) bool { return owed.CauseHeight == c.head.Height })
	for _, batch := range slices.Backward(c.head.Executed) {
		if batch.IsRotation() {
			c.checkExposure(current, previous.HeldValue, unpaid)
			return
		}
		unpaid = append(unpaid, batch.Payouts...)
	}
}

func (c *checker) checkExposure(current *observation, heldValue uint64, unpaidPayouts []payout.Payout) {
	exposed := heldValue
	for _, unpaid := range unpaidPayouts {
		if unpaid.Kind != protocol.LimitRefund {
			continue
		}
		prices := c.observations[unpaid.CauseHeight].Prices
		if prices == c.observations[unpaid.CauseHeight-1].Prices {
			market, _ := c.network.Exchange.FindPair(c.network.Exchange.BondAsset, unpaid.Asset)
			exposed += unpaid.Amount * workload.Unit / prices[market]
		}
	}
	if exposed > heldValue {
		c.result.Counts["blocks_with_unpaid_membership_refunds"]++
	}
	if stake := c.findCheapTheft(current); stake < exposed {
		c.reportBrokenGuarantee(violationLowStake,
			"signers with bonds of %d reach the threshold, and bids and unpaid refunds are worth %d", stake, exposed)
	}
}

// findCheapTheft returns the bonds of a set of signers that the ledger would obey. It removes every
// signer that is not needed, largest bond first.
func (c *checker) findCheapTheft(current *observation) (stake uint64) {
	getBond := func(n *node) uint64 {
		if operator, found := current.registry.FindOperator(n.owner); found {
			return operator.Bond
		}
		return 0
	}
	// A lost key signs nothing.
	sumWeight := func(isSelected func(*node) bool) uint64 {
		return current.authority.SumWeight(c.findSeats(current.authority, current.substitutes, isSelected))
	}
	usableWeight := sumWeight(func(*node) bool { return true })
	if usableWeight < current.authority.Threshold {
		return math.MaxUint64
	}
	spareWeight := usableWeight - current.authority.Threshold
	for _, n := range slices.SortedFunc(slices.Values(c.nodes), func(a, b *node) int { return cmp.Compare(getBond(b), getBond(a)) }) {
		if weight := sumWeight(func(other *node) bool { return other == n }); weight <= spareWeight {
			spareWeight -= weight
		} else {
			stake += getBond(n)
		}
	}
	return stake
}

// checkParameters checks that no vote frees the bonds or lowers the threshold, and that traders get notice of large changes.
func (c *checker) checkParameters(current protocol.Parameters) {
	genesis := c.network.Exchange.Parameters
	for parameter, value := range current {
		var isAllowed bool
		switch protocol.Parameter(parameter) {
		case protocol.ThresholdBasisPoints, protocol.SignersMin, protocol.UnbondingBlocks, protocol.NoticeBlocks:
			isAllowed = value >= genesis[parameter]
		case protocol.SuspensionBasisPoints, protocol.AdmissionBasisPoints, protocol.HeartbeatIntervalBlocks,
			protocol.CheckpointIntervalBlocks:
			isAllowed = value <= genesis[parameter]
		case protocol.BondMin, protocol.MakerFeeBasisPoints, protocol.CooldownBlocks:
			isAllowed = value == genesis[parameter] || c.head.Height >= c.firstVoteHeights[parameter]+noticeBlocks
		default:
			isAllowed = true
		}
		if !isAllowed {
			c.reportBrokenGuarantee(violationWeakerParameter, "%s went from %d to %d by a vote in block %d or later",
				protocol.Parameter(parameter), genesis[parameter], value, c.firstVoteHeights[parameter])
		}
	}
}

// checkCollateral checks G3: only an owner's request ends a seat, and the collateral falls only with the seats.
func (c *checker) checkCollateral(previous, current *observation) {
	hasSameSeats := true
	for _, n := range c.nodes {
		hadSeat, hasSeat := previous.registry.Sealing().Elected().HasMember(n.owner), current.registry.Sealing().Elected().HasMember(n.owner)
		hasSameSeats = hasSameSeats && hadSeat == hasSeat
		if hadSeat && !hasSeat && !n.mayLoseSeat {
			c.reportBrokenGuarantee(violationLostCollateral,
				"node %d lost its seat, but it did not leave and no threshold expelled it", n.index)
		}
	}
	if hasSameSeats && current.Collateral < previous.Collateral {
		c.reportBrokenGuarantee(violationLostCollateral,
			"the collateral fell from %d to %d with the same elected signers", previous.Collateral, current.Collateral)
	}
}

// checkDefaultPrices checks G5 while no operator has set a price. The ordinary traders' mid prices stay
// within 1% of the genesis prices, and a market can copy another's deviation.
func (c *checker) checkDefaultPrices() {
	const deviationPercentMax = 5
	if len(c.traffic.prices) > 0 {
		return
	}
	for index, market := range c.network.Exchange.Markets {
		price := c.head.Exposure.Prices[index]
		if 100*(max(price, market.InitialPrice)-min(price, market.InitialPrice)) > deviationPercentMax*market.InitialPrice {
			c.reportBrokenGuarantee(violationMovedPrice, "market %d has price %d, expected about %d", index, price, market.InitialPrice)
		}
	}
}
