package simulation

import (
	"bytes"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/proof"
	"github.com/kaldera-market/kaldera/protocol"
)

// snapshotOffer is a snapshot and the blocks that are meant to prove it.
type snapshotOffer struct {
	savedSnapshot
	certificate *api.Certificate
}

// loadPeerSnapshot asks the reachable peers in random order, and returns the first snapshot that verifies, or nil.
func (s *simulation) loadPeerSnapshot(loader *node) *replay.Chain {
	verifier := proof.NewVerifier(s.network.Exchange)
	for _, index := range s.random.Perm(len(s.nodes)) {
		peer := s.nodes[index]
		if peer.process == nil || peer.process.isPaused || peer.isPartitioned != loader.isPartitioned {
			continue
		}
		offer := s.requestSnapshot(peer, loader)
		if offer.certificate == nil {
			continue
		}
		if _, err := verifier.VerifyCheckpoint(offer.Checkpoint, offer.certificate); err != nil {
			s.result.Counts["peer_snapshots_refused"]++
			continue
		}
		s.result.Counts["peer_snapshots_loaded"]++
		return requireValue(replay.Restore(s.network.Exchange, offer.encoded))
	}
	return nil
}

// loadCertifiedChain starts from the node's newest certified snapshot up to heightMax, or else from genesis, as
// snapshot.Store.LoadCertifiedChain does.
func (p *process) loadCertifiedChain(heightMax uint64) *replay.Chain {
	for _, saved := range slices.Backward(p.node.snapshots) {
		if saved.Height <= heightMax && p.ledger.findCertificate(saved.Checkpoint) != nil {
			return requireValue(replay.Restore(p.network.Exchange, saved.encoded))
		}
	}
	return requireValue(replay.New(p.network.Exchange))
}

// requestSnapshot returns peer's newest certified snapshot, or the coalition's false one.
func (s *simulation) requestSnapshot(peer, loader *node) snapshotOffer {
	if forged := s.coalition.falseSnapshot; forged.encoded != nil && s.coalition.hasMember(peer) && !s.coalition.hasMember(loader) {
		return snapshotOffer{forged, s.forgeCertificate(forged.Checkpoint, peer.keys[0])}
	}
	for _, saved := range slices.Backward(peer.snapshots) {
		if certificate := s.ledger.findCertificate(saved.Checkpoint); certificate != nil {
			return snapshotOffer{saved, certificate}
		}
	}
	return snapshotOffer{}
}

// findCertificate returns the first final block that holds checkpoint, from whatever sender, or nil.
func (l *baseLedger) findCertificate(checkpoint protocol.Checkpoint) *api.Certificate {
	data := protocol.EncodeCheckpointData(checkpoint)
	for height := checkpoint.Height + 1; height <= ledger.ComputeFinalHeight(l.Head().Height); height++ {
		if bytes.Contains(l.blocks[height].Encoded, data) {
			return l.buildCertificate(height)
		}
	}
	return nil
}

func (l *baseLedger) buildCertificate(height uint64) *api.Certificate {
	certificate := &api.Certificate{Block: l.blocks[height].Encoded}
	for _, descendant := range l.blocks[height+1:][:ledger.FinalityDepth] {
		certificate.Descendants = append(certificate.Descendants, descendant.Encoded)
	}
	return certificate
}

// offerFalseSnapshot builds a state in which the coalition has a deposit that it never made, publishes its hash from
// every member's account, and makes target start with an empty disk.
func (s *simulation) offerFalseSnapshot(target *node) {
	author, state := s.coalition.members[0], exchange.New(s.network.Exchange)
	if len(author.snapshots) > 0 {
		state = requireValue(exchange.Restore(s.network.Exchange, author.snapshots[len(author.snapshots)-1].encoded))
	}
	genuine := s.ledger.blocks[state.Checkpoint().Height+1]
	deposit := ledger.Transfer{To: s.network.Custody, Coin: s.network.Ledger.Coins[0].Symbol, Amount: traderBalance}
	block := newForgedBlock(genuine.Header, author.owner, ledger.Operation{Transfer: &deposit})
	requireValue(state.Apply(exchange.PrepareBlock(block, s.network.Custody), genuine.Hash))
	s.coalition.falseSnapshot = savedSnapshot{state.Checkpoint(), state.EncodeSnapshot()}
	for _, member := range s.coalition.members {
		s.traffic.addTransaction(s.network.OwnerKey(member.index), []ledger.Operation{{Data: protocol.EncodeCheckpointData(state.Checkpoint())}})
	}
	target.snapshots = nil
	s.stopProcess(target)
}

func newForgedBlock(header ledger.Header, sender ledger.Address, operation ledger.Operation) *ledger.Block {
	included := ledger.IncludedTransaction{Transaction: ledger.Transaction{Sender: sender, Operations: []ledger.Operation{operation}}}
	included.Signers.Add(0)
	return &ledger.Block{Header: header, Transactions: []ledger.IncludedTransaction{included}}
}

// forgeCertificate plays a lying mirror. It returns the real block in which a member published checkpoint,
// a real header with a false body, or a false chain that key has signed.
func (s *simulation) forgeCertificate(checkpoint protocol.Checkpoint, key *ledger.PrivateKey) *api.Certificate {
	if s.drawPercent(33) {
		return s.ledger.findCertificate(checkpoint)
	}
	height := ledger.ComputeFinalHeight(s.ledger.Head().Height)
	certificate := s.ledger.buildCertificate(height)
	block := newForgedBlock(s.ledger.blocks[height].Header, s.network.Custody, ledger.Operation{Data: protocol.EncodeCheckpointData(checkpoint)})
	if s.drawPercent(50) {
		certificate.Block = block.Encode()
		return certificate
	}
	certificate.Block = block.Sign(s.network.ChainID, key)
	for index := range certificate.Descendants {
		block = &ledger.Block{Header: ledger.Header{Height: block.Height + 1, Parent: block.ComputeHash(s.network.ChainID)}}
		certificate.Descendants[index] = block.Sign(s.network.ChainID, key)
	}
	return certificate
}
