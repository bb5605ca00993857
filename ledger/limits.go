package ledger

// Consensus rules that every ledger user may rely on.
const (
	// FormatVersion is the first byte of an encoded block or signed transaction.
	FormatVersion = 1
	// FinalityDepth is the number of descendants that make a block final.
	FinalityDepth = 2
	// TransfersPerBlockMax caps the transfer operations in one block, and so in one transaction.
	TransfersPerBlockMax = 500
	// OperationsMax caps the operations in one transaction.
	OperationsMax = 2048
	// AuthorityKeysMax caps the keys in one authority.
	AuthorityKeysMax = 128
	// LaneCount is the number of independent sequence numbers that an account has.
	LaneCount = 4
	// ChainIDBytesMax caps the length of a chain id.
	ChainIDBytesMax = 64
	// CoinBytesMax caps the length of a coin symbol.
	CoinBytesMax = 12
	// MemoBytesMax caps the length of a transfer's memo.
	MemoBytesMax = 2048
	// DataBytesMax caps the payload of a data operation.
	DataBytesMax = 4096
	// TransactionBytesMax caps an encoded transaction, without its signatures.
	TransactionBytesMax = 256 << 10
	// BlockBytesMax caps an encoded block body.
	BlockBytesMax = 32 << 20
	// OperationBytesMin is the least that an operation counts toward BlockBytesMax. Every follower
	// decodes each operation, so a block must not hold millions of two-byte ones.
	OperationBytesMin = 64
	// OperationsPerBlockMax caps the operations in one block.
	OperationsPerBlockMax = BlockBytesMax / OperationBytesMin
)

// ComputeFinalHeight returns the highest final height of a chain whose head is at headHeight.
func ComputeFinalHeight(headHeight uint64) uint64 {
	return max(headHeight, FinalityDepth) - FinalityDepth
}
