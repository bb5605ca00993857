package audit

import (
	"context"
	"errors"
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

	concurrentNodesMax = 32
	nodeTimeout        = 20 * time.Second
)

// compareNodes compares the nodes' attestations with the replay. A node that is down breaks no
// promise, so it is only returned, by URL and with the error.
func (a *Auditor) compareNodes(ctx context.Context, nodeURLs []string) map[string]string {
	unavailable := map[string]string{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(concurrentNodesMax)
	for _, nodeURL := range nodeURLs {
		group.Go(func() error {
			attestations, err := fetchAttestations(ctx, nodeURL, a.getHead().Height)
			isSignatureValid := make([]bool, len(attestations))
			for index, attestation := range attestations {
				isSignatureValid[index] = attestation.Verify(a.genesis.ChainID)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for index, attestation := range attestations {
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

// fetchAttestations returns a node's latest attestations up to finalHeight.
func fetchAttestations(ctx context.Context, nodeURL string, finalHeight uint64) ([]protocol.Attestation, error) {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	node, err := client.New(nodeURL)
	if err != nil {
		return nil, err
	}
	status, err := node.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	endHeight := min(finalHeight, status.FinalHeight) + 1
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
