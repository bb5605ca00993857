package geth

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"
)

// DefaultFinalityLag is about that of the chains on which the exchange runs at full speed.
const DefaultFinalityLag = 2

// Consensus produces the blocks of one geth process. Its methods must not be called concurrently, except those of Client.
type Consensus struct {
	*ethclient.Client
	// FinalityLag is the number of descendants with which a new block finalizes its ancestor.
	FinalityLag uint64
	// GetTime supplies the timestamp of a new block, which is also at least a second after its parent's.
	GetTime         func() time.Time
	head, finalized *types.Header
	// logPath is empty until OpenBlockLog.
	logPath string
}

// Connect continues the chain of the geth process at socketPath. A chain that must survive a restart also needs OpenBlockLog.
func Connect(ctx context.Context, socketPath string) (*Consensus, error) {
	connection, err := rpc.DialIPC(ctx, socketPath)
	if err != nil {
		return nil, err
	}
	c := &Consensus{Client: ethclient.NewClient(connection), FinalityLag: DefaultFinalityLag, GetTime: time.Now}
	if err := c.loadForkChoice(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Consensus) loadForkChoice(ctx context.Context) (err error) {
	if c.head, err = c.HeaderByNumber(ctx, nil); err != nil {
		return err
	}
	// geth may have lost its finalized tag. The block log or the next block sets it again.
	if c.finalized, err = c.HeaderByNumber(ctx, new(big.Int)); err != nil {
		return err
	}
	return c.updateForkChoice(ctx)
}

// Head returns the latest header.
func (c *Consensus) Head() *types.Header { return c.head }

func (c *Consensus) updateForkChoice(ctx context.Context) error {
	var response engine.ForkChoiceResponse
	state := engine.ForkchoiceStateV1{HeadBlockHash: c.head.Hash(), SafeBlockHash: c.finalized.Hash(), FinalizedBlockHash: c.finalized.Hash()}
	if err := c.Client.Client().CallContext(ctx, &response, "engine_forkchoiceUpdatedV3", state, nil); err != nil {
		return fmt.Errorf("select block %d: %w", c.head.Number, err)
	}
	if response.PayloadStatus.Status != engine.VALID {
		return fmt.Errorf("select block %d: status is %s, expected %s", c.head.Number, response.PayloadStatus.Status, engine.VALID)
	}
	return nil
}

// ProduceBlock appends a block with the transactions of geth's mempool.
func (c *Consensus) ProduceBlock(ctx context.Context) error { return c.appendBlock(ctx, nil) }

// ProduceBlockWith appends a block with exactly transactions.
func (c *Consensus) ProduceBlockWith(ctx context.Context, transactions ...*types.Transaction) (err error) {
	encoded := make([]hexutil.Bytes, len(transactions))
	for index, transaction := range transactions {
		if encoded[index], err = transaction.MarshalBinary(); err != nil {
			return err
		}
	}
	return c.appendBlock(ctx, &encoded)
}

// appendBlock builds with testing_buildBlockV1, because engine_getPayload returns an empty block if it is called too early.
func (c *Consensus) appendBlock(ctx context.Context, transactions *[]hexutil.Bytes) error {
	attributes := engine.PayloadAttributes{
		Timestamp: max(c.head.Time+1, uint64(c.GetTime().Unix())), Withdrawals: []*types.Withdrawal{}, BeaconRoot: new(common.Hash),
	}
	if c.head.SlotNumber != nil { // The chain has the Amsterdam rules.
		attributes.SlotNumber = new(*c.head.SlotNumber + 1)
	}
	_, _ = rand.Read(attributes.Random[:]) // It never fails. A replacement then differs from the block that it replaces.
	var envelope engine.ExecutionPayloadEnvelope
	if err := c.Client.Client().CallContext(ctx, &envelope, "testing_buildBlockV1", c.head.Hash(), attributes, transactions, nil); err != nil {
		return fmt.Errorf("build a child of block %d: %w", c.head.Number, err)
	}
	record := &blockRecord{Payload: envelope.ExecutionPayload, Requests: []hexutil.Bytes{}, FinalizedHash: c.finalized.Hash()}
	for _, request := range envelope.Requests {
		record.Requests = append(record.Requests, request)
	}
	if number := record.Payload.Number; c.FinalityLag == 0 {
		record.FinalizedHash = record.Payload.BlockHash
	} else if number > c.finalized.Number.Uint64()+c.FinalityLag {
		finalized, err := c.HeaderByNumber(ctx, new(big.Int).SetUint64(number-c.FinalityLag))
		if err != nil {
			return err
		}
		record.FinalizedHash = finalized.Hash()
	}
	if c.logPath != "" {
		if err := appendRecord(c.logPath, record); err != nil {
			return err
		}
	}
	return c.importBlock(ctx, record)
}

// importBlock makes the block of record the head.
func (c *Consensus) importBlock(ctx context.Context, record *blockRecord) error {
	var status engine.PayloadStatusV1
	method := "engine_newPayloadV4"
	if record.Payload.SlotNumber != nil {
		method = "engine_newPayloadV5"
	}
	if err := c.Client.Client().CallContext(ctx, &status, method, record.Payload, []common.Hash{}, common.Hash{}, record.Requests); err != nil {
		return fmt.Errorf("import block %d: %w", record.Payload.Number, err)
	}
	head, headErr := c.HeaderByHash(ctx, record.Payload.BlockHash)
	finalized, finalizedErr := c.HeaderByHash(ctx, record.FinalizedHash)
	if err := errors.Join(headErr, finalizedErr); err != nil {
		return fmt.Errorf("load block %d with status %s: %w", record.Payload.Number, status.Status, err)
	}
	c.head, c.finalized = head, finalized
	return c.updateForkChoice(ctx)
}

// CountUnfinalized returns the greatest depth for RemoveBlocks.
func (c *Consensus) CountUnfinalized() uint64 {
	return c.head.Number.Uint64() - c.finalized.Number.Uint64()
}

// RemoveBlocks makes an ancestor the head, so that the next blocks replace the top depth ones. geth returns their
// transactions to its mempool.
func (c *Consensus) RemoveBlocks(ctx context.Context, depth uint64) error {
	if depthMax := c.CountUnfinalized(); depth > depthMax {
		return fmt.Errorf("depth is %d, but only %d blocks are not finalized", depth, depthMax)
	}
	head, err := c.HeaderByNumber(ctx, new(big.Int).SetUint64(c.head.Number.Uint64()-depth))
	if err != nil {
		return err
	}
	c.head = head
	return c.updateForkChoice(ctx)
}

// LoadHeadReceipts returns the receipts of the latest block. A lookup by transaction would wait for geth's index.
func (c *Consensus) LoadHeadReceipts(ctx context.Context) ([]*types.Receipt, error) {
	return c.BlockReceipts(ctx, rpc.BlockNumberOrHashWithHash(c.head.Hash(), false))
}
