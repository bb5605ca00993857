package main

import (
	"iter"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// finalChain indexes the ledger's final blocks, which are the reference for every check.
type finalChain struct {
	lastHeight uint64
	// hashes[h] is the hash of block h, and authorities[h] is custody's authority after it.
	hashes       []ledger.Hash
	authorities  []*ledger.Authority
	transactions map[ledger.Hash]finalTransaction
	// batches holds custody's transactions in sequence.
	batches []finalTransaction
	// payments holds the transfers out of custody. An unreadable memo has the zero id.
	payments map[protocol.PayoutID][]payment
	// paymentCounts[h] is the number of payments in block h.
	paymentCounts map[uint64]int
}

type finalTransaction struct {
	*ledger.IncludedTransaction
	height uint64
}

type payment struct {
	ledger.Transfer
	height        uint64
	transactionID ledger.Hash
}

func indexChain(source *record) finalChain {
	chain := finalChain{
		lastHeight:    uint64(len(source.blocks) - 1),
		transactions:  map[ledger.Hash]finalTransaction{},
		payments:      map[protocol.PayoutID][]payment{},
		paymentCounts: map[uint64]int{},
	}
	authority := source.Authority
	for _, block := range source.blocks {
		for index := range block.Transactions {
			transaction := finalTransaction{&block.Transactions[index], block.Height}
			id := transaction.ComputeID(source.Genesis.ChainID)
			chain.transactions[id] = transaction
			if transaction.Sender != source.Genesis.Custody.Address {
				continue
			}
			chain.batches = append(chain.batches, transaction)
			for _, operation := range transaction.Operations {
				if operation.Authority != nil {
					authority = operation.Authority
				} else if operation.Transfer != nil {
					memo, _ := protocol.ParsePayoutMemo(operation.Transfer.Memo)
					chain.payments[memo.ID] = append(chain.payments[memo.ID], payment{*operation.Transfer, block.Height, id})
					chain.paymentCounts[block.Height]++
				}
			}
		}
		chain.hashes = append(chain.hashes, block.ComputeHash(source.Genesis.ChainID))
		chain.authorities = append(chain.authorities, authority)
	}
	return chain
}

func (c *finalChain) hasBlock(height uint64, hash ledger.Hash) bool {
	return height <= c.lastHeight && c.hashes[height] == hash
}

// isOrphan reports whether the chain has a different block at height.
func (c *finalChain) isOrphan(height uint64, hash ledger.Hash) bool {
	return height <= c.lastHeight && c.hashes[height] != hash
}

// decodeOperations yields the exchange operations of type T in the final blocks, in no particular order.
func decodeOperations[T protocol.Operation](c *checker) iter.Seq2[finalTransaction, T] {
	return func(yield func(finalTransaction, T) bool) {
		for _, final := range c.transactions {
			for _, operation := range final.Operations {
				decoded, _ := protocol.DecodeOperation(operation.Data)
				if typed, isMatch := decoded.(T); isMatch && !yield(final, typed) {
					return
				}
			}
		}
	}
}
