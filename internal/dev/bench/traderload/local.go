package traderload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/dev/regions"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// LocalConfig describes a network on this machine: ledger replicas, signers and gateways, each a process.
type LocalConfig struct {
	// Directory must not hold a network yet.
	Directory                 string
	SignerCount, GatewayCount int
	// MarketCount of 0 selects the default catalog.
	MarketCount int
	Profile     ledger.Profile
	// BlockInterval of 0 selects that of Profile.
	BlockInterval   time.Duration
	ForkProbability float64
	State           State
	// Topology gives the number of replicas. With HasRegions, the processes also have its round trips.
	Topology   *regions.Topology
	HasRegions bool
	// Fault is empty or one of ListFaults. It happens FaultOffset after the start of the load.
	Fault       string
	FaultOffset time.Duration
	// FaultRegion names the region that a fault cuts off.
	FaultRegion string
}

// localNetwork puts gateway i in region i modulo the number of regions.
type localNetwork struct {
	*devnet.Cluster
	config   *LocalConfig
	gateways []*devnet.Gateway
	// emulated is nil without LocalConfig.HasRegions.
	emulated *regions.Network
	// endTime is when the last call starts.
	endTime time.Time
}

func (c *LocalConfig) validate(load *Load) error {
	switch {
	case c.GatewayCount < 1 || c.GatewayCount > protocol.SignersMax:
		return fmt.Errorf("the gateway count is %d, expected 1 to %d", c.GatewayCount, protocol.SignersMax)
	case c.HasRegions && min(c.GatewayCount, load.TraderCount) < len(c.Topology.Names):
		return fmt.Errorf("found %d gateways and %d traders, expected at least one in each of %d regions",
			c.GatewayCount, load.TraderCount, len(c.Topology.Names))
	case c.Fault == faultCutRegion && !c.HasRegions:
		return fmt.Errorf("fault %s needs --regions", c.Fault)
	case c.Fault != "" && faultsByName[c.Fault] == nil:
		return fmt.Errorf("fault %q is unknown, expected one of %s", c.Fault, strings.Join(ListFaults(), ", "))
	case c.Fault != "" && (c.FaultOffset < 0 || c.FaultOffset >= load.Duration):
		return fmt.Errorf("the fault is at %s, expected a time within the duration %s", c.FaultOffset, load.Duration)
	}
	_, err := c.Topology.FindRegion(c.FaultRegion)
	return cmp.Or(err, c.State.Validate(), load.Validate())
}

// RunLocal is Run against a new network on this machine, which it stops afterwards.
func RunLocal(ctx context.Context, config Config, local LocalConfig, hooks Hooks) (_ *Report, err error) {
	genesis, err := NewGenesis(config.TraderCount, local.SignerCount)
	if err := cmp.Or(local.validate(&config.Load), err); err != nil {
		return nil, err
	}
	switch local.Fault {
	case BidsForPriceDrop:
		local.State.Bids, config.AsksOnly = local.Fault, true
	case BidsForCrash:
		local.State.Bids, local.ForkProbability = local.Fault, cmp.Or(local.ForkProbability, crashForkProbability)
	case faultBankRun:
		config.WithdrawAll = true
	}
	SetMarketCount(&genesis, local.MarketCount)
	genesis.Profile, genesis.LedgerReplicas = local.Profile, len(local.Topology.ReplicaRegions)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	hooks.ReportPhase(fmt.Sprintf("starting %d ledger replicas, %d signers and %d gateways",
		genesis.LedgerReplicas, local.SignerCount, local.GatewayCount))
	network := &localNetwork{config: &local}
	if local.HasRegions {
		if network.emulated, err = regions.Start(local.Topology); err != nil {
			return nil, err
		}
		hooks.emulated = network.emulated
		defer func() { err = errors.Join(err, network.emulated.Close()) }()
	}
	network.Cluster, err = devnet.Open(devnet.Options{
		Directory: local.Directory, Executable: config.Executable, Purpose: devnet.PurposeBench, Genesis: genesis, Seed: config.Seed,
		BlockInterval: local.BlockInterval, ForkProbability: local.ForkProbability, Regions: network.emulated, OnCrash: cancel,
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(cmp.Or(context.Cause(ctx), err), network.Close()) }()
	// The proxy at LedgerURL would stay with a replica that a fault has cut off from the others.
	config.LedgerURLs = network.ListReplicaURLs(0)
	config.Gateways, err = network.startProcesses(ctx, local.GatewayCount)
	if err == nil && local.State != (State{}) {
		hooks.ReportPhase("building the state")
		_, err = BuildState(ctx, config.LedgerURLs, config.Seed, config.TraderCount, local.State)
	}
	if err != nil {
		return nil, err
	}
	if local.Fault != "" {
		hooks.runDuringLoad = func(ctx context.Context, startTime time.Time) error {
			if !wait.Sleep(ctx, time.Until(startTime.Add(local.FaultOffset))) {
				return ctx.Err()
			}
			network.endTime = startTime.Add(config.Duration)
			hooks.ReportPhase("fault: " + local.Fault)
			return faultsByName[local.Fault](network, ctx)
		}
	}
	report, err := Run(ctx, config, hooks)
	if err != nil {
		return nil, err
	}
	timings, err := network.ListTimings(ctx)
	report.addTimings(timings)
	return report, err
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
		gateways = append(gateways, Gateway{Region: n.config.Topology.Names[index%len(n.config.Topology.Names)], URL: started.URL})
	}
	_, err = n.SaveManifest()
	return gateways, err
}
