package proof

import (
	"context"
	"encoding/binary"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
)

const (
	// cachedHeightCount lets the receipts of one batch share its logs.
	cachedHeightCount = 8
	wordBytes         = 32
)

// The events of evm/contracts/Custody.sol that a proof needs.
var (
	topicBatchAccepted      = evmrpc.ComputeTopic("BatchAccepted(uint256,bytes)")
	topicTransfersProcessed = evmrpc.ComputeTopic("TransfersProcessed(uint256,uint256,uint256)")
	topicPaymentRefused     = evmrpc.ComputeTopic("PaymentRefused(address,address,uint256,uint256,uint256)")
	topicPaymentClaimed     = evmrpc.ComputeTopic("PaymentClaimed(address,address,uint256,uint256,uint256)")
)

// finalHeight is what the custody contract has done in the finalized EVM blocks of one height.
type finalHeight struct {
	header ledger.Header
	// batches holds the accepted transactions by id.
	batches map[ledger.Hash]*ledger.Transaction
	logs    []evmrpc.Log
}

// heightLoader returns an error that wraps ErrUnavailable unless the height is final.
type heightLoader func(ctx context.Context, height uint64) (*finalHeight, error)

// WithEVMEndpoint returns a Verifier that checks the certificates of an EVM chain through endpoint, which it trusts.
func (v *Verifier) WithEVMEndpoint(endpoint *evmrpc.Client) *Verifier {
	copied := *v
	cache, _ := lru.New[uint64, *finalHeight](cachedHeightCount) // It fails only for a size below 1.
	copied.loadHeight = func(ctx context.Context, height uint64) (*finalHeight, error) {
		if cached, found := cache.Get(height); found {
			return cached, nil
		}
		loaded, err := v.fetchLogs(ctx, endpoint, height)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		cache.Add(height, loaded)
		return loaded, nil
	}
	return &copied
}

// fetchLogs asks for the finalized block first, so that no reorg can change the later answers.
func (v *Verifier) fetchLogs(ctx context.Context, endpoint *evmrpc.Client, height uint64) (*finalHeight, error) {
	if err := endpoint.CheckChain(ctx, v.network.ChainID); err != nil {
		return nil, err
	}
	finalized, err := endpoint.GetTaggedHeader(ctx, evmrpc.TagFinalized)
	if err != nil {
		return nil, err
	}
	if finalizedHeight := uint64(finalized.Number) / v.network.EVM.BlocksPerHeight; height > finalizedHeight {
		return nil, fmt.Errorf("height %d is %w; the EVM endpoint has finalized height %d", height, evmrpc.ErrNotFinalized, finalizedHeight)
	}
	firstNumber, lastNumber := v.network.EVM.GetBlockRange(height)
	last, err := endpoint.GetHeader(ctx, lastNumber)
	if err != nil {
		return nil, err
	}
	loaded := &finalHeight{
		header:  ledger.Header{Height: height, TimestampMs: uint64(last.Timestamp) * ledger.SecondMs, Origin: ledger.Hash(last.Hash)},
		batches: map[ledger.Hash]*ledger.Transaction{},
	}
	topics := []evmrpc.Hash{topicBatchAccepted, topicTransfersProcessed, topicPaymentRefused, topicPaymentClaimed}
	for number := firstNumber; number <= lastNumber; number++ {
		logs, err := endpoint.ListBlockLogs(ctx, v.network.CustodyAddress, number, topics)
		if err != nil {
			return nil, err
		}
		loaded.logs = append(loaded.logs, logs...)
	}
	// Every valid proof names heights with logs, so only a false one or a faulty endpoint causes these requests.
	for number := firstNumber; len(loaded.logs) == 0 && number <= lastNumber; number++ {
		if err := endpoint.CheckLogsServed(ctx, v.network.CustodyAddress, number, topics); err != nil {
			return nil, err
		}
	}
	for _, entry := range loaded.logs {
		// The words are the signers' bitmap, the offset of the transaction, and its length.
		if words, isMatch := decodeWords(entry, topicBatchAccepted, 0); isMatch && words[2] <= uint64(len(entry.Data)-len(words)*wordBytes) {
			encoded := entry.Data[len(words)*wordBytes:][:words[2]]
			if batch, err := ledger.DecodeTransaction(encoded); err == nil { // Only thieves sign one that does not decode.
				loaded.batches[ledger.ComputeTransactionID(v.network.ChainID, encoded)] = batch
			}
		}
	}
	return loaded, nil
}

// decodeWords returns the low 64 bits of the first three words of entry, if it is the event with topic.
func decodeWords(entry evmrpc.Log, topic evmrpc.Hash, indexedCount int) (words [3]uint64, isMatch bool) {
	if len(entry.Topics) != 1+indexedCount || entry.Topics[0] != topic || len(entry.Data) < len(words)*wordBytes {
		return words, false
	}
	for index := range words {
		words[index] = binary.BigEndian.Uint64(entry.Data[(index+1)*wordBytes-8:])
	}
	return words, true
}

// BlockSource is the part of a ledger.Client that WithDeriver needs.
type BlockSource interface {
	GetBlock(ctx context.Context, height uint64) ([]byte, error)
}

// WithDeriver returns a Verifier that checks checkpoints in the final blocks of a deriver. The Verifier's genesis must
// have that deriver's key.
func (v *Verifier) WithDeriver(deriver BlockSource) *Verifier {
	copied := *v
	copied.loadHeight = func(ctx context.Context, height uint64) (*finalHeight, error) {
		loaded, err := v.fetchDerivedBlock(ctx, deriver, height)
		if err != nil {
			return nil, fmt.Errorf("%w: final block %d of the deriver: %w", ErrUnavailable, height, err)
		}
		return loaded, nil
	}
	return &copied
}

func (v *Verifier) fetchDerivedBlock(ctx context.Context, deriver BlockSource, height uint64) (loaded *finalHeight, err error) {
	blocks := make([][]byte, 1+ledger.FinalityDepth)
	for offset := range blocks {
		if blocks[offset], err = deriver.GetBlock(ctx, height+uint64(offset)); err != nil {
			return nil, err
		}
	}
	if _, err := v.verifyChain(blocks); err != nil {
		return nil, err
	}
	block, err := ledger.DecodeBlock(blocks[0])
	if err != nil {
		return nil, err
	}
	loaded = &finalHeight{header: block.Header, batches: map[ledger.Hash]*ledger.Transaction{}}
	for index := range block.Transactions {
		if batch := &block.Transactions[index].Transaction; batch.Sender == v.network.CustodyAddress {
			loaded.batches[batch.ComputeID(v.network.ChainID)] = batch
		}
	}
	return loaded, nil
}
