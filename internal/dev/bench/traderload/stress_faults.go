package traderload

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	faultBankRun = "bank-run"

	crashSeconds = 30
	// Of crashSignerPercent of the signers, half die, and half need one and a half intervals for a block.
	crashSignerPercent   = 25
	crashForkProbability = 0.05
	regionOutageDuration = 10 * time.Second
)

// crashMarket lowers the price of KAL by two thirds, in one step a second, while signers fail.
func (n *localNetwork) crashMarket(ctx context.Context) error {
	delayMs := uint64(cmp.Or(n.config.BlockInterval, devnet.GetBlockInterval(n.config.Profile)).Milliseconds()) * 3 / 2
	for index, node := range n.listSpreadSigners(crashSignerPercent) {
		if index%2 == 0 {
			node.Kill()
		} else if err := node.UpdateFaults(func(settings *fault.Settings) { settings.BlockDelayMs = delayMs }); err != nil {
			return err
		}
	}
	startTime := time.Now()
	for step := uint64(1); step <= crashSeconds; step++ {
		if err := n.scalePrices(crashDivisor*crashSeconds-(crashDivisor-1)*step, crashDivisor*crashSeconds); err != nil {
			return err
		}
		if !wait.Sleep(ctx, time.Until(startTime.Add(time.Duration(step)*time.Second))) {
			return ctx.Err()
		}
	}
	return nil
}

// wipeRegion kills the signers, replicas and gateways of a region, and starts them again with empty disks.
func (n *localNetwork) wipeRegion(ctx context.Context) error {
	topology := n.config.Topology
	region, err := topology.FindRegion(n.config.FaultRegion)
	if err != nil {
		return err
	}
	var signers []*devnet.Node
	for index, node := range n.Nodes() {
		if topology.GetSignerRegion(index, len(n.Nodes())) == region {
			signers = append(signers, node)
		}
	}
	for index, replicaRegion := range topology.ReplicaRegions {
		if replicaRegion == region {
			err = errors.Join(err, n.DestroyReplica(index))
		}
	}
	for index := region; index < len(n.gateways); index += len(topology.Names) {
		err = errors.Join(err, n.gateways[index].WipeData())
	}
	if err := errors.Join(err, devnet.RunOnNodes(signers, (*devnet.Node).WipeData)); err != nil {
		return err
	}
	if !wait.Sleep(ctx, regionOutageDuration) {
		return ctx.Err()
	}
	err = devnet.RunOnNodes(signers, (*devnet.Node).Restart)
	for index := region; index < len(n.gateways); index += len(topology.Names) {
		err = errors.Join(err, n.gateways[index].Restart())
	}
	return errors.Join(err, n.StartLedger(ctx))
}
