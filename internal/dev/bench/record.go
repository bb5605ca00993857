package bench

import (
	"context"
	"encoding/gob"
	"fmt"
	"io"

	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	keySeed         = 1
	blockIntervalMs = 3_000
	// waitingTransfersMax bounds the backlog behind the transfer cap. The ledger visits its whole mempool
	// for each block, so an unbounded backlog would take quadratic time.
	waitingTransfersMax = 10 * ledger.TransfersPerBlockMax
)

// RecordResult summarizes a recording.
type RecordResult struct {
	BlockCount           uint64 `json:"block_count"`
	LedgerOperationCount uint64 `json:"ledger_operation_count"`
	// RefusedCount counts the transactions that the ledger refused, such as unfunded deposits.
	RefusedCount int `json:"refused_transaction_count"`
}

// recorder stands in for the traders and for an ideal network of nodes.
type recorder struct {
	ctx     context.Context
	chainID ledger.ChainID
	ledger  *ledgersim.Ledger
	chain   *replay.Chain
	encoder *gob.Encoder
	// sequences holds each sender's next sequence number. Every sender uses one lane.
	sequences    map[ledger.Address]uint64
	priceFeeds   []protocol.Operation
	refusedCount int
	onBlock      func()
	// unrecordedLineCount counts the lines that the ledger accepted since the last block.
	unrecordedLineCount int
	// waitingTransferCount counts the trace's transfers in the mempool.
	waitingTransferCount int
}

// Record writes the blocks of trace to output, and calls onBlock after each. Faults are ignored.
// The blocks also hold what healthy nodes would send: heartbeats, price feeds and every sealed batch.
func Record(ctx context.Context, trace *workload.Trace, output io.Writer, onBlock func()) (RecordResult, error) {
	network, err := workload.NewNetwork(trace.Genesis, keySeed)
	if err != nil {
		return RecordResult{}, err
	}
	r := &recorder{
		ctx: ctx, chainID: network.ChainID, onBlock: onBlock,
		encoder: gob.NewEncoder(output), sequences: map[ledger.Address]uint64{},
	}
	if err := r.startRecording(network); err != nil {
		return RecordResult{}, err
	}
	translator := workload.NewTranslator(network)
	for block, err := range trace.WithLines(network.CandidateBonds).Blocks {
		if err == nil {
			err = r.recordLines(translator, block.Lines)
		}
		if err != nil {
			return RecordResult{}, err
		}
	}
	// Each block executes at least one pending transaction, and the trace adds no more.
	for r.ledger.CountPending() > 0 {
		if err := r.produceBlock(); err != nil {
			return RecordResult{}, err
		}
	}
	return RecordResult{r.chain.Head().Height, r.chain.State().OperationCount(), r.refusedCount}, nil
}

func (r *recorder) startRecording(network *workload.Network) (err error) {
	r.chain, err = replay.New(network.Exchange)
	if err != nil {
		return err
	}
	r.ledger, err = ledgersim.New(network.Ledger, network.Producer, ledgersim.Options{
		// The highest cap keeps each block of the trace whole, so that a burst is timed as one block.
		BlockBytesMax: network.Ledger.Profile.ProducedBlockBytesMax(),
		FindFinalHash: func(height uint64) (ledger.Hash, bool) {
			checkpoint, found := r.chain.GetCheckpoint(height)
			return checkpoint.BlockHash, found
		},
	})
	if err != nil {
		return err
	}
	r.priceFeeds = workload.NewTranslator(network).BuildPriceFeeds()
	node := 0
	for network.SigningKey(node).PublicKey() != network.Exchange.Operators[0].SigningKey {
		node++
	}
	return r.encoder.Encode(recordingHeader{
		Version: recordingFormatVersion, Exchange: network.Exchange, SigningSeed: network.SigningKey(node).Seed(),
	})
}

// recordLines submits the lines of one trace block and produces a ledger block.
func (r *recorder) recordLines(translator *workload.Translator, lines []workload.Line) error {
	var requests []workload.Request
	for index := range lines {
		line := &lines[index]
		if line.Op.IsControl() {
			continue
		}
		requests = translator.AppendRequests(requests[:0], line)
		if err := r.submitLine(requests); err != nil {
			return err
		}
	}
	r.priceFeeds = translator.BuildPriceFeeds()
	return r.produceBlock()
}

