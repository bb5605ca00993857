package conformance

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

var requirements = []struct {
	statement string
	check     func(*fixture)
}{
	{"blocks are kept, hash-linked and signed by a known key", checkBlockChain},
	{"a stream is ordered and repeats replaced heights", checkStream},
	{"a block with two descendants is final", checkFinality},
	{"memos and data are carried unchanged", checkPayloads},
	{"spending needs the threshold weight, and blocks name the signers", checkThreshold},
	{"signatures bind the content and the chain", checkSignatureBinding},
	{"a sequence number executes once", checkExactlyOnce},
	{"sequence numbers execute in order, and lanes are independent", checkSequenceOrder},
	{"a transaction is atomic and creates its recipients", checkAtomicity},
	{"an anchor confines a transaction to its branch", checkAnchor},
	{"an orphaned transaction can be submitted again and pays once", checkOrphan},
	{"only a transaction with an expiry height expires", checkExpiry},
	{"an authority of 100 keys takes over in sequence order", checkRotation},
	{"past authorities can be read, and a fork reverts a rotation", checkAuthorityHistory},
	{"custody gets all 500 transfers of consecutive blocks", checkPriority},
}

func checkBlockChain(f *fixture) {
	for range 5 {
		f.expectNextBlock()
	}
	info := f.getInfo()
	require.Equal(f.t, []ledger.Coin{{Symbol: ledgertest.Coin, Decimals: 3}}, info.Coins)
	expected := info.Head
	for range 6 {
		header := require.Value(ledger.VerifyHeader(f.getBlock(expected.Height), info.ChainID, info.ProducerKey))
		require.Equal(f.t, expected, ledger.BlockRef{Height: header.Height, Hash: header.ComputeHash(info.ChainID)})
		expected = ledger.BlockRef{Height: header.Height - 1, Hash: header.Parent}
	}
	_, err := f.Client.GetBlock(f.t.Context(), info.Head.Height+1)
	require.Equal(f.t, true, errors.Is(err, ledger.ErrNotFound))
}

func checkStream(f *fixture) {
	for range 3 {
		f.expectNextBlock()
	}
	errDone := errors.New("done")
	expectedHeights := []uint64{2, 3, 2, 3, 4, 5}
	err := f.Client.FollowBlocks(f.t.Context(), 2, func(update ledger.BlockUpdate) error {
		require.Equal(f.t, ledger.BlockUpdate{HeadHeight: f.getInfo().Head.Height, Encoded: f.getBlock(expectedHeights[0])}, update)
		expectedHeights = expectedHeights[1:]
		switch len(expectedHeights) {
		case 4:
			return f.Fork(2)
		case 1:
			return f.ProduceBlock()
		case 0:
			return errDone
		}
		return nil
	})
	require.Equal(f.t, true, errors.Is(err, errDone))
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	err = f.Client.FollowBlocks(ctx, 5, func(ledger.BlockUpdate) error {
		cancel()
		return nil
	})
	require.Equal(f.t, true, errors.Is(err, context.Canceled))
}

func checkFinality(f *fixture) {
	for range ledger.FinalityDepth + 1 {
		f.expectNextBlock()
	}
	final := f.getBlock(1)
	require.Equal(f.t, true, f.Fork(ledger.FinalityDepth+1) != nil)
	require.NoError(f.t, f.Fork(ledger.FinalityDepth))
	require.Equal(f.t, final, f.getBlock(1))
}

// checkPayloads relies on the id of a transaction, which covers every byte of its operations.
func checkPayloads(f *fixture) {
	memo := " \"\u00e9\n" + strings.Repeat("m", ledger.MemoBytesMax-5)
	deposit := ledgertest.SignOperations(f.trader, 0, 0, []ledger.Operation{
		{Transfer: &ledger.Transfer{To: f.custody, Coin: ledgertest.Coin, Amount: 7, Memo: memo}},
		{Data: bytes.Repeat([]byte{0, 0xFF}, ledger.DataBytesMax/2)},
	})
	f.expectCode(ledger.SubmitUnauthorized, ledger.SignTransaction(ledgertest.ChainID, deposit.Transaction, f.heavy))
	f.expectCode(ledger.SubmitAccepted, deposit)
	f.expectNextBlock(deposit)
	require.Equal(f.t, ledgertest.InitialBalance+7, f.getAccount(f.custody).Balances[ledgertest.Coin])
}

