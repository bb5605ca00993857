package simulation

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/internal/replica"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// node is one machine: what survives a crash of its process.
type node struct {
	index int
	owner ledger.Address
	keys  []*ledger.PrivateKey
	// snapshots is the disk, oldest first.
	snapshots []savedSnapshot
	// process is nil after a crash.
	process *process
	nodeFaults
	// seesRivalBranch selects the branch that the node's mirror follows while the ledger is split.
	seesRivalBranch bool
	// mayLoseSeat is set once the owner has asked to leave, or a threshold has voted to expel it.
	mayLoseSeat bool
}

// nodeFaults is zero for a node that works.
type nodeFaults struct {
	mode           faulty.Mode
	blockDelayMs   uint64
	isPartitioned  bool
	isLedgerCutOff bool
}

type savedSnapshot struct {
	protocol.Checkpoint
	encoded []byte
}

func (s *simulation) addNode() *node {
	index := len(s.nodes)
	added := &node{index: index, owner: s.network.OwnerKey(index).Address(), keys: []*ledger.PrivateKey{s.network.SigningKey(index)}}
	s.nodes = append(s.nodes, added)
	return added
}

// getWeight returns the weight of n's keys in authority.
func (n *node) getWeight(authority *ledger.Authority) (weight uint64) {
	for _, key := range n.keys {
		if index, found := authority.FindKey(key.PublicKey()); found {
			weight += authority.Keys[index].Weight
		}
	}
	return weight
}

// startProcess starts a node from its newest snapshot, or else from a peer's, or else from genesis.
func (s *simulation) startProcess(node *node) {
	var chain *replay.Chain
	if len(node.snapshots) > 0 {
		chain = requireValue(replay.Restore(s.network.Exchange, node.snapshots[len(node.snapshots)-1].encoded))
	} else if chain = s.loadPeerSnapshot(node); chain == nil {
		chain = requireValue(replay.New(s.network.Exchange))
	}
	s.startProcessWithChain(node, chain)
}

func (s *simulation) startProcessWithChain(node *node, chain *replay.Chain) {
	config := replica.Config{Genesis: s.network.Exchange, Keys: node.keys, WaitForFinality: s.waitForFinality}
	node.process = &process{
		simulation: s, node: node, replica: replica.New(config, chain),
		relayStream: new(stream), connections: make([]connection, s.nodeCountMax), submittedAtMs: map[uint64]uint64{},
	}
	node.process.replica.SetPrices(s.traffic.prices)
	node.process.updateIdentity()
}

func (s *simulation) stopProcess(node *node) {
	node.process = nil
	s.updateConnections()
}

// loadPeerSnapshot returns a random reachable peer's newest snapshot if a majority attests it, or nil.
func (s *simulation) loadPeerSnapshot(loader *node) *replay.Chain {
	peers := slices.DeleteFunc(slices.Clone(s.nodes), func(peer *node) bool {
		return peer.process == nil || peer.process.isPaused || peer.isPartitioned != loader.isPartitioned
	})
	if len(peers) == 0 {
		return nil
	}
	offered := peers[s.random.IntN(len(peers))].snapshots
	if len(offered) == 0 {
		return nil
	}
	chain := requireValue(replay.Restore(s.network.Exchange, offered[len(offered)-1].encoded))
	var attestations []protocol.Attestation
	for _, peer := range peers {
		checkpoint, _ := peer.process.replica.GetCheckpoint(chain.Head().Height)
		attestation, _ := peer.process.replica.GetAttestor().SignCheckpoint(checkpoint)
		attestations = append(attestations, attestation)
	}
	authority := s.ledger.GetAccount(s.network.Custody).Authority
	if replica.VerifyMajority(s.network.ChainID, chain.Head(), authority, attestations) != nil {
		return nil
	}
	s.result.Counts["peer_snapshots_loaded"]++
	return chain
}
