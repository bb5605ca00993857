package exchange

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// computeHash returns the state hash. It commits to the genesis, the block and every field that a
// snapshot encodes. Everything else in a State is derived from those fields.
func (s *State) computeHash() ledger.Hash {
	return ledger.ComputeDigest(protocol.StateDigestKind, s.chainID, s.listHashFields()...)
}

// listHashFields returns the preimage of the state hash. Balance proofs fix the order of the first five fields, and protocol.ListingsHashField.
func (s *State) listHashFields() [][]byte {
	var accountsRoot, ordersRoot, controlsRoot, outboxHash, registryHash ledger.Hash
	// Each tree uses every core for its wide levels, and the others fill the cores during its narrow ones.
	dense.RunTasks(s.accounts.tree.EstimateDirtyCount(),
		func() { accountsRoot = s.accounts.computeRoot(s.HasCheckpoints()) },
		func() { ordersRoot = s.book.ComputeRoot() },
		func() { controlsRoot = s.controls.computeRoot() },
		func() { outboxHash, registryHash = s.outbox.ComputeHash(), s.registry.ComputeHash() })
	fields := [][]byte{
		s.genesisHash[:], codec.AppendUint(nil, s.checkpoint.Height), s.checkpoint.BlockHash[:], s.appendScalars(nil),
		accountsRoot[:], ordersRoot[:], outboxHash[:], registryHash[:],
	}
	if s.getRules().HasExtendedEncoding {
		fields = append(fields, s.appendExtension(controlsRoot[:]))
	}
	if s.getRules().HasListings {
		digest := s.registry.GetListingsDigest()
		fields = append(fields, digest[:])
	}
	return fields
}

// appendScalars appends the counters and the theft evidence.
func (s *summary) appendScalars(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, s.orderCount), s.tradeCount), s.operationCount)
	buffer = codec.AppendBool(buffer, s.theft != nil)
	if s.theft == nil {
		return buffer
	}
	buffer = append(codec.AppendUint(buffer, s.theft.Height), s.theft.TransactionID[:]...)
	buffer = codec.AppendCount(buffer, len(s.theft.Signers))
	for _, signer := range s.theft.Signers {
		buffer = append(buffer, signer[:]...)
	}
	return buffer
}

func (s *summary) readScalars(reader *codec.Reader) {
	s.orderCount, s.tradeCount, s.operationCount = reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
	if !reader.ReadBool() {
		return
	}
	s.theft = &event.Theft{Height: reader.ReadUint()}
	reader.ReadFixed(s.theft.TransactionID[:])
	for range reader.ReadCount("theft signers", protocol.SignersMax) {
		var signer ledger.Address
		reader.ReadFixed(signer[:])
		s.theft.Signers = append(s.theft.Signers, signer)
	}
}
