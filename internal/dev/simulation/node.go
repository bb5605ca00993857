package simulation

import (
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// node is one machine: what survives a crash of its process.
type node struct {
	index int
	owner ledger.Address
	keys  []*ledger.PrivateKey
	// spareKeys are substitutes that the operator holds, but does not give to its process.
	spareKeys []*ledger.PrivateKey
	// snapshots is the disk, oldest first.
	snapshots []savedSnapshot
	// savedHeads is on the disk too.
	savedHeads resumption.Heads
	// process is nil after a crash.
	process *process
	nodeFaults
	// seesCompetingBranch selects the branch that the node's mirror follows while the ledger is split.
	seesCompetingBranch bool
	// mayLoseSeat is set once the owner has asked to leave, or a threshold has voted to expel it.
	mayLoseSeat bool
}

// nodeFaults is zero for a node that works.
type nodeFaults struct {
	mode                 faulty.Mode
	shardMode            faulty.ShardMode
	blockDelayMs         uint64
	isPartitioned        bool
	isLedgerDisconnected bool
	// hasLyingMirror means that the mirror drops submissions, and reports them and every batch as pending.
	hasLyingMirror bool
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

// startProcess starts a node from its newest snapshot, or else from a peer's, or else from genesis.
func (s *simulation) startProcess(node *node) {
	s.startProcessWithChain(node, s.loadChain(node))
}

func (s *simulation) loadChain(node *node) *replay.Chain {
	if len(node.snapshots) > 0 {
		return requireValue(replay.Restore(s.network.Exchange, node.snapshots[len(node.snapshots)-1].encoded))
	}
	if chain := s.loadPeerSnapshot(node); chain != nil {
		return chain
	}
	return requireValue(replay.New(s.network.Exchange))
}

func (s *simulation) startProcessWithChain(node *node, chain *replay.Chain) {
	config := controller.Config{Genesis: s.network.Exchange, Keys: node.keys, WaitForFinality: s.waitForFinality, SavedHeads: node.savedHeads}
	node.process = &process{
		simulation: s, node: node, controller: controller.New(config, chain),
		connections: make([]connection, s.nodeCountMax), submittedAtMs: map[uint64]uint64{},
	}
	engineConfig := delivery.Config{ChainID: s.network.ChainID, Profile: s.options.Profile, Verifier: s.verifier, Keys: node.listPublicKeys()}
	node.process.engine = delivery.New(engineConfig, node.process.controller.GetDeliveryView())
	node.process.reporter = resumption.New(resumption.Config{
		ChainID: s.network.ChainID, ProducerKey: s.ledger.producer.PublicKey(), Keys: node.keys, GetView: node.process.controller.GetResumptionView,
	})
	node.process.controller.SetPrices(s.traffic.prices)
	node.process.updateIdentity()
}

func (s *simulation) stopProcess(node *node) {
	if node.process != nil {
		node.savedHeads = node.process.controller.GetHeads()
	}
	node.process = nil
	s.updateConnections()
}
