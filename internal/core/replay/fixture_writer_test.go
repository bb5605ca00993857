package replay_test

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var fixtureOutputDirectory = flag.String("write-fixtures", "",
	"write the fixtures of the current formats to this new directory")

func TestWriteFixtures(t *testing.T) {
	if *fixtureOutputDirectory == "" {
		t.Skip("set -write-fixtures to record the fixtures of a new format version")
	}
	genesis := replaytest.NewGenesis(11, 12)
	chain, err := replay.New(genesis)
	if err != nil {
		t.Fatal(err)
	}
	writer := &fixtureWriter{Producer: replaytest.NewProducer(genesis), t: t, chain: chain}
	writer.recordTrading()
	writer.recordControls()
	snapshot := chain.State().EncodeSnapshot()
	writer.recordFailures()
	writer.recordSuspension()

	if err := keyfile.Save(filepath.Join(*fixtureOutputDirectory, "signing-key.json"), replaytest.SigningKey(0)); err != nil {
		t.Fatal(err)
	}
	genesisJSON, genesisErr := json.MarshalIndent(genesis, "", "  ")
	chainJSON, err := json.MarshalIndent(recordedChain{genesis.ComputeHash(), writer.blocks}, "", "  ")
	for name, content := range map[string][]byte{
		"genesis.json": genesisJSON, "chain.json": chainJSON, "snapshot.bin": snapshot,
	} {
		err = errors.Join(err, os.WriteFile(filepath.Join(*fixtureOutputDirectory, name), content, 0o644))
	}
	if err := errors.Join(genesisErr, err); err != nil {
		t.Fatal(err)
	}
}

type fixtureWriter struct {
	*replaytest.Producer
	t      *testing.T
	chain  *replay.Chain
	blocks []recordedBlock
}

func (w *fixtureWriter) recordBlock(transactions ...ledger.IncludedTransaction) *event.Block {
	encoded := w.Produce(transactions...)
	events, err := w.chain.Apply(encoded)
	require.NoError(w.t, err)
	w.blocks = append(w.blocks, recordedBlock{w.chain.Head(), encoded})
	return events
}

// recordNodeBlock records the outstanding batches and every node's heartbeat and price feed.
func (w *fixtureWriter) recordNodeBlock(bondPrice uint64) {
	var transactions []ledger.IncludedTransaction
	for _, batch := range w.chain.State().Payouts().Outstanding() {
		transactions = append(transactions, replaytest.IncludeBatch(batch))
	}
	for _, operator := range w.chain.Genesis().Operators {
		transactions = append(transactions, w.NewOperations(operator.SigningKey.Address(),
			protocol.Heartbeat{FinalHeight: w.chain.Final().Height, StateHash: w.chain.Final().StateHash},
			protocol.PriceFeed{Prices: []uint64{bondPrice, 0, 0, 0, 0, 0}}))
	}
	w.recordBlock(transactions...)
}

// recordTrading records deposits, memos, every order type, transfers and a vote.
func (w *fixtureWriter) recordTrading() {
	var transactions []ledger.IncludedTransaction
	for index, allocation := range w.chain.Genesis().Allocations {
		offset := uint64(index % 5)
		transactions = append(transactions, w.NewDeposit(allocation.Owner, replaytest.Coin, 900_000, "buy 100 KAL @ 3.5"),
			w.NewOperations(allocation.Owner,
				protocol.PlaceOrder{ID: 1, Price: 3_999 - offset, Quantity: 10_005},
				protocol.PlaceOrder{
					ID: 2, Side: protocol.Sell, Price: 4_001 + offset, Quantity: 10_005, TimeInForce: protocol.PostOnly,
				},
				protocol.PlaceOrder{
					ID: 3, Market: replaytest.ORECoin, Price: 333 + offset, Quantity: 1_005, ExpiryHeight: 4,
				},
				protocol.PlaceOrder{
					ID: 4, Market: replaytest.ASHUSD, Side: protocol.Sell, Price: 251, Quantity: 7, ExpiryHeight: 4,
				}))
	}
	w.recordBlock(transactions...)
	w.recordNodeBlock(4_000)

	alice, bob := replaytest.TraderAddress(0), replaytest.TraderAddress(1)
	transactions = []ledger.IncludedTransaction{w.NewOperations(alice,
		protocol.PlaceOrder{ID: 5, Price: 4_002, Quantity: 25_001, TimeInForce: protocol.FillOrKill},
		protocol.PlaceOrder{ID: 6, Side: protocol.Sell, Type: protocol.MarketOrder, Quantity: 15_003},
		protocol.ReplaceOrder{ID: 3, Order: protocol.PlaceOrder{
			ID: 7, Price: 3_000, Quantity: 1_000, TimeInForce: protocol.ImmediateOrCancel,
		}},
		protocol.TransferToken{Asset: replaytest.ORE, Amount: 1, To: replaytest.TraderAddress(99)},
		protocol.Withdraw{Amount: 5_000, To: bob, Memo: "invoice 17"},
	), w.NewOperations(bob, protocol.CancelOrder{ID: 4}, protocol.CancelAll{Market: replaytest.KALCoin})}
	for _, operator := range w.chain.Genesis().Operators {
		vote := protocol.Vote{Parameter: protocol.TakerFeeBasisPoints, Value: 30, ActivationHeight: 12}
		transactions = append(transactions, w.NewOperations(operator.Owner, vote))
	}
	w.recordBlock(transactions...)
}

