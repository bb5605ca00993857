package main

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const (
	replicaPath         = "/v1/replica"
	replicaPollInterval = 100 * time.Millisecond
)

// followReplica records one replica's blocks, and the end of each stream that delivered any.
func (r *recorder) followReplica(ctx context.Context, replicaIndex int) {
	headHeight := r.ledgerHeight.Load()
	isConnected := false
	var lastBlock ledger.BlockRef
	handleBlock := func(update ledger.BlockUpdate) error {
		header, err := ledger.VerifyHeader(update.Encoded, r.genesis.ChainID, r.genesis.ProducerKey)
		if r.evm != nil { // Each deriver has its own key, and checkTokenLogs compares the hashes with the EVM chain.
			header, err = ledger.DecodeHeader(update.Encoded)
		}
		if err != nil {
			return err
		}
		block := ledger.BlockRef{Height: header.Height, Hash: header.ComputeHash(r.genesis.ChainID)}
		r.writeEntry(entry{Publication: &publication{
			BlockRef: block, ReplicaIndex: replicaIndex, Branch: header.Branch, ReceivedMs: r.getElapsedMs(),
		}})
		isConnected, lastBlock = true, block
		headHeight = max(headHeight, header.Height)
		r.raiseLedgerHeight(header.Height)
		return nil
	}
	for wait.Sleep(ctx, replicaPollInterval) {
		// The stream resumes as a node's does.
		streamContext := ledgerhttp.WithKnownBlock(ctx, lastBlock, func() { isConnected = true })
		// FollowBlocks always ends with an error, and the next entry records that.
		_ = r.replicas[replicaIndex].FollowBlocks(streamContext, max(ledger.ComputeFinalHeight(headHeight), r.genesis.Start.Height), handleBlock)
		if isConnected {
			r.writeEntry(entry{Publication: &publication{
				BlockRef:     ledger.BlockRef{Height: r.ledgerHeight.Load()},
				ReplicaIndex: replicaIndex, ReceivedMs: r.getElapsedMs(), IsDisconnect: true,
			}})
		}
		isConnected = false
	}
}

func (r *recorder) raiseLedgerHeight(height uint64) {
	for current := r.ledgerHeight.Load(); current < height; current = r.ledgerHeight.Load() {
		r.ledgerHeight.CompareAndSwap(current, height)
	}
}

// pollReplica records the statuses from which the checker infers outages and changes of leader.
func (r *recorder) pollReplica(ctx context.Context, replicaIndex int) {
	for wait.Sleep(ctx, replicaPollInterval) {
		statusCode, body, err := getJSON(ctx, r.ledgerURLs[replicaIndex]+replicaPath)
		if isRefused := errors.Is(err, syscall.ECONNREFUSED); err == nil || isRefused {
			r.writeEntry(entry{Replica: &response{
				NodeIndex: replicaIndex, Path: replicaPath, ReceivedMs: r.getElapsedMs(), StatusCode: statusCode, Body: body,
				IsRefused: isRefused,
			}})
		}
	}
}

// fetchReplicaHashes leaves zero for a replica that serves no valid block at height.
func (r *recorder) fetchReplicaHashes(ctx context.Context, height uint64) []ledger.Hash {
	hashes := make([]ledger.Hash, len(r.replicas))
	for index, replica := range r.replicas {
		encoded, err := replica.GetBlock(ctx, height)
		if err != nil {
			continue
		}
		if block, err := ledger.DecodeBlock(encoded); err == nil {
			hashes[index] = block.ComputeHash(r.genesis.ChainID)
		}
	}
	return hashes
}
