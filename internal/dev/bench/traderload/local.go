package traderload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/protocol"
)

const regionCount = 3

// LocalConfig describes a network on this machine: three ledger replicas, signers and gateways, each a process.
type LocalConfig struct {
	// Directory must not hold a network yet.
	Directory                 string
	SignerCount, GatewayCount int
	BlockInterval             time.Duration
	ForkProbability           float64
	// Fault is empty or one of ListFaults. It happens FaultOffset after the start of the load.
	Fault       string
	FaultOffset time.Duration
}

// localNetwork puts gateway i in region i modulo regionCount.
type localNetwork struct {
	*devnet.Cluster
	gateways []*devnet.Gateway
}

const faultPriceDrop = "price-drop"

var faultsByName = map[string]func(*localNetwork, context.Context) error{
	"kill-gateway":  func(n *localNetwork, _ context.Context) error { n.gateways[0].Kill(); return nil },
	"pause-gateway": func(n *localNetwork, _ context.Context) error { n.gateways[0].Pause(); return nil },
	"kill-leader":   (*localNetwork).DestroyLedgerLeader,
	"lose-region":   (*localNetwork).loseRegion,
	faultPriceDrop:  (*localNetwork).dropPrice,
}

// ListFaults returns the values of LocalConfig.Fault.
func ListFaults() []string { return slices.Sorted(maps.Keys(faultsByName)) }

// loseRegion pauses one region's gateways and 29% of the signers, and kills the ledger's leader.
func (n *localNetwork) loseRegion(ctx context.Context) error {
	for index := 0; index < len(n.gateways); index += regionCount {
		n.gateways[index].Pause()
	}
	for _, node := range n.Nodes()[:len(n.Nodes())*29/100] {
		node.Pause()
	}
	return n.DestroyLedgerLeader(ctx)
}

func (n *localNetwork) dropPrice(context.Context) error {
	prices := map[protocol.MarketID]uint64{}
	for index, market := range n.Network.Exchange.Markets {
		if market.Token == n.Network.Exchange.BondAsset {
			prices[protocol.MarketID(index)] = market.InitialPrice / priceDropDivisor
		}
	}
	return n.SetPrices(prices)
}

func (c *LocalConfig) validate(load *Load) error {
	switch {
	case c.GatewayCount < 1 || c.GatewayCount > protocol.SignersMax:
		return fmt.Errorf("the gateway count is %d, expected 1 to %d", c.GatewayCount, protocol.SignersMax)
	case c.Fault != "" && faultsByName[c.Fault] == nil:
		return fmt.Errorf("fault %q is unknown, expected one of %s", c.Fault, strings.Join(ListFaults(), ", "))
	case c.Fault != "" && (c.FaultOffset < 0 || c.FaultOffset >= load.Duration):
		return fmt.Errorf("the fault is at %s, expected a time within the duration %s", c.FaultOffset, load.Duration)
	}
	return load.Validate()
}

// RunLocal is Run against a new network on this machine, which it stops afterwards.
func RunLocal(ctx context.Context, config Config, local LocalConfig, hooks Hooks) (_ *Report, err error) {
	genesis, err := NewGenesis(config.TraderCount, local.SignerCount)
	if err := cmp.Or(local.validate(&config.Load), err); err != nil {
		return nil, err
	}
	genesis.LedgerReplicas = regionCount
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	hooks.ReportPhase(fmt.Sprintf("starting %d ledger replicas, %d signers and %d gateways",
		regionCount, local.SignerCount, local.GatewayCount))
	network := new(localNetwork)
	network.Cluster, err = devnet.Open(devnet.Options{
		Directory: local.Directory, Executable: config.Executable, Purpose: devnet.PurposeBench, Genesis: genesis, Seed: config.Seed,
		BlockInterval: local.BlockInterval, ForkProbability: local.ForkProbability, OnCrash: cancel,
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(cmp.Or(context.Cause(ctx), err), network.Close()) }()
	config.LedgerURLs = []string{network.LedgerURL()}
	config.Gateways, err = network.startProcesses(ctx, local.GatewayCount)
	if err == nil && local.Fault == faultPriceDrop {
		hooks.ReportPhase("placing the bids that the price drop will refund")
		config.AsksOnly = true
		_, err = PlaceRefundBids(ctx, config.LedgerURLs, config.Seed, config.TraderCount)
	}
	if err != nil {
		return nil, err
	}
	if local.Fault != "" {
		hooks.runDuringLoad = func(ctx context.Context, startTime time.Time) error {
			if !wait.Sleep(ctx, time.Until(startTime.Add(local.FaultOffset))) {
				return ctx.Err()
			}
			hooks.ReportPhase("fault: " + local.Fault)
			return faultsByName[local.Fault](network, ctx)
		}
	}
	return Run(ctx, config, hooks)
}

func (n *localNetwork) startProcesses(ctx context.Context, gatewayCount int) (gateways []Gateway, err error) {
	if err := n.Start(ctx); err != nil {
		return nil, err
	}
	for index := range gatewayCount {
		started, err := n.StartGateway(ctx, index)
		if err != nil {
			return nil, err
		}
		n.gateways = append(n.gateways, started)
		gateways = append(gateways, Gateway{Region: strconv.Itoa(index % regionCount), URL: started.URL})
	}
	_, err = n.SaveManifest()
	return gateways, err
}
