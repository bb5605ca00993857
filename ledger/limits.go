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
	// OperationBytesMin is the least that the producer counts for an operation toward BlockBytesMax. It keeps
	// a block to 131,072 operations, which a follower with two cores can apply within the interval.
	OperationBytesMin = 256
	// OperationsPerBlockMax caps the operations of a decodable block. Earlier producers counted 64 bytes.
	OperationsPerBlockMax = BlockBytesMax / 64
)

// ComputeFinalHeight returns the highest final height of a chain whose head is at headHeight.
func ComputeFinalHeight(headHeight uint64) uint64 {
	return max(headHeight, FinalityDepth) - FinalityDepth
}
