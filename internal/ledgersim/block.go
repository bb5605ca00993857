package ledgersim

import "github.com/kaldera-market/kaldera/ledger"

// Block is a signed block. It is immutable.
type Block struct {
	ledger.Header
	Hash ledger.Hash
	// Encoded is the input of ledger.DecodeBlock.
	Encoded []byte
	// AuthorityAccounts holds each account with an explicit authority that the block changed, as it
	// was after the block. It is set only in blocks that a Ledger returns.
	AuthorityAccounts []ledger.Account
}

// WrapBlock returns the Block of an encoded block. It decodes only the header and verifies nothing.
func WrapBlock(chainID ledger.ChainID, encoded []byte) (*Block, error) {
	header, err := ledger.DecodeHeader(encoded)
	if err != nil {
		return nil, err
	}
	return &Block{Header: header, Hash: header.ComputeHash(chainID), Encoded: encoded}, nil
}

// VerifyBlock decodes a block and checks its body hash and the producer's signature.
func VerifyBlock(
	chainID ledger.ChainID, producer ledger.Producer, encoded []byte,
) (*Block, []ledger.IncludedTransaction, error) {
	decoded, err := ledger.DecodeBlock(encoded)
	if err != nil {
		return nil, nil, err
	}
	header, err := ledger.VerifyHeader(encoded, chainID, producer)
	if err != nil {
		return nil, nil, err
	}
	return &Block{Header: header, Hash: header.ComputeHash(chainID), Encoded: encoded}, decoded.Transactions, nil
}

// Ref returns the height and hash of b.
func (b *Block) Ref() ledger.BlockRef { return ledger.BlockRef{Height: b.Height, Hash: b.Hash} }

func signBlock(chainID ledger.ChainID, producer *ledger.PrivateKey, header ledger.Header, entries []*entry) *Block {
	block := ledger.Block{Header: header, Transactions: make([]ledger.IncludedTransaction, len(entries))}
	for index, included := range entries {
		block.Transactions[index] = included.IncludedTransaction
	}
	encoded := block.Sign(chainID, producer)
	return &Block{Header: block.Header, Hash: block.ComputeHash(chainID), Encoded: encoded}
}
