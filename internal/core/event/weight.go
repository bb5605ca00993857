package event

// WeightBytes is the unit of Block.ComputeWeight.
const WeightBytes = 150

// ComputeWeight estimates the memory of b in units of WeightBytes.
func (b *Block) ComputeWeight() int {
	return 16 + len(b.Source.Transactions) + b.OperationCount + len(b.Orders)
}
