package controller

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// Every correct node has posted its signature once blocks have missed a batch for postingMs.
	postingMs = 3 * ledger.SecondMs
	// stallMs of missed blocks make a stall, because the posts would have repaired a shorter delay.
	stallMs = 2 * postingMs
)

// hasMissedBatch reports whether the head block could have included the oldest outstanding batch.
func (c *Controller) hasMissedBatch(head *event.Block) bool {
	batches := c.listSignableBatches()
	if len(batches) == 0 || c.computeSigningHeight(batches[0]) >= head.Height {
		return false
	}
	transferCount := len(batches[0].Payouts)
	for _, executed := range head.Executed {
		transferCount += len(executed.Payouts)
	}
	return transferCount <= ledger.TransfersPerBlockMax
}

// updateMissedBlocks counts the blocks in a row, up to the new head, that missed the oldest batch. The
// blocks of a fork appear at once, so they count only toward a stall that has already begun. A
// node may not have seen the orphaned blocks, so every node assumes the deepest fork.
func (c *Controller) updateMissedBlocks(head *event.Block, startsBranch bool) {
	excusedHeight := head.Height
	switch {
	case startsBranch && c.missedBlocks <= c.countCollectionBlocks()+1:
		excusedHeight = head.Height + ledger.FinalityDepth
	case c.hasMissedBatch(head):
		excusedHeight = c.computeSigningHeight(c.listSignableBatches()[0])
	}
	c.excusedHeight = max(c.excusedHeight, excusedHeight)
	c.missedBlocks = head.Height - min(head.Height, c.excusedHeight)
}

// batchDelay is how long blocks have missed the oldest batch: since excusedHeight, and for stallMs if isOverdue.
type batchDelay struct {
	excusedHeight uint64
	isOverdue     bool
}

func (c *Controller) computeDelay(excusedHeight uint64) batchDelay {
	return batchDelay{excusedHeight, c.chain.Head().Height >= excusedHeight+c.countBlocks(stallMs)}
}

// GetHaltedSettlement is GetSettlement for a node that has halted, also in an earlier run.
func (c *Controller) GetHaltedSettlement() api.Settlement {
	if c.chain.State().Theft() == nil {
		return api.Settlement{}
	}
	return api.Settlement{State: api.SettlementFrozen, Detail: "the exchange has halted after a theft from custody"}
}

// GetSettlement reports whether custody pays as of the head block. It returns the zero value when this
// controller cannot tell: while it syncs, after a halt that other nodes may not share, and while a fork
// from before the state with which it started may excuse a stall.
//
// On an EVM chain it also uses what no derived block shows: a reorg that this node has seen, and a batch that the contract has
// accepted while finality lags.
func (c *Controller) GetSettlement() api.Settlement {
	if !c.config.Genesis.ChainID.IsEVM() {
		withoutForks, withForks := c.describeChainSettlements()
		if withoutForks.State != withForks.State {
			return api.Settlement{}
		}
		return withForks // It names no signer as withholding that a fork may excuse.
	}
	delay := c.computeDelay(c.excusedHeight)
	if batches := c.listSignableBatches(); len(batches) > 0 && batches[0].Transaction.Sequence < c.poster.acceptedSequence {
		delay.isOverdue = false
	}
	return c.describeSettlement(delay)
}

// GetChainSettlement is GetSettlement from the blocks of the current chain alone, so that all nodes agree on it. It returns
// the zero value while any field depends on forks from before the state with which this controller started.
func (c *Controller) GetChainSettlement() api.Settlement {
	withoutForks, withForks := c.describeChainSettlements()
	if !reflect.DeepEqual(withoutForks, withForks) {
		return api.Settlement{}
	}
	return withForks
}

// describeChainSettlements returns the settlement for each bound of the head's heightRange. Every height between them gives
// the same value if these are equal, because each field is monotonic in that height.
func (c *Controller) describeChainSettlements() (withoutForks, withForks api.Settlement) {
	excused, underivedBlocks := c.locateChainExcusedHeight(c.chain.Head().Height), c.countUnderivedBlocks()
	withForks = c.describeSettlement(c.computeDelay(excused.max + underivedBlocks))
	if excused.min == excused.max {
		return withForks, withForks
	}
	return c.describeSettlement(c.computeDelay(excused.min + underivedBlocks)), withForks
}

// countUnderivedBlocks returns how many heights an EVM chain with slow finality already has when a block is derived. No batch of that
// block can be in them. Every heartbeat shows them as its lag.
func (c *Controller) countUnderivedBlocks() uint64 {
	if !c.config.Genesis.ChainID.IsEVM() {
		return 0
	}
	signers, lagBlocks := c.getRegistry(), []uint64{}
	for _, operator := range signers.Operators() {
		if record := operator.GetSeatRecord(signers.Active()); signers.Active().GetKeyWeight(operator.Owner) > 0 && signers.GetKeyHealth(record) == registry.Healthy {
			lagBlocks = append(lagBlocks, record.LagBlocks)
		}
	}
	if len(lagBlocks) == 0 {
		return 0
	}
	return slices.Min(lagBlocks)
}

