package devnet

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	demoTraderCount = 60
	// orderIDsPerBlock exceeds the orders of any demo block, so a resumed devnet reuses no order id.
	orderIDsPerBlock = 10_000
)

// newDemoShape returns a light load that trades in every market in most blocks.
func newDemoShape(nodeCount int) workload.Shape {
	shape := workload.NewSteadyShape()
	shape.Nodes, shape.Traders, shape.RestingOrders = nodeCount, demoTraderCount, 2_000
	shape.OperationsPerBlock, shape.TransfersPerBlock = 100, 3
	shape.HotMarketShare, shape.TakerShare, shape.Volatility = 0.3, 0.25, 0.15
	shape.ForkShare = 0 // The ledger forks by itself.
	return shape
}

// newDemoGenesis returns unequal bonds whose limit leaves a user's bids room beside the demo's.
func newDemoGenesis(nodeCount int) workload.Genesis {
	const collateralMin, bondStep = 75_000 * workload.Unit, 500 * workload.Unit
	bond := workload.Amount(max(collateralMin/bondStep/max(nodeCount/2, 1), 10) * bondStep)
	genesis := workload.NewGenesis(demoTraderCount, 50_000*workload.Unit, nodeCount, bond)
	for node := range genesis.Bonds {
		genesis.Bonds[node] += workload.Amount(node % 3 * bondStep)
	}
	// Each resumption deposits again.
	genesis.Balances["COIN"], genesis.Balances["USD"] = 20_000_000*workload.Unit, 20_000_000*workload.Unit
	genesis.OwnerFunds, genesis.TradeFeed = new(workload.Amount(1_000*workload.Unit)), true
	return genesis
}

// sendDemoTraffic sends one generated block of operations for each ledger block until ctx ends.
func (c *Cluster) sendDemoTraffic(ctx context.Context) error {
	sender, err := client.NewSender(ctx, c.Ledger, client.SenderOptions{})
	if err != nil {
		return err
	}
	defer sender.Close()
	info, err := c.Ledger.GetInfo(ctx)
	if err != nil {
		return err
	}
	generator := workload.NewGenerator(newDemoShape(len(c.nodes)), c.Network.Seed, info.Head.Height*orderIDsPerBlock+1)
	translator := workload.NewTranslator(c.Network)

	// The generator does not know the orders of a previous run.
	var requests []client.Request
	for trader := range demoTraderCount {
		operations := protocol.WrapOperations(protocol.CancelAll{Market: protocol.AllMarkets})
		requests = append(requests, client.Request{
			Key: c.Network.TraderKey(trader), Lane: workload.Lane, Operations: operations,
		})
	}
	for height := info.Head.Height; ctx.Err() == nil; height = c.waitForBlockAbove(ctx, height) {
		requests = append(requests, translator.TranslateLines(generator.GenerateBlock(height+1).Lines)...)
		if _, err := sender.Send(ctx, requests...); err != nil {
			return err
		}
		requests = nil
	}
	return nil
}

// waitForBlockAbove returns the ledger's height once it exceeds height or ctx has ended. It keeps
// polling an unreachable ledger, which the user may restart.
func (c *Cluster) waitForBlockAbove(ctx context.Context, height uint64) uint64 {
	ticks := time.Tick(c.options.BlockInterval / 4)
	for {
		select {
		case <-ctx.Done():
			return height
		case <-ticks:
			if info, err := c.Ledger.GetInfo(ctx); err == nil && info.Head.Height > height {
				return info.Head.Height
			}
		}
	}
}
