package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/pipeline"
	"github.com/kaldera-market/kaldera/ledger"
)

// ReplayResult is the measurement of one replay.
type ReplayResult struct {
	BlockCount int `json:"block_count"`
	// OperationCount counts the trace's lines that the ledger executed, rejected ones included.
	OperationCount int `json:"operation_count"`
	// LedgerOperationCount also counts each node's heartbeats and feeds, which are timed but are not throughput.
	LedgerOperationCount int `json:"ledger_operation_count"`
	RejectionCount       int `json:"rejection_count"`
	TradeCount           int `json:"trade_count"`
	// SignedBatchCount counts the custody batches that the node signed.
	SignedBatchCount uint64 `json:"signed_batch_count"`
	OpenOrderCount   int    `json:"open_order_count"`
	// ReplaySeconds is the wall time from reading the first block to the output of the last. A block's own
	// time is the sum of its verification and its application, which overlap with those of other blocks.
	ReplaySeconds       float64     `json:"replay_seconds"`
	OperationsPerSecond float64     `json:"operations_per_second"`
	BlockMsP50          float64     `json:"block_ms_p50"`
	BlockMsP99          float64     `json:"block_ms_p99"`
	BlockMsMax          float64     `json:"block_ms_max"`
	PeakRSSBytes        uint64      `json:"peak_rss_bytes"`
	CoreCount           int         `json:"core_count"`
	StateHash           ledger.Hash `json:"state_hash"`
}

// Replay times one signer, connected to all the others, over the result of Record: it decodes,
// verifies and applies each block with undo records, computes the state hash, and signs the batches
// and the attestation. As in a node, later blocks are verified while one is applied.
// A state hash that differs from the recorded one is an error.
func Replay(ctx context.Context, recording io.Reader) (ReplayResult, error) {
	decoder, header, err := decodeHeader(recording)
	if err != nil {
		return ReplayResult{}, fmt.Errorf("input is not a recording made by kaldera bench record: %w", err)
	}
	node, err := startController(header)
	if err != nil {
		return ReplayResult{}, err
	}
	run := replayRun{decoder: decoder, verifier: node.Chain().Verifier(), node: node}
	start := time.Now()
	if err := pipeline.Run(ctx, run.verifyBlocks, run.applyBlock); err != nil {
		return ReplayResult{}, err
	}
	result := run.result
	result.setDurations(time.Since(start), run.blockDurations)
	result.SignedBatchCount, result.OpenOrderCount = node.GetCounters().BatchesSigned, node.Chain().State().CountOrders()
	result.StateHash, result.CoreCount = node.Chain().Head().StateHash, runtime.GOMAXPROCS(0)
	result.PeakRSSBytes, err = readPeakRSSBytes()
	return result, err
}

// replayRun holds the two stages of a replay. decoder and verifier belong to verifyBlocks, and the
// other fields to applyBlock.
type replayRun struct {
	decoder  *gob.Decoder
	verifier *replay.Verifier

	node           *controller.Controller
	result         ReplayResult
	blockDurations []time.Duration
}

type queuedBlock struct {
	*replay.VerifiedBlock
	recorded       recordedBlock
	verifyDuration time.Duration
}

func (r *replayRun) verifyBlocks(ctx context.Context, queue *pipeline.Queue[queuedBlock]) error {
	for height := 1; ; height++ {
		var recorded recordedBlock
		if err := r.decoder.Decode(&recorded); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read block %d of the recording: %w", height, err)
		}
		start := time.Now()
		verified, err := r.verifier.VerifyBlock(recorded.Encoded)
		if err != nil {
			return fmt.Errorf("verify block %d: %w", height, err)
		}
		if err := queue.Push(ctx, queuedBlock{verified, recorded, time.Since(start)}); err != nil {
			return err
		}
	}
}

func (r *replayRun) applyBlock(block queuedBlock) error {
	start, height := time.Now(), block.Source().Height
	r.node.AdvanceTime(height * blockIntervalMs)
	events, err := r.node.ApplyBlock(block.VerifiedBlock)
	r.node.TakeOutput()
	r.blockDurations = append(r.blockDurations, block.verifyDuration+time.Since(start))
	if err != nil {
		return fmt.Errorf("apply block %d: %w", height, err)
	}
	if events == nil || events.StateHash != block.recorded.StateHash {
		return fmt.Errorf("state hash after block %d is %s, but the recording has %s",
			height, r.node.Chain().Head().StateHash, block.recorded.StateHash)
	}
	r.result.addBlock(events, block.recorded.LineCount)
	return nil
}

func startController(header recordingHeader) (*controller.Controller, error) {
	if header.Version != recordingFormatVersion || header.Exchange == nil {
		return nil, fmt.Errorf("recording has no genesis or has format version %d, expected %d",
			header.Version, recordingFormatVersion)
	}
	chain, err := replay.New(header.Exchange)
	if err != nil {
		return nil, err
	}
	key := ledger.NewPrivateKey(header.SigningSeed)
	node := controller.New(controller.Config{Genesis: header.Exchange, Keys: []*ledger.PrivateKey{key}}, chain)
	for _, operator := range header.Exchange.Operators {
		if operator.SigningKey != key.PublicKey() {
			node.HandlePeerConnect(operator.SigningKey)
		}
	}
	return node, nil
}

func (r *ReplayResult) addBlock(events *event.Block, lineCount int) {
	r.BlockCount++
	r.OperationCount += lineCount
	r.LedgerOperationCount += events.OperationCount
	r.RejectionCount += len(events.Rejections)
	r.TradeCount += len(events.Trades)
}

func (r *ReplayResult) setDurations(wallTime time.Duration, blockDurations []time.Duration) {
	if len(blockDurations) == 0 {
		return
	}
	r.ReplaySeconds = wallTime.Seconds()
	r.OperationsPerSecond = float64(r.OperationCount) / r.ReplaySeconds
	r.BlockMsP50, r.BlockMsP99, r.BlockMsMax = ComputePercentilesMs(blockDurations)
}