// submitLine submits the transactions of one line, and counts the line if the ledger accepts any.
func (r *recorder) submitLine(requests []workload.Request) error {
	refusedCountBefore := r.refusedCount
	for _, request := range requests {
		transaction := ledger.Transaction{Sender: request.Sender, Lane: workload.Lane, Operations: request.Operations}
		for !r.offerTransaction(transaction, request.Key.PublicKey()) {
			if err := r.produceBlock(); err != nil {
				return err
			}
		}
	}
	if r.refusedCount-refusedCountBefore < len(requests) {
		r.unrecordedLineCount++
	}
	return nil
}

// offerTransaction submits transaction with its sender's next sequence number. It returns false if
// the mempool has no capacity for it until the next block.
func (r *recorder) offerTransaction(transaction ledger.Transaction, key ledger.PublicKey) bool {
	transferCount := transaction.CountTransfers()
	if r.waitingTransferCount+transferCount > waitingTransfersMax {
		return false
	}
	transaction.Sequence = r.sequences[transaction.Sender]
	signed := &ledger.SignedTransaction{
		ChainID: r.chainID, Transaction: transaction, Signatures: []ledger.KeySignature{{Key: key}},
	}
	switch r.ledger.SubmitTrusted(signed)[0].Code {
	case ledger.SubmitAccepted:
		r.sequences[transaction.Sender]++
		r.waitingTransferCount += transferCount
	case ledger.SubmitSequenceTooHigh, ledger.SubmitMempoolFull:
		return false
	default:
		r.refusedCount++
	}
	return true
}

func (r *recorder) produceBlock() error {
	if err := r.ctx.Err(); err != nil {
		return err
	}
	height := r.chain.Head().Height + 1
	r.submitHeartbeats(height)
	encoded := r.ledger.ProduceBlock(height * blockIntervalMs).Encoded
	events, err := r.chain.Apply(encoded)
	if err != nil {
		return err
	}
	for _, included := range events.Source.Transactions {
		if included.Sender != r.chain.Genesis().Custody.Address {
			r.waitingTransferCount -= included.CountTransfers()
		}
	}
	for _, batch := range events.Sealed {
		if err := r.submitBatch(batch); err != nil {
			return err
		}
	}
	r.onBlock()
	block := recordedBlock{Encoded: encoded, StateHash: events.StateHash, LineCount: r.unrecordedLineCount}
	r.unrecordedLineCount = 0
	return r.encoder.Encode(block)
}

// submitHeartbeats sends the staggered heartbeats and price feeds that belong in block height.
func (r *recorder) submitHeartbeats(height uint64) {
	registry, final := r.chain.State().Signers(), r.chain.Final()
	interval := registry.Parameters()[protocol.HeartbeatIntervalBlocks]
	operations := protocol.WrapOperations(
		append([]protocol.Operation{protocol.Heartbeat{FinalHeight: final.Height, StateHash: final.StateHash}}, r.priceFeeds...)...)
	for index, operator := range registry.Operators() {
		isDue := (height+uint64(index))%interval == 0 || registry.AwaitsConfirmation()
		if key := operator.SigningKey; !key.IsZero() && isDue {
			r.offerTransaction(
				ledger.Transaction{Sender: key.Address(), Lane: protocol.LaneNode, Operations: operations}, key)
		}
	}
}

func (r *recorder) submitBatch(batch *payout.Batch) error {
	signed := &ledger.SignedTransaction{ChainID: r.chainID, Transaction: batch.Transaction}
	for _, signer := range batch.Authority.Keys {
		signed.Signatures = append(signed.Signatures, ledger.KeySignature{Key: signer.Key})
	}
	if result := r.ledger.SubmitTrusted(signed)[0]; !result.IsPending() {
		return fmt.Errorf("ledger refused batch %d: %+v", batch.Transaction.Sequence, result)
	}
	return nil
}
