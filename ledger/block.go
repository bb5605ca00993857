package ledger

import (
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/kaldera-market/kaldera/codec"
)

const (
	// includedTransactionBytesMin is the size of a transaction with one empty data operation.
	includedTransactionBytesMin = AddressSize + 9
	operationChunkLengthMax     = 4096
	// concurrentHashBytesMin is the size from which hashing a body takes longer than waking another core.
	concurrentHashBytesMin = 64 << 10
)

// IncludedTransaction is an executed transaction. The ledger has verified its signatures, so the
// block records only which keys of the sender's authority signed.
type IncludedTransaction struct {
	Transaction
	Signers SignerBitmap
}

// Block is a signed header and the transactions that it executed, in order.
type Block struct {
	Header
	Signature    Signature
	Transactions []IncludedTransaction
}

// CountOperations returns the number of operations in all of b's transactions.
func (b *Block) CountOperations() int {
	count := 0
	for index := range b.Transactions {
		count += len(b.Transactions[index].Operations)
	}
	return count
}

// Sign sets BodyHash and Signature and returns the wire form of b.
func (b *Block) Sign(chainID ChainID, producer *PrivateKey) []byte {
	body := b.encodeBody()
	b.BodyHash = b.hashBody(body)
	b.Signature = producer.Sign(b.computeSignedDigest(chainID))
	return b.encodeWithBody(body)
}

// Encode returns the wire form of a signed or decoded block.
func (b *Block) Encode() []byte { return b.encodeWithBody(b.encodeBody()) }

func (b *Block) encodeWithBody(body []byte) []byte {
	buffer := b.appendTo(make([]byte, 0, SignedHeaderBytesMax+len(body)))
	return codec.AppendBytes(append(buffer, b.Signature[:]...), body)
}

func (b *Block) encodeBody() []byte {
	body := codec.AppendCount(make([]byte, 0, 64*len(b.Transactions)+1), len(b.Transactions))
	var transaction []byte
	for index := range b.Transactions {
		included := &b.Transactions[index]
		if b.Version() == Version1 {
			body = included.AppendTo(body)
		} else {
			transaction = included.AppendTo(transaction[:0])
			body = codec.AppendBytes(body, transaction)
		}
		body = included.Signers.appendTo(body)
	}
	return body
}

func (h *Header) hashBody(body []byte) Hash {
	if h.Version() == Version1 {
		return sha256.Sum256(body)
	}
	return ComputeMerkleRoot(newBodyTree(body).leafHashes)
}

// DecodeBlock decodes a block and checks its body against BodyHash. The caller checks Parent and
// Signature. Data payloads alias encoded.
func DecodeBlock(encoded []byte) (*Block, error) {
	block, body, err := splitBlock(encoded)
	if err != nil {
		return nil, err
	}
	if err := block.decodeBody(body); err != nil {
		return nil, fmt.Errorf("decode body of block %d: %w", block.Height, err)
	}
	return block, nil
}

// splitBlock returns a block without its transactions, and its encoded body.
func splitBlock(encoded []byte) (*Block, []byte, error) {
	block := new(Block)
	reader := codec.NewReader(encoded)
	block.readSignedHeader(reader)
	body := reader.ReadBytes("block body", BlockBytesMax)
	if err := reader.Finish(); err != nil {
		return nil, nil, fmt.Errorf("decode block: %w", err)
	}
	return block, body, nil
}

func (b *Block) decodeBody(body []byte) error {
	var actual Hash
	var hashing sync.WaitGroup
	if hashBody := func() { actual = b.hashBody(body) }; len(body) >= concurrentHashBytesMin {
		hashing.Go(hashBody)
	} else {
		hashBody()
	}
	err := b.decodeTransactions(body)
	hashing.Wait()
	if actual != b.BodyHash {
		return newBodyHashError(actual, b.BodyHash)
	}
	return err
}

func newBodyHashError(actual, expected Hash) error {
	return fmt.Errorf("%w: body has hash %s, but the header names %s", codec.ErrMalformed, actual, expected)
}

func (b *Block) decodeTransactions(body []byte) error {
	reader := codec.NewReader(body)
	count := reader.ReadCount("transactions", min(len(body)/includedTransactionBytesMin, OperationsPerBlockMax))
	b.Transactions = make([]IncludedTransaction, count)
	arena := operationArena{chunkLength: min(count, operationChunkLengthMax)}
	operationCount := 0
	for index := 0; index < count && reader.Err() == nil; index++ {
		included := &b.Transactions[index]
		if b.Version() == Version1 {
			included.readFromBodyV1(reader, &arena)
		} else {
			included.readFromBodyV2(reader, &arena)
		}
		operationCount += len(included.Operations)
		if operationCount > OperationsPerBlockMax {
			reader.Failf("block has more than %d operations", OperationsPerBlockMax)
		}
	}
	return reader.Finish()
}

func (t *IncludedTransaction) readFromBodyV1(reader *codec.Reader, arena *operationArena) {
	t.readFrom(reader, arena)
	if t.RequiresHeaderV2() {
		reader.Failf("transaction requires header version %d, but the block has version %d", Version2, Version1)
	}
	t.Signers.readFrom(reader)
}

func (t *IncludedTransaction) readFromBodyV2(reader *codec.Reader, arena *operationArena) {
	size := reader.ReadCount("transaction", TransactionBytesMax)
	lengthBefore := reader.Len()
	t.readFrom(reader, arena)
	if actual := lengthBefore - reader.Len(); actual != size {
		reader.Failf("transaction has %d bytes, but its length prefix is %d", actual, size)
	}
	t.Signers.readFrom(reader)
}
