package traderload

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/protocol"
)

// failedSignerPercent of the signers leave the others just above the threshold.
const failedSignerPercent = 29

const faultCutRegion = "cut-region"

var faultsByName = map[string]func(*localNetwork, context.Context) error{
	"kill-gateway":    func(n *localNetwork, _ context.Context) error { n.gateways[0].Kill(); return nil },
	"pause-gateway":   func(n *localNetwork, _ context.Context) error { n.gateways[0].Pause(); return nil },
	"slow-gateway":    (*localNetwork).slowGateway,
	"kill-leader":     (*localNetwork).DestroyLedgerLeader,
	"pause-leader":    (*localNetwork).pauseLeader,
	"lose-region":     (*localNetwork).loseRegion,
	"kill-signers":    (*localNetwork).killSigners,
	"starve-signers":  (*localNetwork).starveSigners,
	"starve-replicas": (*localNetwork).starveReplicas,
	faultCutRegion:    (*localNetwork).cutRegion,
	BidsForCrash:      (*localNetwork).crashMarket,
	faultBankRun:      (*localNetwork).wipeRegion,
	BidsForPriceDrop:  (*localNetwork).dropPrice,
}

// ListFaults returns the values of LocalConfig.Fault.
func ListFaults() []string { return slices.Sorted(maps.Keys(faultsByName)) }

// loseRegion pauses one region's gateways and 29% of the signers, and kills the ledger's leader.
func (n *localNetwork) loseRegion(ctx context.Context) error {
	for index := 0; index < len(n.gateways); index += len(n.config.Topology.Names) {
		n.gateways[index].Pause()
	}
	for _, node := range n.Nodes()[:len(n.Nodes())*failedSignerPercent/100] {
		node.Pause()
	}
	return n.DestroyLedgerLeader(ctx)
}

// isEvenlySelected is true for percent of the indexes, at equal distances.
func isEvenlySelected(index, percent int) bool { return (index+1)*percent/100 > index*percent/100 }

// listSpreadSigners returns percent of the signers, evenly from all regions.
func (n *localNetwork) listSpreadSigners(percent int) (selected []*devnet.Node) {
	for index, node := range n.Nodes() {
		if isEvenlySelected(index, percent) {
			selected = append(selected, node)
		}
	}
	return selected
}

func (n *localNetwork) killSigners(context.Context) error {
	return devnet.RunOnNodes(n.listSpreadSigners(failedSignerPercent), func(node *devnet.Node) error { node.Kill(); return nil })
}

// pauseLeader lasts until the load ends.
func (n *localNetwork) pauseLeader(ctx context.Context) error {
	resume, err := n.PauseLedgerLeader(ctx)
	if err != nil {
		return err
	}
	defer resume()
	wait.Sleep(ctx, time.Until(n.endTime))
	return ctx.Err()
}

// cutRegion lasts until the load ends.
func (n *localNetwork) cutRegion(ctx context.Context) error {
	region, err := n.config.Topology.FindRegion(n.config.FaultRegion)
	if err != nil {
		return err
	}
	n.emulated.CutOff(region)
	defer n.emulated.Heal()
	wait.Sleep(ctx, time.Until(n.endTime))
	return ctx.Err()
}

func (n *localNetwork) dropPrice(context.Context) error { return n.scalePrices(1, priceDropDivisor) }

// scalePrices makes every feed report the genesis prices of KAL times numerator over denominator.
func (n *localNetwork) scalePrices(numerator, denominator uint64) error {
	prices := map[protocol.MarketID]uint64{}
	for index, market := range n.Network.Exchange.Markets {
		if market.Token == n.Network.Exchange.BondAsset {
			prices[protocol.MarketID(index)] = market.InitialPrice * numerator / denominator
		}
	}
	return n.SetPrices(prices)
}
