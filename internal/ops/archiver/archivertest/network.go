package archivertest

import (
	"context"
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/archive/snapshots"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ops/archiver"
	"github.com/kaldera-market/kaldera/internal/ops/audit"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const operatorCount = 4

// The archiver of a Network ends a segment after SegmentBlocks blocks, and saves the states in every StateBlocks blocks.
const (
	SegmentBlocks = 5
	StateBlocks   = 20
)

// Network is an exchange whose trader deposits and withdraws in every block. The blocks are a second apart.
type Network struct {
	*ledgertest.Server
	Genesis *protocol.Genesis
	Chain   *replay.Chain
	Trader  *ledger.PrivateKey
	// Transactions holds the trader's transaction of each block from height 1 on.
	Transactions []*ledger.SignedTransaction
	t            testing.TB
	startMs      uint64
}

// NewNetwork returns a Network at its start block. The ledger's attachment is the exchange's genesis.
func NewNetwork(t testing.TB, config service.Config) *Network {
	ledgerGenesis, keys := ledgertest.NewGenesis(2)
	genesis := replaytest.NewGenesis(operatorCount, 0)
	genesis.ChainID, genesis.ProducerKey, genesis.Custody.Address = ledgerGenesis.ChainID, ledgerGenesis.ProducerKey, keys[0].Address()
	ledgerGenesis.Accounts[0].Balances, ledgerGenesis.Accounts[0].Authority = nil, &registry.NewGenesisSet(genesis).Authority
	genesis.Start, genesis.Parameters[protocol.CheckpointIntervalBlocks] = ledgerGenesis.ComputeBlockRef(), 10
	directory := t.TempDir()
	require.NoError(t, service.Init(directory, ledgerGenesis, service.InitOptions{ProducerKey: ledgertest.NewProducerKey(), Attachment: require.Value(json.Marshal(genesis))}))
	config.IsManual = true
	return &Network{
		Server: ledgertest.Open(t, directory, config), Genesis: genesis, Chain: require.Value(replay.New(genesis)), Trader: keys[1],
		t: t, startMs: uint64(time.Now().Add(time.Hour).Truncate(time.Hour).Add(time.Hour).UnixMilli()),
	}
}

// GetTimestampMs returns the time of the block at height.
func (n *Network) GetTimestampMs(height uint64) uint64 { return n.startMs + height*ledger.SecondMs }

// ProduceBlocks adds count blocks. Each executes the batches of the one before it.
func (n *Network) ProduceBlocks(count int) {
	for range count {
		coin, _ := n.Genesis.FindCoin(ledgertest.Coin)
		operations := append(ledgertest.NewTransfers(1, n.Genesis.Custody.Address, 50_000),
			protocol.WrapOperations(protocol.Withdraw{Asset: coin, Amount: 20_000, To: n.Trader.Address()})...)
		submitted := []*ledger.SignedTransaction{ledgertest.SignOperations(n.Trader, 0, uint64(len(n.Transactions)), operations)}
		n.Transactions = append(n.Transactions, submitted[0])
		for _, batch := range n.Chain.State().Payouts().Outstanding() {
			submitted = append(submitted, ledger.SignTransaction(n.Genesis.ChainID, batch.Transaction,
				replaytest.SigningKey(0), replaytest.SigningKey(1), replaytest.SigningKey(2)))
		}
		for _, result := range require.Value(n.Client.SubmitTransactions(n.t.Context(), submitted...)) {
			require.Equal(n.t, "", result.Message)
		}
		head := require.Value(n.StepAtTime(n.GetTimestampMs(n.Chain.Head().Height + 1)))
		require.Value(n.Chain.Apply(require.Value(n.Client.GetBlock(n.t.Context(), head.Height))))
	}
}

// NewArchiver returns an archiver of n that does not run yet.
func (n *Network) NewArchiver(store archive.Store) *archiver.Archiver {
	return require.Value(archiver.New(n.t.Context(), archiver.Config{
		Ledger: n.Client, Store: store, SegmentDuration: (SegmentBlocks - 1) * time.Second,
		States: archive.StatePolicy{Interval: StateBlocks * time.Second, BlockBytes: math.MaxUint32},
	}))
}

// Archive runs an archiver until store has everything that is due. The head must be at least 10 blocks above a multiple of StateBlocks.
func (n *Network) Archive(store archive.Store) {
	ctx, cancel := context.WithCancel(n.t.Context())
	stopped, running := make(chan struct{}), n.NewArchiver(store)
	go func() {
		defer close(stopped)
		running.Run(ctx)
	}()
	defer func() {
		cancel()
		<-stopped
	}()
	finalHeight := n.Chain.Final().Height
	for series, heightMin := range map[archive.Series]uint64{
		archive.OpenBlocks(store):              finalHeight - SegmentBlocks + 1,
		snapshots.OpenSeries(store, n.Genesis): finalHeight / StateBlocks * StateBlocks,
		audit.OpenStates(store, n.Genesis):     finalHeight / StateBlocks * StateBlocks,
	} {
		waittest.WaitUntil(n.t, series.Directory+" is complete", func() bool {
			latest, err := series.LoadLatest(ctx)
			return err == nil && latest.LastHeight >= heightMin
		})
	}
}