func (c *Controller) describeSettlement(delay batchDelay) api.Settlement {
	state := c.chain.State()
	if c.state == Halted {
		return c.GetHaltedSettlement()
	}
	if c.state != Live {
		return api.Settlement{}
	}
	signers, evidence := state.Signers(), c.collectEvidence(delay)
	settlement := api.Settlement{
		State:                api.SettlementPaying,
		SignedBasisPoints:    protocol.MulDivFloor(evidence.weight, protocol.BasisPointsPerUnit, signers.Active().TotalWeight),
		ThresholdBasisPoints: signers.Active().GetThresholdBasisPoints(),
		PriceStale:           signers.IsPriceStale(),
		MatchingPaused:       state.CountPausedBlocks() > 0,
		Concentrations:       listCriticalConcentrations(signers),
		Closing:              describeClosing(signers),
	}
	if batches := state.Payouts().Outstanding(); len(batches) > 0 {
		settlement.OldestBatchAgeBlocks = c.chain.Head().Height - batches[0].Transaction.Anchor.Height
	}
	lacksThreshold := evidence.weight < signers.Active().Authority.Threshold
	switch {
	case state.IsCustodyFrozen():
		settlement.State = api.SettlementFrozen
	case c.isReplayOnly(): // Whoever still signs, no client may send a deposit through this node.
		settlement.State = api.SettlementStalled
		settlement.Detail = protocol.CheckSignedRules(signers.Parameters()[protocol.RulesVersion]).Error()
		return settlement
	case lacksThreshold || delay.isOverdue:
		settlement.State = api.SettlementStalled
	default:
		return settlement
	}
	settlement.Detail = fmt.Sprintf("%s of the weight %s, ", formatPercent(settlement.SignedBasisPoints), evidence.predicate)
	if !lacksThreshold {
		settlement.Detail += "but the ledger has not executed the oldest batch"
		return settlement
	}
	settlement.Detail += fmt.Sprintf("over %s is needed", formatPercent(settlement.ThresholdBasisPoints))
	settlement.MissingSigners = evidence.missing
	settlement.WithholdingSigners = evidence.withholding
	return settlement
}

var closingStageNames = map[registry.ClosingStage]string{
	registry.StageRefunding: api.ClosingRefunding, registry.StagePaying: api.ClosingPaying, registry.StageClosed: api.ClosingClosed,
}

// describeClosing returns nil unless a vote to close has passed.
func describeClosing(signers *registry.Registry) *api.Closing {
	if closing := signers.Closing(); closing.Stage != registry.StageOpen {
		return &api.Closing{Stage: closingStageNames[closing.Stage], Height: closing.Height}
	}
	if height, isScheduled := signers.FindScheduledClosing(); isScheduled {
		return &api.Closing{Stage: api.ClosingScheduled, Height: height}
	}
	return nil
}

// listCriticalConcentrations returns the regions and the providers whose loss would stop payouts.
func listCriticalConcentrations(signers *registry.Registry) (critical []api.Concentration) {
	for _, group := range signers.ListConcentrations() {
		if group.StopsPayouts {
			basisPoints := protocol.MulDivFloor(group.Weight, protocol.BasisPointsPerUnit, signers.Active().TotalWeight)
			critical = append(critical, api.Concentration{Kind: group.Kind, Name: group.Name, BasisPoints: min(basisPoints, protocol.BasisPointsPerUnit)})
		}
	}
	return critical
}

// signingEvidence is what the chain shows of the active set's signing.
type signingEvidence struct {
	// predicate says what the signers with weight do, and the missing ones do not.
	predicate            string
	weight               uint64
	missing, withholding []ledger.Address
}

// collectEvidence uses the posts during a stall, and otherwise the heartbeats.
func (c *Controller) collectEvidence(delay batchDelay) signingEvidence {
	signers := c.getRegistry()
	hasPosts := delay.isOverdue
	evidence := signingEvidence{predicate: "sends heartbeats"}
	if hasPosts {
		evidence.predicate = "signs"
	}
	for _, operator := range signers.Operators() {
		record := operator.GetSeatRecord(signers.Active())
		weight, health := signers.Active().GetKeyWeight(operator.Owner), signers.GetKeyHealth(record)
		if weight == 0 || signers.HasPosted(operator.Owner) || (!hasPosts && signers.GetSeatHealth(operator, signers.Active()) != registry.Silent) {
			evidence.weight += weight
			continue
		}
		evidence.missing = append(evidence.missing, operator.Owner)
		// A correct node has posted by then, and sends no heartbeat ahead of a post.
		hasSeenMiss := record.HeartbeatHeight-record.LagBlocks > delay.excusedHeight+c.countBlocks(postingMs)
		if health == registry.Healthy && hasSeenMiss {
			evidence.withholding = append(evidence.withholding, operator.Owner)
		}
	}
	// Suspended keys add to the weight, but not to the total.
	evidence.weight = min(evidence.weight, signers.Active().TotalWeight)
	return evidence
}

func formatPercent(basisPoints uint64) string {
	return strings.TrimSuffix(fmt.Sprintf("%d.%02d", basisPoints/100, basisPoints%100), ".00") + "%"
}