func checkThreshold(f *fixture) {
	repeated := f.signBatch(ledger.Transaction{}, f.heavy)
	repeated.Signatures = slices.Repeat(repeated.Signatures, 2)
	bootstrapKey := ledgertest.NewKey(0)
	f.expectCode(ledger.SubmitUnauthorized,
		repeated, f.signBatch(ledger.Transaction{}, f.light[:]...), f.signBatch(ledger.Transaction{}, bootstrapKey))
	batch := f.signBatch(ledger.Transaction{}, f.heavy, f.light[1])
	f.expectCode(ledger.SubmitAccepted, batch)
	signers := f.expectNextBlock(batch).Transactions[0].Signers
	for index, weighted := range f.authority.Keys {
		require.Equal(f.t, weighted.Key != f.light[0].PublicKey(), signers.Has(index))
	}
}

func checkSignatureBinding(f *fixture) {
	altered := f.signBatch(ledger.Transaction{})
	altered.Transaction.Operations = ledgertest.NewTransfers(1, recipient, 2)
	foreign := ledger.SignTransaction("other", altered.Transaction, f.heavy, f.light[0])
	f.expectCode(ledger.SubmitWrongChain, foreign)
	foreign.ChainID = ledgertest.ChainID
	f.expectCode(ledger.SubmitUnauthorized, altered, foreign)
}

func checkExactlyOnce(f *fixture) {
	batch := f.signBatch(ledger.Transaction{})
	withOtherSigners := f.signBatch(ledger.Transaction{}, f.heavy, f.light[1])
	conflicting := f.signBatch(ledger.Transaction{Operations: ledgertest.NewTransfers(1, recipient, 2)})
	f.expectCode(ledger.SubmitAccepted, batch)
	f.expectCode(ledger.SubmitAlreadyPending, batch, withOtherSigners)
	f.expectCode(ledger.SubmitSequenceConflict, conflicting)
	f.expectNextBlock(batch)
	f.expectCode(ledger.SubmitSequenceConsumed, batch, withOtherSigners, conflicting)
	f.expectNextBlock()
	f.expectPaid(1)
}

func checkSequenceOrder(f *fixture) {
	first, second := f.signBatch(ledger.Transaction{}), f.signBatch(ledger.Transaction{Sequence: 1})
	otherLane := f.signBatch(ledger.Transaction{Lane: ledger.LaneCount - 1})
	f.expectCode(ledger.SubmitAccepted, second, otherLane)
	f.expectNextBlock(otherLane)
	f.expectCode(ledger.SubmitAccepted, first)
	require.Equal(f.t, 0, f.getAccount(f.custody).Sequences[0])
	require.Equal(f.t, 2, f.getAccount(f.custody).PendingSequences[0])
	f.expectNextBlock(first, second)
}

func checkAtomicity(f *fixture) {
	const half = ledgertest.InitialBalance / 2
	f.expectCode(ledger.SubmitInsufficientFunds, f.signBatch(ledger.Transaction{Operations: ledgertest.NewTransfers(3, recipient, half)}))
	f.expectNextBlock()
	require.Equal(f.t, false, f.getAccount(recipient).Exists)
	// Custody pays no fee, so it can pay out all that was deposited.
	batch := f.signBatch(ledger.Transaction{
		Operations: append(ledgertest.NewData("checkpoint"), ledgertest.NewTransfers(2, recipient, half)...),
	})
	f.expectCode(ledger.SubmitAccepted, batch)
	f.expectNextBlock(batch)
	f.expectPaid(ledgertest.InitialBalance)
}

func checkAnchor(f *fixture) {
	f.expectNextBlock()
	anchor := f.getInfo().Head
	included, pending := f.signBatch(ledger.Transaction{Anchor: anchor}), f.signBatch(ledger.Transaction{Anchor: anchor, Sequence: 1})
	f.expectCode(ledger.SubmitAccepted, included)
	f.expectNextBlock(included)
	f.expectCode(ledger.SubmitAccepted, pending)
	require.NoError(f.t, f.Fork(2))
	f.expectPaid(0)
	f.expectCode(ledger.SubmitUnknownAnchor, included, pending)
	replacement := f.signBatch(ledger.Transaction{Anchor: f.getInfo().Head})
	f.expectCode(ledger.SubmitAccepted, replacement)
	f.expectNextBlock(replacement)
}

