package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// A state hash commits to its predecessors, so a node's recent attestations vouch for the whole
	// chain, and the audit's cost for each node need not grow with it.
	attestationsPerNodeMax = 2000
	// Each block costs one request, and a node allows a remote client 200 a second.
	blocksPerNodeMax = 100

	concurrentNodesMax = 32
	nodeTimeout        = 20 * time.Second
)

// publishedHashes is what one node serves about the final blocks.
type publishedHashes struct {
	// blocks holds the unsigned answers that traders' software reads, by the requested height.
	blocks       map[uint64]protocol.Checkpoint
	attestations []protocol.Attestation
	// isSignatureValid has an entry for each attestation.
	isSignatureValid []bool
	nodeURL          string
	// err is what kept the audit from reading all hashes.
	err error
}

// fetchNodeHashes reads every node. It precedes the replay, which forgets the hashes of old blocks unless they are pinned.
func (n *networkAudit) fetchNodeHashes(ctx context.Context) []publishedHashes {
	nodes := make([]publishedHashes, len(n.NodeURLs))
	var group errgroup.Group
	group.SetLimit(concurrentNodesMax)
	for index, nodeURL := range n.NodeURLs {
		group.Go(func() error {
			published, err := n.fetchHashes(ctx, nodeURL)
			published.nodeURL, published.err = formatNodeURL(nodeURL, index), err
			for _, attestation := range published.attestations {
				published.isSignatureValid = append(published.isSignatureValid, attestation.Verify(n.Genesis.ChainID))
			}
			nodes[index] = published
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
	return nodes
}

// formatNodeURL removes every part of nodeURL that may hold a credential. It then appends index+1, which keeps the results distinct.
func formatNodeURL(nodeURL string, index int) string {
	if redacted := httpclient.RedactURL(nodeURL); redacted != strings.TrimSuffix(nodeURL, "/") {
		return fmt.Sprintf("%s (URL %d)", redacted, index+1)
	}
	return nodeURL
}

// pinCheckpoints keeps the checkpoints that compareNodes needs. It reports false if one is already compacted.
func (a *Auditor) pinCheckpoints(nodes []publishedHashes) bool {
	a.pinnedCheckpoints = map[uint64]*protocol.Checkpoint{}
	for _, published := range nodes {
		for height := range published.blocks {
			a.pinnedCheckpoints[height] = nil
		}
		for _, attestation := range published.attestations {
			a.pinnedCheckpoints[attestation.Height] = nil
		}
	}
	for height := range a.pinnedCheckpoints {
		if a.genesis.Start.Height <= height && height < a.Blocks[0].Height {
			return false
		}
	}
	return true
}

// compareNodes compares the nodes' hashes with the replay. A node that is down breaks no
// promise, so it is only returned, by URL and with the error.
func (a *Auditor) compareNodes(nodes []publishedHashes) map[string]string {
	unavailable := map[string]string{}
	for _, published := range nodes {
		a.compareServedBlocks(published.nodeURL, published.blocks)
		for index, attestation := range published.attestations {
			a.compareAttestation(attestation, published.isSignatureValid[index])
		}
		if published.err != nil {
			unavailable[published.nodeURL] = published.err.Error()
		}
	}
	return unavailable
}

// compareServedBlocks reports the first block that a node serves with a wrong hash.
func (a *Auditor) compareServedBlocks(nodeURL string, blocks map[uint64]protocol.Checkpoint) {
	a.Evidence.P5.ServedBlockCount += len(blocks)
	for _, height := range slices.Sorted(maps.Keys(blocks)) {
		if served, expected := blocks[height], *a.findCheckpoint(height); served != expected {
			a.Log.addViolation(PromiseAgreement, height, "node %s serves state hash %s of block %s, expected %s of %s",
				nodeURL, served.StateHash, served.BlockHash, expected.StateHash, expected.BlockHash)
			return
		}
	}
}

// fetchHashes reads a node's hashes of the latest blocks to audit. With an error, it returns those read before it.
func (n *networkAudit) fetchHashes(ctx context.Context, nodeURL string) (publishedHashes, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	published := publishedHashes{blocks: map[uint64]protocol.Checkpoint{}}
	node, err := client.New(nodeURL)
	if err != nil {
		return published, err
	}
	status, err := node.GetStatus(ctx)
	if err != nil {
		return published, err
	}
	// A successor exchange has the same ledger and can have the same keys, so its hashes would count as violations.
	if expected := n.Genesis.ComputeHash(); !status.GenesisHash.IsZero() && status.GenesisHash != expected {
		return published, fmt.Errorf("it belongs to the exchange with genesis hash %s, expected %s", status.GenesisHash, expected)
	}
	lastHeight := min(n.finalHeight, status.FinalHeight)
	published.attestations, err = fetchAttestations(ctx, node, lastHeight+1)
	for height := lastHeight; height > n.Genesis.Start.Height && lastHeight-height < blocksPerNodeMax; height-- {
		block, blockErr := node.GetBlock(ctx, height)
		if _, isRefusal := errors.AsType[*api.Error](blockErr); blockErr != nil && !isRefusal {
			return published, blockErr
		}
		// A node's history can lack a block or trail its status, and only a final block must agree.
		if blockErr == nil && block.Final {
			published.blocks[height] = block.Checkpoint
		}
	}
	return published, errors.Join(n.checkLedgerHeight(ctx, status.FinalHeight), err)
}

// checkLedgerHeight fails if the ledger lacks the block at nodeFinalHeight, even after the node has reported it. That alone
// proves no violation, because LedgerURL may name a lagging mirror.
func (n *networkAudit) checkLedgerHeight(ctx context.Context, nodeFinalHeight uint64) error {
	if nodeFinalHeight <= n.details.Head.Height {
		return nil
	}
	details, err := n.ledger.GetDetails(ctx)
	if err == nil && details.Head.Height < nodeFinalHeight {
		return fmt.Errorf("its final height %d exceeds the ledger's height %d", nodeFinalHeight, details.Head.Height)
	}
	return err
}

// fetchAttestations returns a node's latest attestations below endHeight.
func fetchAttestations(ctx context.Context, node *client.Client, endHeight uint64) ([]protocol.Attestation, error) {
	page, err := client.CollectPages(attestationsPerNodeMax,
		func(request client.PageRequest) (*api.Page[protocol.Attestation], error) {
			return node.ListAttestations(ctx, endHeight-min(endHeight, attestationsPerNodeMax), request)
		})
	if err != nil {
		return nil, err
	}
	if len(page.Items) == 0 {
		return nil, errors.New("the node has no attestations yet")
	}
	return page.Items, nil
}
