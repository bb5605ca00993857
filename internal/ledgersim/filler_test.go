package ledgersim_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// coinUnits is one coin in base units.
const coinUnits = 1_000

// unsignedFixture is a ledger whose accounts have public keys only, which makes 100,000 of them cheap.
// Account 0 has priority, and a lower index is an older account.
type unsignedFixture struct {
	*ledgersim.Ledger
	addresses []ledger.Address
}

func newPublicKey(index int) (key ledger.PublicKey) {
	binary.BigEndian.PutUint64(key[:], uint64(index)+1)
	return key
}

func newUnsignedFixture(balances []uint64, options ledgersim.Options) *unsignedFixture {
	genesis, _ := ledgertest.NewGenesis(0)
	genesis.Profile = options.Profile
	f := &unsignedFixture{}
	for index, balance := range balances {
		f.addresses = append(f.addresses, newPublicKey(index).Address())
		genesis.Accounts = append(genesis.Accounts,
			ledgersim.GenesisAccount{Address: f.addresses[index], Balances: []uint64{balance}, IsPriority: index == 0})
	}
	f.Ledger = require.Value(ledgersim.New(genesis, ledgertest.NewProducerKey(), options))
	return f
}

func (f *unsignedFixture) newTransaction(index int, sequence uint64, operations []ledger.Operation) *ledger.SignedTransaction {
	return &ledger.SignedTransaction{
		ChainID: ledgertest.ChainID, Signatures: []ledger.KeySignature{{Key: newPublicKey(index)}},
		Transaction: ledger.Transaction{Sender: f.addresses[index], Sequence: sequence, Operations: operations},
	}
}

// submitNext submits operations with the first free sequence number of the account's lane 0.
func (f *unsignedFixture) submitNext(index int, operations []ledger.Operation) ledger.SubmitResult {
	return f.SubmitTrusted(f.newTransaction(index, f.GetAccount(f.addresses[index]).PendingSequences[0], operations))[0]
}

func (f *unsignedFixture) countExecuted(index int) uint64 {
	return f.GetAccount(f.addresses[index]).Sequences[0]
}

func (f *unsignedFixture) countPendingOf(index int) uint64 {
	return f.GetAccount(f.addresses[index]).PendingSequences[0] - f.countExecuted(index)
}

func newPayloads(count, sizeBytes int) []ledger.Operation {
	return slices.Repeat(newFiller(sizeBytes), count)
}

// fillerShape is a way to use 5,000 coins for taking the ledger's space.
type fillerShape struct {
	accountCount, roundCount int
	operations               []ledger.Operation
	// isHalfFunded gives the coins to every second account.
	isHalfFunded bool
}

var fillerShapes = map[string]fillerShape{
	"one account with small transactions":         {1, 60_000, newFiller(30), false},
	"one account with full blocks of transfers":   {1, 250, newTransfers(500, recipient, 1), false},
	"5 accounts fill the mempool with bytes":      {5, 1_000, newFiller(4_000), false},
	"5 accounts fill the mempool with operations": {5, 45, newPayloads(2_048, 1), false},
	"100 accounts with large transactions":        {100, 8, newPayloads(512, 1), false},
	"500 accounts with a transfer":                {500, 1, newTransfers(1, recipient, 1), false},
	"1,200 accounts":                              {1_200, 80, newFiller(1), false},
	"2,000 accounts with a transfer":              {2_000, 1, newTransfers(1, recipient, 1), false},
	"2,400 accounts, half of them funded":         {2_400, 60, newFiller(1), true},
	"40,000 accounts":                             {40_000, 2, newFiller(30), false},
	"40,000 small senders fill the mempool":       {40_000, 1, newFiller(450), false},
	"125,000 accounts":                            {125_000, 1, newPayloads(12, 1), false},
}

func (s fillerShape) listBalances() []uint64 {
	balances := slices.Repeat([]uint64{5_000 * coinUnits / uint64(s.accountCount)}, s.accountCount)
	for index := 0; s.isHalfFunded && index < len(balances); index += 2 {
		balances[index], balances[index+1] = 1, 2*balances[index]-1
	}
	return balances
}

type traderRequest struct {
	name       string
	balance    uint64
	operations []ledger.Operation
}

