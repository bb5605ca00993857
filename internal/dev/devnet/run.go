package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
)

// DefaultNodeCount is the size of a new devnet.
const DefaultNodeCount = 30

// GetBlockInterval returns the block interval of profile, to which a trace's delays refer.
func GetBlockInterval(profile ledger.Profile) time.Duration {
	return time.Duration(profile.IntervalMs()) * time.Millisecond
}

// RunOptions configures Run.
type RunOptions struct {
	Directory  string
	Executable string
	// NodeCount of 0 selects the count of the devnet in Directory, or DefaultNodeCount for a new one.
	NodeCount int
	// LedgerReplicaCount of 0 likewise selects the stored count, or 1.
	LedgerReplicaCount int
	// Profile of nil likewise selects the stored profile, or ledger.ProfileStandard.
	Profile    *ledger.Profile
	HasTraffic bool
	// BlockInterval, ForkProbability, LedgerPort and APIPort are as in Options.
	BlockInterval       time.Duration
	ForkProbability     float64
	LedgerPort, APIPort int
	// OnReady is called once every node is live. replayOnlyDetail is set if the nodes only replay the devnet's rules.
	// Nothing is paid then, so the devnet sends no traffic.
	OnReady func(manifest *Manifest, replayOnlyDetail string) error
	// OnCrash is called when a process ends without being asked to. Nothing restarts it, so that a
	// user can kill nodes and observe the rest.
	OnCrash func(error)
}

// Run creates or resumes a devnet and runs it until ctx ends.
func Run(ctx context.Context, options RunOptions) error {
	shape := newDemoShape(cmp.Or(options.NodeCount, DefaultNodeCount))
	if err := shape.Validate(); err != nil {
		return err
	}
	genesis := newDemoGenesis(shape.Nodes)
	genesis.LedgerReplicas = options.LedgerReplicaCount
	if options.Profile != nil {
		genesis.Profile = *options.Profile
	}
	// A random seed gives each devnet its own keys and chain id.
	cluster, err := Open(Options{
		Directory: options.Directory, Executable: options.Executable, Purpose: PurposeDevnet,
		Genesis: genesis, Seed: rand.Uint64(),
		BlockInterval: options.BlockInterval, OnCrash: options.OnCrash,
		ForkProbability: options.ForkProbability, LedgerPort: options.LedgerPort, APIPort: options.APIPort,
	})
	if err != nil {
		return err
	}
	err = cluster.serve(ctx, options)
	if ctx.Err() != nil {
		err = nil
	}
	// The manifest exists exactly while the devnet is ready.
	return errors.Join(err, os.RemoveAll(cluster.directory.joinPath(ManifestFileName)), cluster.Close())
}

func (c *Cluster) serve(ctx context.Context, options RunOptions) error {
	if err := c.checkNodeCount(options.NodeCount); err != nil {
		return err
	}
	if options.LedgerReplicaCount != 0 && options.LedgerReplicaCount != len(c.replicas) {
		return fmt.Errorf("the devnet in %s has %d ledger replicas, not %d; omit --ledger-replicas to resume it, or choose another --dir",
			c.directory.path, len(c.replicas), options.LedgerReplicaCount)
	}
	if stored := c.Network.Ledger.Profile; options.Profile != nil && *options.Profile != stored {
		return fmt.Errorf("the devnet in %s has profile %s, not %s; omit --profile to resume it, or choose another --dir",
			c.directory.path, stored, *options.Profile)
	}
	if err := c.Start(ctx); err != nil {
		return err
	}
	replayOnlyDetail := waitForSettlement(ctx, c.nodes, settlementBaseTimeout+settlementBlocksMax*c.options.BlockInterval)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	manifest, err := c.SaveManifest()
	if err != nil {
		return err
	}
	if err := options.OnReady(manifest, replayOnlyDetail); err != nil {
		return err
	}
	if options.HasTraffic && replayOnlyDetail == "" && len(c.Network.Traders) >= demoTraderCount {
		return c.sendDemoTraffic(ctx)
	}
	<-ctx.Done()
	return nil
}

func (c *Cluster) checkNodeCount(requested int) error {
	if requested != 0 && requested != len(c.nodes) {
		return fmt.Errorf("the devnet in %s has %d nodes, not %d; omit --nodes to resume it, or choose another --dir",
			c.directory.path, len(c.nodes), requested)
	}
	return nil
}
