package ledger

// Consensus rules that every ledger user may rely on.
const (
	// DefaultIntervalMs is the time between the blocks of ProfileStandard.
	DefaultIntervalMs = 3000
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
	// BlockBytesMax caps the encoded body of a decodable block.
	BlockBytesMax = 32 << 20
	// DefaultBlockBytesMax is the BlockBytesMax of ProfileStandard. Such a block
	// reaches 100 nodes on 100 Mbit/s links within the interval.
	DefaultBlockBytesMax = 4 << 20
	// OperationBytesMin is that of ProfileStandard. It keeps a block
	// of the default size to 87,381 operations, which a follower with two cores can apply within the interval.
	OperationBytesMin = 48
	// OperationsPerBlockMax caps the operations of a decodable block.
	OperationsPerBlockMax = BlockBytesMax / 64
)

// ComputeFinalHeight returns the highest final height of a chain whose head is at headHeight.
func ComputeFinalHeight(headHeight uint64) uint64 {
	return max(headHeight, FinalityDepth) - FinalityDepth
}
