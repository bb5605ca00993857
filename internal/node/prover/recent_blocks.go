package prover

import (
	"slices"
	"sync/atomic"

	"github.com/kaldera-market/kaldera/ledger"
)

// Bounds on RecentBlocks. What it lacks, the ledger has.
const (
	// recentBlocksMin keeps a block of any size until the first batch that can commit to its outcomes.
	recentBlocksMin = ledger.FinalityDepth + 2
	recentBlocksMax = 1024
	recentBytesMax  = 16 << 20
	// operationOverheadBytes estimates the memory of a decoded operation and its share of a transaction.
	operationOverheadBytes = 256
)

// RecentBlock is a block that the node has applied. It is immutable.
type RecentBlock struct {
	*ledger.Block
	Hash ledger.Hash
	// SignedHeader is the result of EncodeHeader.
	SignedHeader []byte
	sizeBytes    int
}

// Branch is consecutive blocks that end with the node's head. It is immutable.
type Branch []*RecentBlock

// RecentBlocks holds the newest blocks. The zero value is ready for one writer and any number of readers.
type RecentBlocks struct{ branch atomic.Pointer[Branch] }

// GetBranch returns the current blocks.
func (r *RecentBlocks) GetBranch() Branch {
	if branch := r.branch.Load(); branch != nil {
		return *branch
	}
	return nil
}

// AddBlock makes block the head. Forks, gaps and repeats are all allowed.
func (r *RecentBlocks) AddBlock(block *ledger.Block, hash ledger.Hash) {
	added := &RecentBlock{Block: block, Hash: hash, SignedHeader: block.EncodeHeader(), sizeBytes: estimateMemory(block)}
	ancestors := r.GetBranch()
	ancestors = ancestors[:1+slices.IndexFunc(ancestors, func(kept *RecentBlock) bool { return kept.Hash == block.Parent })]
	sizeBytes := added.sizeBytes
	for _, kept := range ancestors {
		sizeBytes += kept.sizeBytes
	}
	for len(ancestors) >= recentBlocksMax || (len(ancestors) >= recentBlocksMin && sizeBytes > recentBytesMax) {
		sizeBytes, ancestors = sizeBytes-ancestors[0].sizeBytes, ancestors[1:]
	}
	r.branch.Store(new(slices.Concat(ancestors, Branch{added})))
}

func estimateMemory(block *ledger.Block) (sizeBytes int) {
	for index := range block.Transactions {
		for _, operation := range block.Transactions[index].Operations {
			sizeBytes += operationOverheadBytes + len(operation.Data)
			if operation.Transfer != nil {
				sizeBytes += 2 * len(operation.Transfer.Memo)
			} else if operation.Authority != nil {
				sizeBytes += operationOverheadBytes * len(operation.Authority.Keys)
			}
		}
	}
	return sizeBytes
}

// GetHead returns the newest block, or nil.
func (b Branch) GetHead() *RecentBlock {
	if len(b) == 0 {
		return nil
	}
	return b[len(b)-1]
}

// GetBlock returns the block at height, or nil.
func (b Branch) GetBlock(height uint64) *RecentBlock {
	if len(b) == 0 || height < b[0].Height || height > b.GetHead().Height {
		return nil
	}
	return b[height-b[0].Height]
}

// FindSequence returns the transaction that used a sequence number of sender's lane, and the height of its block.
func (b Branch) FindSequence(sender ledger.Address, lane uint8, sequence uint64) (_ *ledger.Transaction, height uint64) {
	for _, block := range slices.Backward(b) {
		for index := range block.Transactions {
			if candidate := &block.Transactions[index]; candidate.Sequence == sequence && candidate.Lane == lane && candidate.Sender == sender {
				return &candidate.Transaction, block.Height
			}
		}
	}
	return nil, 0
}

// listSignedHeaders returns count headers from height on, or nil if b lacks one.
func (b Branch) listSignedHeaders(height uint64, count int) (signedHeaders [][]byte) {
	for offset := range uint64(count) {
		block := b.GetBlock(height + offset)
		if block == nil {
			return nil
		}
		signedHeaders = append(signedHeaders, block.SignedHeader)
	}
	return signedHeaders
}