// recordFailures records rejections, expiries, a fork, an eviction, a rotation and a fee claim.
func (w *fixtureWriter) recordFailures() {
	trader := replaytest.TraderAddress(2)
	w.recordBlock(w.NewDeposit(trader, replaytest.USD, 1, "unreadable"), w.NewTransaction(trader, ledger.Operation{}),
		w.NewOperations(trader, protocol.CancelOrder{ID: 9}, protocol.Withdraw{},
			protocol.PlaceOrder{Market: 9}, protocol.Unbond{}))
	w.recordNodeBlock(1)
	w.Fork(1)
	w.recordBlock(w.NewOperations(replaytest.OwnerKey(4).Address(), protocol.Unbond{}))
	w.recordNodeBlock(200)
	w.recordNodeBlock(200)
	for w.Height() < 20 {
		w.recordBlock()
	}
	w.recordBlock(w.NewOperations(replaytest.OwnerKey(0).Address(), protocol.ClaimFees{}),
		w.NewOperations(trader, protocol.PlaceOrder{ID: 9, Type: protocol.MarketOrder, Quantity: 20_000}))
}

// recordControls records a trade-only key, a dead-man switch, passed market votes and open ballots.
func (w *fixtureWriter) recordControls() {
	account, tradeKey := replaytest.TraderAddress(11), replaytest.TraderAddress(50)
	order := protocol.PlaceOrder{ID: 20, Market: replaytest.ORECoin, Price: 300, Quantity: 2_000}
	transactions := []ledger.IncludedTransaction{
		w.NewOperations(account, protocol.GrantTradeKey{Key: tradeKey, ExpiryHeight: 100}, protocol.ScheduleCancelAll{Height: 15}),
		w.NewOperations(tradeKey, protocol.Delegated{Account: account, Operation: order}),
		w.NewOperations(replaytest.OwnerKey(0).Address(), protocol.Expel{Owner: replaytest.OwnerKey(1).Address()}),
	}
	rules := protocol.MarketRules{TickSize: 5, LotSize: 10, OrderValueMin: 1}
	for _, operator := range w.chain.Genesis().Operators {
		vote := protocol.MarketVote{Market: replaytest.ASHUSD, Rules: rules, ActivationHeight: 12}
		transactions = append(transactions, w.NewOperations(operator.Owner, vote, protocol.NewHaltVote(vote.Market, true, 12)))
	}
	require.Equal(w.t, 0, len(w.recordBlock(transactions...).Rejections))
}

// recordSuspension records a withdrawal for which only 7 of the remaining 10 signers post a signature.
func (w *fixtureWriter) recordSuspension() {
	w.recordNodeBlock(200)
	trader := replaytest.TraderAddress(3)
	batch := w.recordBlock(w.NewOperations(trader, protocol.Withdraw{Amount: 1_000, To: trader})).Sealed[0]
	var posts []ledger.IncludedTransaction
	for _, index := range []int{0, 1, 2, 3, 5, 6, 7} {
		key := replaytest.SigningKey(index)
		posts = append(posts, w.NewOperations(key.Address(), protocol.PostSignatures{Signatures: []protocol.PostedSignature{
			{Sequence: batch.Transaction.Sequence, BatchID: batch.ID, Signature: key.Sign(batch.ID)},
		}}))
	}
	w.recordBlock(posts...)
	w.recordBlock()
	w.recordNodeBlock(200)
	require.Equal(w.t, 1, len(w.chain.State().Signers().Active().Suspended))
}
