package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/kaldera-market/kaldera/internal/event"
	"github.com/kaldera-market/kaldera/internal/replay"
	"github.com/kaldera-market/kaldera/internal/replica"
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
	// ReplaySeconds is the sum of the blocks' durations. It excludes reading the recording.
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
// and the attestation. A state hash that differs from the recorded one is an error.
func Replay(ctx context.Context, recording io.Reader) (ReplayResult, error) {
	decoder := gob.NewDecoder(recording)
	node, err := startReplica(decoder)
	if err != nil {
		return ReplayResult{}, err
	}
	var result ReplayResult
	var durations []time.Duration
	for ctx.Err() == nil {
		var block recordedBlock
		if err := decoder.Decode(&block); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return ReplayResult{}, fmt.Errorf("read block %d of the recording: %w", len(durations)+1, err)
		}
		start := time.Now()
		node.AdvanceTime(uint64(len(durations)+1) * blockIntervalMs)
		events, err := node.ApplyBlock(ledger.BlockUpdate{Encoded: block.Encoded})
		node.TakeOutput()
		durations = append(durations, time.Since(start))
		if err != nil {
			return ReplayResult{}, fmt.Errorf("apply block %d: %w", len(durations), err)
		}
		if events == nil || events.StateHash != block.StateHash {
			return ReplayResult{}, fmt.Errorf("state hash after block %d is %s, but the recording has %s",
				len(durations), node.Chain().Head().StateHash, block.StateHash)
		}
		result.addBlock(events, block.LineCount)
	}
	result.setDurations(durations)
	result.SignedBatchCount, result.OpenOrderCount = node.GetCounters().BatchesSigned, node.Chain().State().CountOrders()
	result.StateHash, result.CoreCount = node.Chain().Head().StateHash, runtime.GOMAXPROCS(0)
	result.PeakRSSBytes, err = readPeakRSSBytes()
	return result, errors.Join(err, ctx.Err())
}

func startReplica(decoder *gob.Decoder) (*replica.Replica, error) {
	var header recordingHeader
	if err := decoder.Decode(&header); err != nil {
		return nil, fmt.Errorf("input is not a recording made by kaldera bench record: %w", err)
	}
	if header.Version != recordingFormatVersion || header.Genesis == nil {
		return nil, fmt.Errorf("recording has no genesis or has format version %d, expected %d",
			header.Version, recordingFormatVersion)
	}
	chain, err := replay.New(header.Genesis)
	if err != nil {
		return nil, err
	}
	key := ledger.NewPrivateKey(header.SigningSeed)
	node := replica.New(replica.Config{Genesis: header.Genesis, Keys: []*ledger.PrivateKey{key}}, chain)
	for _, operator := range header.Genesis.Operators {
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

func (r *ReplayResult) setDurations(durations []time.Duration) {
	if len(durations) == 0 {
		return
	}
	for _, duration := range durations {
		r.ReplaySeconds += duration.Seconds()
	}
	r.OperationsPerSecond = float64(r.OperationCount) / r.ReplaySeconds
	r.BlockMsP50, r.BlockMsP99, r.BlockMsMax = ComputePercentilesMs(durations)
}