func TestTradersGetIntoTheNextBlockAgainstEveryFillerShape(t *testing.T) {
	cancel, requote := newFiller(30), newPayloads(2_000, 45)
	older := []traderRequest{
		{"custody's payout", 1_000_000 * coinUnits, newTransfers(1, recipient, 1)},
		{"an older, empty account's cancel", 0, cancel},
		{"an older account's deposit of 1 coin", coinUnits, newTransfers(1, recipient, coinUnits)},
	}
	newer := []traderRequest{
		{"a newer account's cancel with 1 coin", coinUnits, cancel},
		{"a newer account's 2,000 orders with 250 coins", 250 * coinUnits, requote},
		{"a newer account's deposit of 20 coins", 20 * coinUnits, newTransfers(1, recipient, 20*coinUnits)},
	}
	for name, shape := range fillerShapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var balances []uint64
			requests := map[int]traderRequest{}
			for index, request := range slices.Concat(older, newer) {
				if index == len(older) {
					balances = append(balances, shape.listBalances()...)
				}
				requests[len(balances)] = request
				balances = append(balances, request.balance)
			}
			f := newUnsignedFixture(balances, ledgersim.Options{})
			// The last tenth of the filler follows the requests, and tries to evict them.
			fillerCount := shape.roundCount * shape.accountCount
			for count := range fillerCount + fillerCount/10 {
				f.submitNext(len(older)+count%shape.accountCount, shape.operations)
				for index := 0; count == fillerCount-1 && index < len(balances); index++ {
					if request, found := requests[index]; found {
						require.Equal(t, ledger.SubmitAccepted, f.submitNext(index, request.operations).Code)
					}
				}
			}
			if size := len(f.ProduceBlock(0).Encoded); size > ledger.DefaultBlockBytesMax || f.CountPending() == 0 {
				t.Errorf("block has %d bytes and leaves %d transactions, expected a congested block", size, f.CountPending())
			}
			for index, request := range requests {
				if f.countExecuted(index) != 1 {
					t.Errorf("the block lacks %s", request.name)
				}
			}
		})
	}
}

func TestBalanceBuysInclusionButNoEarlierExecution(t *testing.T) {
	f := newUnsignedFixture([]uint64{0, coinUnits, 3 * coinUnits, 1_000_000 * coinUnits}, ledgersim.Options{BlockBytesMax: 64 << 10})
	var arrivals []*ledger.SignedTransaction
	for sequence := range uint64(100) {
		arrivals = append(arrivals, f.newTransaction(1, sequence, newFiller(950)), f.newTransaction(2, sequence, newFiller(950)))
	}
	arrivals = append(arrivals, f.newTransaction(3, 0, newFiller(30)))
	f.SubmitTrusted(arrivals...)
	indexes := findIndexes(require.Value(ledger.DecodeBlock(f.ProduceBlock(0).Encoded)), arrivals)
	if !slices.IsSorted(indexes) || indexes[len(indexes)-1] != len(arrivals)-1 {
		t.Errorf("block holds arrivals %v, expected ascending order up to the last", indexes)
	}
	// The block holds 65 of these. The balances divide 49 into 12 and 37, and the older account gets the other 16.
	require.Equal(t, 37, f.countExecuted(2))
	require.Equal(t, 28, f.countExecuted(1))
}

func TestFullMempoolEvictsLargeSendersNewestFirstAndKeepsEachShare(t *testing.T) {
	const capacityBytes, fundedIndex, smallIndex = 400_000, 7, 8
	f := newUnsignedFixture([]uint64{0, 0, 0, 0, 0, 0, 3 * coinUnits, coinUnits, 0}, ledgersim.Options{MempoolBytesMax: capacityBytes})
	// Each transaction counts as 9,600 bytes, so the mempool holds 41 and an account 10.
	large := newPayloads(200, 1)
	for _, index := range []int{smallIndex, 6} {
		require.Equal(t, ledger.SubmitAccepted, f.submitNext(index, newFiller(30)).Code)
	}
	for _, index := range []int{fundedIndex, 5, 4, 3, 2, 1} {
		for range 10 {
			require.Equal(t, ledger.SubmitAccepted, f.submitNext(index, large).Code)
		}
	}
	require.Equal(t, ledger.SubmitMempoolFull, f.submitNext(1, large).Code)
	require.Equal(t, ledger.SubmitMempoolFull, f.submitNext(5, large).Code)
	// A quarter of the coins protects a quarter of half of the capacity.
	for index, expected := range []uint64{0, 10, 10, 10, 6, 0, 1, 5, 1} {
		require.Equal(t, expected, f.countPendingOf(index))
	}
	require.Equal(t, 43, f.CountPending())
}

func TestEvictionTakesTransactionsBehindAGapFirst(t *testing.T) {
	f := newUnsignedFixture(make([]uint64, 6), ledgersim.Options{MempoolBytesMax: 43 * 9_600})
	large := newPayloads(200, 1)
	behindGap := f.SubmitTrusted(f.newTransaction(5, 9, large))[0]
	for count := range 40 {
		f.submitNext(1+count%4, large)
	}
	for range 3 {
		require.Equal(t, true, f.IsPending(behindGap.ID))
		require.Equal(t, ledger.SubmitAccepted, f.submitNext(5, large).Code)
	}
	require.Equal(t, false, f.IsPending(behindGap.ID))
}

func TestMempoolHoldsFortyThousandDeposits(t *testing.T) {
	const depositCount = 40_000
	f := newUnsignedFixture(slices.Repeat([]uint64{coinUnits}, 1+depositCount), ledgersim.Options{})
	for index := range depositCount {
		f.submitNext(1+index, newTransfers(1, f.addresses[0], coinUnits))
	}
	require.Equal(t, depositCount, f.CountPending())
	f.ProduceBlock(0)
	require.Equal(t, depositCount-ledger.TransfersPerBlockMax, f.CountPending())
}
