package replaytest

import (
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	startTimestampMs = 1_800_000_000_000
	blockIntervalMs  = 3_000
)

// Producer builds a chain of blocks signed by ProducerKey.
type Producer struct {
	genesis *protocol.Genesis
	// hashes holds the hash of each block of the current branch, from the start block.
	hashes    []ledger.Hash
	forkCount uint64
	// transactionCount is used as every sender's sequence number, so that transaction ids differ.
	transactionCount uint64
	// IntervalMs is the interval in the next headers. At 0 they have version 1.
	IntervalMs uint64
	// ClockOffsetMs is added to the next timestamps, which otherwise advance by 3 s a block.
	ClockOffsetMs int64
}

// NewProducer returns a producer whose head is the start block of genesis. Its headers have the lowest version that
// the rules of genesis accept.
func NewProducer(genesis *protocol.Genesis) *Producer {
	p := &Producer{genesis: genesis, hashes: []ledger.Hash{genesis.Start.Hash}}
	if genesis.Parameters.GetRules().HeaderVersionMin > 1 {
		p.UpgradeHeaders()
	}
	return p
}

// UpgradeHeaders gives the next headers version 2.
func (p *Producer) UpgradeHeaders() { p.IntervalMs = blockIntervalMs }

// NextTimestampMs returns the timestamp of the next block.
func (p *Producer) NextTimestampMs() uint64 {
	return uint64(startTimestampMs+p.ClockOffsetMs) + (p.Height()+1)*blockIntervalMs
}

// Height returns the height of the head.
func (p *Producer) Height() uint64 { return p.genesis.Start.Height + uint64(len(p.hashes)) - 1 }

// Produce appends a block that holds transactions and returns its encoding.
func (p *Producer) Produce(transactions ...ledger.IncludedTransaction) []byte {
	height := p.Height() + 1
	block := ledger.Block{Transactions: transactions, Header: ledger.Header{
		Height: height, Parent: p.hashes[len(p.hashes)-1],
		TimestampMs: p.NextTimestampMs(), Branch: p.forkCount, IntervalMs: p.IntervalMs,
	}}
	if p.genesis.EVM != nil {
		block.Origin, block.Branch = block.ComputeHash(p.genesis.ChainID), 0
	}
	encoded := block.Sign(p.genesis.ChainID, ProducerKey())
	p.hashes = append(p.hashes, block.ComputeHash(p.genesis.ChainID))
	return encoded
}

// Fork discards the latest depth blocks, so that the next blocks replace them.
func (p *Producer) Fork(depth int) {
	p.hashes = p.hashes[:len(p.hashes)-depth]
	p.forkCount++
}

// NewOperations returns a transaction in which sender sends operations to the exchange.
func (p *Producer) NewOperations(sender ledger.Address, operations ...protocol.Operation) ledger.IncludedTransaction {
	return p.NewTransaction(sender, protocol.WrapOperations(operations...)...)
}

// NewDeposit returns a transaction in which sender transfers amount of coin to custody.
func (p *Producer) NewDeposit(
	sender ledger.Address, coin protocol.AssetID, amount uint64, memo string,
) ledger.IncludedTransaction {
	return p.NewTransaction(sender, ledger.Operation{Transfer: &ledger.Transfer{
		To: p.genesis.Custody.Address, Coin: p.genesis.Assets[coin].Symbol, Amount: amount, Memo: memo,
	}})
}

// NewHeartbeats returns each genesis operator's heartbeat for checkpoint. They confirm a due rotation.
func (p *Producer) NewHeartbeats(checkpoint protocol.Checkpoint) (transactions []ledger.IncludedTransaction) {
	heartbeat := protocol.Heartbeat{FinalHeight: checkpoint.Height, StateHash: checkpoint.StateHash}
	for _, operator := range p.genesis.Operators {
		transactions = append(transactions, p.NewOperations(operator.SigningKey.Address(), heartbeat))
	}
	return transactions
}

// NewTransaction returns a transaction of sender with a unique id.
func (p *Producer) NewTransaction(sender ledger.Address, operations ...ledger.Operation) ledger.IncludedTransaction {
	p.transactionCount++
	included := ledger.IncludedTransaction{
		Transaction: ledger.Transaction{Sender: sender, Sequence: p.transactionCount, Operations: operations},
	}
	included.Signers.Add(0)
	return included
}

// IncludeBatch returns the transaction of batch, signed by every key of its authority.
func IncludeBatch(batch *payout.Batch) ledger.IncludedTransaction {
	included := ledger.IncludedTransaction{Transaction: batch.Transaction}
	for index := range batch.Authority.Keys {
		included.Signers.Add(index)
	}
	return included
}
