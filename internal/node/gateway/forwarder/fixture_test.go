package forwarder

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	roundTrip     = 220 * time.Millisecond
	blockInterval = 3 * time.Second
)

var (
	standard = newLimits(ledger.ProfileStandard)

	order  = protocol.WrapOperations(protocol.PlaceOrder{ID: 1, Price: 1, Quantity: 1})
	cancel = protocol.WrapOperations(protocol.CancelOrder{ID: 1})
)

// linkFault is what happens to a batch.
type linkFault int

const (
	noFault linkFault = iota
	losesRequests
	losesResponses
	// losesMempool accepts every transaction and forgets it, like a leader that is about to fail.
	losesMempool
)

// fixture is a Forwarder and a distant ledger, on the simulated clock of a synctest bubble.
type fixture struct {
	*Forwarder
	t    *testing.T
	keys []*ledger.PrivateKey

	ledgerMutex sync.Mutex
	ledger      *ledgersim.Ledger
	random      *rand.Rand
	fault       linkFault
	extraDelay  time.Duration
	statusDelay time.Duration
	// jitterDelay is added to three of four round trips.
	jitterDelay time.Duration
	// serviceTime is what each transaction takes of the ledger's processor, which is busy until idleTime.
	serviceTime time.Duration
	idleTime    time.Time
	// linkTime is what each transaction takes of the link to the ledger, which is busy until linkIdleTime.
	linkTime     time.Duration
	linkIdleTime time.Time
	// reportedServiceTimeMax is the most that the ledger reports of a batch's wait. With 0 it reports nothing, like that of release 0.5.0.
	reportedServiceTimeMax time.Duration
	// searchedFrom is the height below which the ledger's index has expired.
	searchedFrom uint64
	// arrivals holds the transactions in the order in which they reached the ledger, in batchCount calls.
	arrivals   []*ledger.SignedTransaction
	batchCount int
	// heights is the node's index of its recent blocks.
	heights map[ledger.Hash]uint64
}

func runWithFixture(t *testing.T, accountCount int, run func(*fixture)) {
	runWithLedgerOptions(t, accountCount, ledgersim.Options{}, run)
}

func runWithLedgerOptions(t *testing.T, accountCount int, options ledgersim.Options, run func(*fixture)) {
	genesis, keys := ledgertest.NewGenesis(accountCount + 1)
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, keys: keys[1:], random: rand.New(rand.NewPCG(1, 0)), heights: map[ledger.Hash]uint64{}, reportedServiceTimeMax: time.Hour}
		f.ledger = require.Value(ledgersim.New(genesis, ledgertest.NewProducerKey(), options))
		f.Forwarder = New(Options{
			ChainID: ledgertest.ChainID, Profile: options.Profile, Ledger: f, FindHeight: f.findHeight, HandleChange: func(ledger.Hash, api.Stage) {},
			GetSequence: func(address ledger.Address, lane uint8) (sequence uint64, _ bool) {
				f.useLedger(func() { sequence = f.ledger.GetAccount(address).Sequences[lane] })
				return sequence, true
			},
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		})
		go f.Run(t.Context())
		run(f)
	})
}

func (f *fixture) useLedger(use func()) {
	f.ledgerMutex.Lock()
	defer f.ledgerMutex.Unlock()
	use()
}

func (f *fixture) setFault(fault linkFault) { f.useLedger(func() { f.fault = fault }) }

func (f *fixture) findHeight(id ledger.Hash, heightMin uint64) (height uint64) {
	f.useLedger(func() { height = f.heights[id] })
	if height < heightMin {
		return 0
	}
	return height
}

// SubmitTransactions spends a random part of the round trip on the way there, so concurrent batches overtake each other.
func (f *fixture) SubmitTransactions(ctx context.Context, transactions ...*ledger.SignedTransaction) (results []ledger.SubmitResult, err error) {
	var requestDelay, extraDelay time.Duration
	f.useLedger(func() { requestDelay, extraDelay = time.Duration(f.random.Int64N(int64(roundTrip))), f.extraDelay })
	var linkDelay time.Duration
	f.useLedger(func() {
		linkDelay = max(0, time.Until(f.linkIdleTime)) + f.linkTime*time.Duration(len(transactions))
		f.linkIdleTime = time.Now().Add(linkDelay)
	})
	wait.Sleep(ctx, linkDelay+requestDelay)
	var serviceDelay time.Duration
	f.useLedger(func() {
		serviceDelay = max(0, time.Until(f.idleTime)) + f.serviceTime*time.Duration(len(transactions))
		f.idleTime = time.Now().Add(serviceDelay)
		if f.reportedServiceTimeMax > 0 {
			ledgerapi.ReportServiceTime(ctx, min(time.Microsecond+serviceDelay, f.reportedServiceTimeMax))
		}
	})
	wait.Sleep(ctx, serviceDelay)
	f.useLedger(func() {
		if f.arrivals, f.batchCount = append(f.arrivals, transactions...), f.batchCount+1; f.batchCount%4 != 0 {
			extraDelay += f.jitterDelay
		}
		switch f.fault {
		case noFault:
			results = f.ledger.SubmitTrusted(transactions...)
		case losesResponses:
			f.ledger.SubmitTrusted(transactions...)
		case losesMempool:
			for _, transaction := range transactions {
				results = append(results, ledger.SubmitResult{ID: transaction.ComputeID(), Code: ledger.SubmitAccepted})
			}
		}
	})
	wait.Sleep(ctx, roundTrip-requestDelay+extraDelay)
	if results == nil {
		return nil, errors.New("connection reset")
	}
	return results, nil
}

