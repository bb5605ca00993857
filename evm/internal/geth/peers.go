package geth

import (
	"context"
	"fmt"
	"math/big"
	"net/url"
	"slices"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

// FollowChain imports the blocks of source that c lacks, and takes its fork choice. It does not support the Amsterdam rules.
func (c *Consensus) FollowChain(ctx context.Context, source *Consensus) error {
	var records []*blockRecord
	for hash := source.head.Hash(); ; {
		// geth writes a block before its state.
		if _, err := c.BalanceAtHash(ctx, common.Address{}, hash); err == nil {
			break
		}
		block, err := source.BlockByHash(ctx, hash)
		if err != nil {
			return fmt.Errorf("fetch block %s: %w", hash, err)
		}
		payload := engine.BlockToExecutableData(block, new(big.Int), nil, nil).ExecutionPayload
		records, hash = append(records, &blockRecord{Payload: payload, Requests: []hexutil.Bytes{}, FinalizedHash: c.finalized.Hash()}), block.ParentHash()
	}
	for _, record := range slices.Backward(records) {
		if err := c.importBlock(ctx, record); err != nil {
			return err
		}
	}
	c.head, c.finalized = source.head, source.finalized
	return c.updateForkChoice(ctx)
}

// AddPeer makes c's geth exchange transactions with that of peer. Both need Options.PeerPort.
func (c *Consensus) AddPeer(ctx context.Context, peer *Consensus) error {
	var info struct{ Enode, ListenAddr string }
	if err := peer.Client.Client().CallContext(ctx, &info, "admin_nodeInfo"); err != nil {
		return err
	}
	record, err := url.Parse(info.Enode)
	if err != nil {
		return err
	}
	record.Host = info.ListenAddr
	return c.Client.Client().CallContext(ctx, nil, "admin_addPeer", record.String())
}