func checkOrphan(f *fixture) {
	batch := f.signBatch(ledger.Transaction{Anchor: f.getInfo().Head})
	f.expectCode(ledger.SubmitAccepted, batch)
	f.expectNextBlock(batch)
	require.NoError(f.t, f.Fork(1))
	f.submitTransactions(batch) // The new branch may or may not have included it.
	require.NoError(f.t, f.ProduceBlock())
	f.expectPaid(1)
}

func checkExpiry(f *fixture) {
	batch := f.signBatch(ledger.Transaction{Anchor: f.getInfo().Head})
	expiring := f.signBatch(ledger.Transaction{Sequence: 1, ExpiryHeight: 3})
	f.expectCode(ledger.SubmitAccepted, expiring)
	for range 10 {
		f.expectNextBlock()
	}
	f.expectCode(ledger.SubmitExpired, expiring)
	f.expectCode(ledger.SubmitAccepted, batch)
	f.expectNextBlock(batch)
}

func checkRotation(f *fixture) {
	keys := make([]*ledger.PrivateKey, 100)
	for index := range keys {
		keys[index] = ledgertest.NewKey(100 + index)
	}
	before := f.signBatch(ledger.Transaction{})
	rotation := f.signBatch(ledger.Transaction{Sequence: 1, Operations: []ledger.Operation{{Authority: ledgertest.NewAuthority(71, keys...)}}})
	f.expectCode(ledger.SubmitAccepted, rotation, before)
	f.expectCode(ledger.SubmitWrongAuthority, f.signBatch(ledger.Transaction{Sequence: 2}))
	next := ledger.Transaction{Sequence: 2, AuthorityVersion: 1}
	f.expectCode(ledger.SubmitUnauthorized, f.signBatch(next), f.signBatch(next, keys[:70]...))
	after := f.signBatch(next, keys[:71]...)
	f.expectCode(ledger.SubmitAccepted, after)
	f.expectNextBlock(before, rotation, after)
	f.expectCode(ledger.SubmitWrongAuthority, f.signBatch(ledger.Transaction{Sequence: 3}))
}

func checkAuthorityHistory(f *fixture) {
	f.expectNextBlock()
	next := ledgertest.NewAuthority(1, f.trader)
	rotation := f.signBatch(ledger.Transaction{Anchor: f.getInfo().Head, Operations: []ledger.Operation{{Authority: next}}})
	f.expectCode(ledger.SubmitAccepted, rotation)
	f.expectNextBlock(rotation)
	for height, expected := range []*ledger.Authority{f.authority, f.authority, next} {
		require.Equal(f.t, expected, require.Value(f.Client.GetAccountAt(f.t.Context(), f.custody, uint64(height))).Authority)
	}
	_, err := f.Client.GetAccountAt(f.t.Context(), f.custody, 3)
	require.Equal(f.t, true, errors.Is(err, ledger.ErrNotFound))
	require.NoError(f.t, f.Fork(2))
	require.Equal(f.t, f.authority, require.Value(f.Client.GetAccountAt(f.t.Context(), f.custody, 2)).Authority)
	f.expectCode(ledger.SubmitAccepted, f.signBatch(ledger.Transaction{}))
}

func checkPriority(f *fixture) {
	transfers := ledgertest.NewTransfers(ledger.TransfersPerBlockMax, recipient, 1)
	deposit := ledgertest.SignOperations(f.trader, 0, 0, ledgertest.NewTransfers(1, f.custody, 1))
	heartbeat := ledgertest.SignOperations(f.heavy, 2, 0, ledgertest.NewData("heartbeat"))
	first := f.signBatch(ledger.Transaction{Operations: transfers})
	second := f.signBatch(ledger.Transaction{Operations: transfers, Sequence: 1})
	f.expectCode(ledger.SubmitAccepted, deposit, heartbeat, first, second)
	f.expectNextBlock(first, heartbeat)
	f.expectNextBlock(second)
	f.expectNextBlock(deposit)
}
