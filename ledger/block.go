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

// Header is the part of a block that its hash covers directly.
type Header struct {
	Height uint64
	Parent Hash
	// TimestampMs is the producer's clock in Unix milliseconds. It never decreases along a chain.
	TimestampMs uint64
	// Branch counts the forks before this block. It makes a replacement differ from the block that
	// it replaces even when both hold the same transactions. After a recovery with a clock ahead, it
	// continues from a higher multiple of 2^32.
	Branch uint64
	// BodyHash is the SHA-256 of the encoded transactions and their signers.
	BodyHash Hash
}

// ComputeHash returns the block hash, which the producer signs.
func (h *Header) ComputeHash(chainID ChainID) Hash {
	return ComputeDigest("ledger/block", chainID, h.appendTo(make([]byte, 0, 128)))
}

func (h *Header) appendTo(buffer []byte) []byte {
	buffer = append(codec.AppendUint(append(buffer, FormatVersion), h.Height), h.Parent[:]...)
	buffer = codec.AppendUint(codec.AppendUint(buffer, h.TimestampMs), h.Branch)
	return append(buffer, h.BodyHash[:]...)
}

func (h *Header) readFrom(reader *codec.Reader) {
	reader.ReadVersion("block", FormatVersion)
	h.Height = reader.ReadUint()
	reader.ReadFixed(h.Parent[:])
	h.TimestampMs = reader.ReadUint()
	h.Branch = reader.ReadUint()
	reader.ReadFixed(h.BodyHash[:])
}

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
	b.BodyHash = sha256.Sum256(body)
	b.Signature = producer.Sign(b.ComputeHash(chainID))
	return b.encodeWithBody(body)
}

// Encode returns the wire form of a signed or decoded block.
func (b *Block) Encode() []byte { return b.encodeWithBody(b.encodeBody()) }

func (b *Block) encodeWithBody(body []byte) []byte {
	buffer := b.appendTo(make([]byte, 0, 192+len(body)))
	return codec.AppendBytes(append(buffer, b.Signature[:]...), body)
}

func (b *Block) encodeBody() []byte {
	body := codec.AppendCount(make([]byte, 0, 64*len(b.Transactions)+1), len(b.Transactions))
	for index := range b.Transactions {
		included := &b.Transactions[index]
		body = included.Signers.appendTo(included.AppendTo(body))
	}
	return body
}

// DecodeHeader decodes the header at the start of an encoded block and ignores the rest.
func DecodeHeader(encoded []byte) (Header, error) {
	var header Header
	reader := codec.NewReader(encoded)
	header.readFrom(reader)
	if reader.Err() != nil {
		return Header{}, fmt.Errorf("decode block header: %w", reader.Err())
	}
	return header, nil
}

// SignedHeaderBytesMax covers the header and the signature at the start of an encoded block.
const SignedHeaderBytesMax = 192

// CutSignedHeader returns a short prefix of an encoded block that VerifyHeader accepts.
func CutSignedHeader(encoded []byte) []byte { return encoded[:min(len(encoded), SignedHeaderBytesMax)] }

// VerifyHeader is DecodeHeader, and also checks that producer signed the header.
func VerifyHeader(encoded []byte, chainID ChainID, producer SignatureChecker) (Header, error) {
	var block Block
	reader := codec.NewReader(encoded)
	block.readFrom(reader)
	reader.ReadFixed(block.Signature[:])
	if reader.Err() != nil {
		return Header{}, fmt.Errorf("decode block header: %w", reader.Err())
	}
	if !producer.Verify(block.ComputeHash(chainID), block.Signature) {
		return Header{}, fmt.Errorf("block %d is not signed by producer %s of chain %q", block.Height, producer, chainID)
	}
	return block.Header, nil
}

// DecodeBlock decodes a block and checks its body against BodyHash. The caller checks Parent and
// Signature. Data payloads alias encoded.
func DecodeBlock(encoded []byte) (*Block, error) {
	block := new(Block)
	reader := codec.NewReader(encoded)
	block.readFrom(reader)
	reader.ReadFixed(block.Signature[:])
	body := reader.ReadBytes("block body", BlockBytesMax)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode block: %w", err)
	}
	if err := block.decodeBody(body); err != nil {
		return nil, fmt.Errorf("decode body of block %d: %w", block.Height, err)
	}
	return block, nil
}

func (b *Block) decodeBody(body []byte) error {
	var actual Hash
	var hashing sync.WaitGroup
	if hashBody := func() { actual = sha256.Sum256(body) }; len(body) >= concurrentHashBytesMin {
		hashing.Go(hashBody)
	} else {
		hashBody()
	}
	err := b.decodeTransactions(body)
	hashing.Wait()
	if actual != b.BodyHash {
		return fmt.Errorf("%w: body has hash %s, but the header names %s", codec.ErrMalformed, actual, b.BodyHash)
	}
	return err
}

func (b *Block) decodeTransactions(body []byte) error {
	reader := codec.NewReader(body)
	count := reader.ReadCount("transactions", min(len(body)/includedTransactionBytesMin, OperationsPerBlockMax))
	b.Transactions = make([]IncludedTransaction, count)
	arena := operationArena{chunkLength: min(count, operationChunkLengthMax)}
	operationCount := 0
	for index := 0; index < count && reader.Err() == nil; index++ {
		b.Transactions[index].readFrom(reader, &arena)
		b.Transactions[index].Signers.readFrom(reader)
		operationCount += len(b.Transactions[index].Operations)
		if operationCount > OperationsPerBlockMax {
			reader.Failf("block has more than %d operations", OperationsPerBlockMax)
		}
	}
	return reader.Finish()
}