func (f *fixture) GetTransactionStatus(ctx context.Context, id ledger.Hash) (ledgerapi.TransactionStatus, error) {
	status, responseDelay := ledgerapi.TransactionStatus{State: ledgerapi.StateUnknown}, time.Duration(0)
	f.useLedger(func() {
		responseDelay, status.SearchedFrom = f.statusDelay, f.searchedFrom
		for height := f.searchedFrom; height <= f.ledger.Head().Height; height++ {
			block, _ := f.ledger.GetBlock(height)
			for _, transaction := range require.Value(ledger.DecodeBlock(block.Encoded)).Transactions {
				if transaction.ComputeID(ledgertest.ChainID) == id {
					status = ledgerapi.TransactionStatus{State: ledgerapi.StateIncluded, Height: height}
				}
			}
		}
	})
	if responseDelay > 0 {
		wait.Sleep(ctx, responseDelay)
	}
	return status, nil
}

func (f *fixture) applyBlocks(blocks ...*ledgersim.Block) {
	for _, block := range blocks {
		f.useLedger(func() {
			for id, height := range f.heights {
				if height >= block.Height {
					delete(f.heights, id)
				}
			}
			for _, transaction := range require.Value(ledger.DecodeBlock(block.Encoded)).Transactions {
				f.heights[transaction.ComputeID(ledgertest.ChainID)] = block.Height
			}
		})
		f.HandleBlock(block.Height, block.Height)
	}
}

func (f *fixture) produceBlocks(count int) {
	for range count {
		time.Sleep(blockInterval)
		var block *ledgersim.Block
		f.useLedger(func() { block = f.ledger.ProduceBlock(0) })
		f.applyBlocks(block)
	}
}

func (f *fixture) forkLedger(depth int) (blocks []*ledgersim.Block, droppedCount int) {
	f.useLedger(func() {
		fork, replacements, err := f.ledger.Fork(depth, ledgerapi.ForkDrop, 0)
		require.NoError(f.t, err)
		blocks, droppedCount = replacements, fork.DroppedCount
	})
	return blocks, droppedCount
}

func (f *fixture) produceDropFork(depth int) (droppedCount int) {
	blocks, droppedCount := f.forkLedger(depth)
	f.applyBlocks(blocks...)
	return droppedCount
}

func (f *fixture) signOperations(keyIndex int, sequence uint64, operations []ledger.Operation) *ledger.SignedTransaction {
	return ledgertest.SignOperations(f.keys[keyIndex], 0, sequence, operations)
}

func (f *fixture) submitRequest(clientKey string, transactions ...*ledger.SignedTransaction) ([]Receipt, error) {
	request := Request{ClientKey: clientKey, WaitsForMempool: true}
	for _, signed := range transactions {
		request.Transactions = append(request.Transactions, require.Value(DecodeTransaction(signed.Encode())))
	}
	return f.Submit(request)
}

func (f *fixture) submitOne(signed *ledger.SignedTransaction) Receipt {
	return require.Value(f.submitRequest(signed.Transaction.Sender.String(), signed))[0]
}

func (f *fixture) expectStage(expected api.Stage, receipts ...Receipt) {
	f.t.Helper()
	for _, receipt := range receipts {
		if state := receipt.GetState(); state.Stage != expected {
			f.t.Fatalf("transaction %+v has the state %+v, expected stage %s", receipt.entry.getSlot(), state, expected)
		}
	}
}

func (f *fixture) expectRefusal(expected error, clientKey string, transactions ...*ledger.SignedTransaction) {
	f.t.Helper()
	if _, err := f.submitRequest(clientKey, transactions...); !errors.Is(err, expected) {
		f.t.Fatalf("Submit returned %v, expected %v", err, expected)
	}
}
