package ledger

// The start of a payload that declares its weight: format version, optionally a kind byte and the address of a delegating
// account, then the kind byte and two counts. The ledger reads nothing else of any payload.
const (
	weightedFormatVersion = 1
	delegatedKind         = 0x0b
	weightedKind          = 0x0f
)

// ComputeWeight returns what a data operation with payload counts toward the caps on operations: the sum of the counts
// that it declares, and at least 1. So many small items in one payload cost what they would as separate operations.
func ComputeWeight(payload []byte) int {
	kindOffset := 1
	if len(payload) > kindOffset && payload[kindOffset] == delegatedKind {
		kindOffset += 1 + AddressSize
	}
	if len(payload) < kindOffset+3 || payload[0] != weightedFormatVersion || payload[kindOffset] != weightedKind {
		return 1
	}
	return max(1, int(payload[kindOffset+1])+int(payload[kindOffset+2]))
}

// SumWeights returns the total weight of operations. One that is not a data operation has weight 1.
func SumWeights(operations []Operation) int {
	weight := 0
	for index := range operations {
		weight += ComputeWeight(operations[index].Data)
	}
	return weight
}
