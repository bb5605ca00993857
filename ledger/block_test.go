package ledger

import (
	"slices"
	"strings"
	"testing"
)

func TestDecodeBlockBoundsTheOperationCount(t *testing.T) {
	full := IncludedTransaction{Transaction: Transaction{Operations: make([]Operation, OperationsMax)}}
	block := Block{Transactions: slices.Repeat([]IncludedTransaction{full}, OperationsPerBlockMax/OperationsMax)}
	producer := NewPrivateKey(Seed{})
	if _, err := DecodeBlock(block.Sign("test", producer)); err != nil {
		t.Fatal(err)
	}
	block.Transactions = append(block.Transactions, IncludedTransaction{Transaction: Transaction{Operations: []Operation{{}}}})
	if _, err := DecodeBlock(block.Sign("test", producer)); err == nil || !strings.Contains(err.Error(), "524288 operations") {
		t.Errorf("error is %v, expected one that names the maximum", err)
	}
}
