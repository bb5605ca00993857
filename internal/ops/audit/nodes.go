package audit

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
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
}

// compareNodes compares the nodes' hashes with the replay. A node that is down breaks no
// promise, so it is only returned, by URL and with the error.
func (a *Auditor) compareNodes(ctx context.Context, nodeURLs []string) map[string]string {
	unavailable := map[string]string{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(concurrentNodesMax)
	for _, nodeURL := range nodeURLs {
		group.Go(func() error {
			published, err := a.fetchHashes(ctx, nodeURL)
			isSignatureValid := make([]bool, len(published.attestations))
			for index, attestation := range published.attestations {
				isSignatureValid[index] = attestation.Verify(a.genesis.ChainID)
			}
			mutex.Lock()
			defer mutex.Unlock()
			a.compareServedBlocks(nodeURL, published.blocks)
			for index, attestation := range published.attestations {
				a.compareAttestation(attestation, isSignatureValid[index])
			}
			if err != nil {
				unavailable[nodeURL] = err.Error()
			}
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
	return unavailable
}

// compareServedBlocks reports the first block that a node serves with a wrong hash.
func (a *Auditor) compareServedBlocks(nodeURL string, blocks map[uint64]protocol.Checkpoint) {
	a.Evidence.P5.ServedBlockCount += len(blocks)
	for _, height := range slices.Sorted(maps.Keys(blocks)) {
		if served, expected := blocks[height], a.findBlock(height).Checkpoint; served != expected {
			a.Log.addViolation(PromiseAgreement, height, "node %s serves state hash %s of block %s, expected %s of %s",
				nodeURL, served.StateHash, served.BlockHash, expected.StateHash, expected.BlockHash)
			return
		}
	}
}

// fetchHashes reads a node's hashes of the latest audited blocks. With an error, it returns those read before it.
func (a *Auditor) fetchHashes(ctx context.Context, nodeURL string) (publishedHashes, error) {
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
	lastHeight := min(a.getHead().Height, status.FinalHeight)
	published.attestations, err = fetchAttestations(ctx, node, lastHeight+1)
	for height := lastHeight; height > a.genesis.Start.Height && lastHeight-height < blocksPerNodeMax; height-- {
		block, blockErr := node.GetBlock(ctx, height)
		if _, isRefusal := errors.AsType[*api.Error](blockErr); blockErr != nil && !isRefusal {
			return published, blockErr
		}
		// A node's history can lack a block or trail its status, and only a final block must agree.
		if blockErr == nil && block.Final {
			published.blocks[height] = block.Checkpoint
		}
	}
	return published, err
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
