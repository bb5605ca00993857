package devnet

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// startTimeout allows for a hundred nodes that load a large genesis on two cores.
	startTimeout = 10 * time.Minute
	pollInterval = 25 * time.Millisecond
	// A devnet waits for settlement for settlementBlocksMax intervals and settlementBaseTimeout.
	settlementBlocksMax   = 5
	settlementBaseTimeout = 20 * time.Second
)

// WaitForStatus polls the node until check accepts its status, the process ends or ctx ends.
func (n *Node) WaitForStatus(ctx context.Context, check func(*api.Status) bool) error {
	return n.process.waitUntil(ctx, func(ctx context.Context) error {
		status, err := n.Client.GetStatus(ctx)
		if err == nil && !check(status) {
			return fmt.Errorf("it is %s at height %d with %d peers %q",
				status.State, status.Height, status.PeerCount, status.Detail)
		}
		return err
	})
}

// waitUntilReady waits until every node is live. Before a scenario's first block it also waits for
// the full mesh of the genesis signers, so that the first payout does not measure the handshakes.
func (c *Cluster) waitUntilReady(ctx context.Context) error {
	// The others would wait for a node that has exited, so any exit ends the wait.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, node := range c.nodes {
		go func(p *process) {
			select {
			case <-p.exited:
				cancel(p.describeExit())
			case <-ctx.Done():
			}
		}(node.process)
	}
	peerCounts := make(map[int]int)
	if c.options.Purpose == PurposeScenario {
		for index := range c.nodes {
			peerCounts[index] = len(c.Network.Exchange.Operators) - 1
		}
		for _, bond := range c.Network.CandidateBonds {
			delete(peerCounts, bond.Node)
		}
	}
	for _, node := range c.nodes {
		err := node.WaitForStatus(ctx, func(status *api.Status) bool {
			return status.State != api.StateSyncing && status.PeerCount >= peerCounts[node.Index]
		})
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	return nil
}

// waitForSettlement waits until each node that has not halted accepts deposits. The heartbeats of a resumed devnet may be
// too old for that, until a block includes new ones. The timeout is no error, because signers outside the devnet may be missing.
// If the nodes only replay the devnet's rules, it returns their explanation.
func waitForSettlement(ctx context.Context, nodes []*Node, timeout time.Duration) (replayOnlyDetail string) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, node := range nodes {
		_ = node.WaitForStatus(ctx, func(status *api.Status) bool {
			if strings.Contains(status.Detail, protocol.UpgradeRelease) {
				replayOnlyDetail = status.Detail
			}
			return status.Halt != nil || status.Settlement.State == api.SettlementPaying || replayOnlyDetail != ""
		})
	}
	return replayOnlyDetail
}

// waitUntil calls check until it succeeds. It fails when the process ends, and after startTimeout.
func (p *process) waitUntil(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	var lastErr error
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		select {
		case <-p.exited:
			return p.describeExit()
		case <-ctx.Done():
			return fmt.Errorf("wait for %s: %w: %w; see %s", p.name, ctx.Err(), lastErr, p.logPath)
		case <-time.After(pollInterval):
		}
	}
}
