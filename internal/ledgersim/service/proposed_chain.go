package service

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func (m stateMachine) ListHeads() (heads consensus.Heads) {
	tip := m.feed.GetTip()
	for _, block := range tip[max(0, len(tip)-ledgerapi.SignedHeadsMax):] {
		heads = append(heads, consensus.NewBlock(&block.Header, block.Hash))
	}
	return heads
}

func (m stateMachine) LoadChain(tail []*raftpb.Entry) (consensus.Chain, error) {
	tip, _, err := m.extendTip(tail)
	if err != nil {
		return consensus.Chain{}, err
	}
	chain := m.describeChain(tip)
	if !m.directory.HasEntry(datadir.DevelopmentFileName) { // A devnet starts its nodes only after its ledger.
		chain.ExpectsCustody = len(m.listCustodyCandidates()) > 0
		chain.Custody, err = m.loadCustody()
	}
	return chain, err
}

// describeChain returns the chain that ends with tip, without Custody.
func (r *replica) describeChain(tip feed.Tip) consensus.Chain {
	findHash := func(height uint64) (ledger.Hash, error) {
		header, err := r.feed.LoadHeader(tip, height)
		return header.ComputeHash(r.genesis.ChainID), err
	}
	return consensus.Chain{Head: consensus.NewBlock(&tip.GetHead().Header, tip.GetHead().Hash), FindHash: findHash}
}

// extendTip returns the tip that the chain has once tail is applied, and the forks in tail.
func (r *replica) extendTip(tail []*raftpb.Entry) (_ feed.Tip, forks []ledgerapi.Fork, _ error) {
	tip := r.feed.GetTip()
	for _, entry := range tail {
		if len(entry.Data) == 0 || entry.GetType() != raftpb.EntryNormal {
			continue
		}
		logged, err := decodeCommand(entry.Data)
		if err != nil {
			return nil, nil, err
		}
		branch, err := wrapBlocks(r.genesis.ChainID, logged.Branch)
		if err != nil {
			return nil, nil, err
		}
		if len(branch) > 0 {
			if !slices.ContainsFunc(tip, func(block *ledgersim.Block) bool { return block.Hash == branch[0].Parent }) {
				return nil, nil, fmt.Errorf("block %d in Raft entry %d belongs to another branch than the directory's chain; to keep that chain, "+
					"delete raft/ and recover again", branch[0].Height, entry.GetIndex())
			}
			tip = slices.Concat(tip[:branch[0].Height-tip[0].Height], branch) // The store lacks these blocks, so all are kept.
		}
		if logged.Fork != nil {
			forks = append(forks, *logged.Fork)
		}
	}
	return tip, forks, nil
}
