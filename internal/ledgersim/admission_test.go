package ledgersim_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/ledger"
)

// identityKey has order 1, so the signature (R = identity, S = 0) satisfies the equation for any message.
var identityKey = ledger.PublicKey{1}

func TestInvalidTransactionIsRefusedAndChangesNothing(t *testing.T) {
	f := newFixture(t, 3, ledgersim.Options{})
	f.expectNextBlock()
	key := f.keys[0]
	withOperations := func(operations []ledger.Operation) *ledger.SignedTransaction {
		return signOperations(key, 0, 0, operations)
	}
	withFields := func(transaction ledger.Transaction) *ledger.SignedTransaction {
		return f.signAsAccountZero(transaction, key)
	}
	withTransfer := func(transfer ledger.Transfer) *ledger.SignedTransaction {
		return withOperations([]ledger.Operation{{Transfer: &transfer}})
	}
	modified := withOperations(newData("signed"))
	modified.Transaction.Operations = newData("modified")
	otherChain := ledger.SignTransaction("other", modified.Transaction, key)
	relabelled := &ledger.SignedTransaction{
		ChainID: ledgertest.ChainID, Transaction: otherChain.Transaction, Signatures: otherChain.Signatures,
	}
	smallOrder := &ledger.Authority{Threshold: 1, Keys: []ledger.WeightedKey{{Key: identityKey, Weight: 1}}}

	for expected, cases := range map[ledger.SubmitCode]map[string]*ledger.SignedTransaction{
		ledger.SubmitMalformed: {
			"no operations":         withOperations(nil),
			"unknown lane":          withFields(ledger.Transaction{Lane: ledger.LaneCount}),
			"zero amount":           withOperations(newTransfers(1, recipient, 0)),
			"unknown coin":          withTransfer(ledger.Transfer{Coin: "coin", Amount: 1}),
			"memo is not UTF-8":     withTransfer(ledger.Transfer{Coin: ledgertest.Coin, Amount: 1, Memo: "\xff"}),
			"amounts overflow":      withOperations(newTransfers(2, recipient, math.MaxUint64/2+1)),
			"more than a block":     withOperations(newTransfers(ledger.TransfersPerBlockMax+1, recipient, 1)),
			"oversized data":        withOperations(newData(strings.Repeat("x", ledger.DataBytesMax+1))),
			"zero threshold":        withOperations(newAuthorityChange(0, key)),
			"unreachable threshold": withOperations(newAuthorityChange(2, key)),
			"empty authority":       withOperations(newAuthorityChange(1)),
			"duplicated key":        withOperations(newAuthorityChange(2, key, key)),
			"small-order authority": withOperations([]ledger.Operation{{Authority: smallOrder}}),
			"two authority changes": withOperations(slices.Repeat(newAuthorityChange(1, key), 2)),
		},
		ledger.SubmitUnauthorized: {
			"no signature":              f.signAsAccountZero(ledger.Transaction{}),
			"another key":               f.signAsAccountZero(ledger.Transaction{}, f.keys[1]),
			"modified after signing":    modified,
			"another chain's signature": relabelled,
		},
		ledger.SubmitUnknownAnchor: {
			"wrong hash":    withFields(ledger.Transaction{Anchor: ledger.BlockRef{Height: 1, Hash: ledger.Hash{1}}}),
			"future height": withFields(ledger.Transaction{Anchor: ledger.BlockRef{Height: 2, Hash: f.Head().Hash}}),
		},
		ledger.SubmitWrongChain:      {"chain id": otherChain},
		ledger.SubmitUnknownAccount:  {"new key": signOperations(ledgertest.NewKey(99), 0, 0, newData(""))},
		ledger.SubmitSequenceTooHigh: {"outside the window": withFields(ledger.Transaction{Sequence: ledgersim.SequenceWindow})},
		ledger.SubmitWrongAuthority:  {"future version": withFields(ledger.Transaction{AuthorityVersion: 1})},
		ledger.SubmitExpired:         {"at the head": withFields(ledger.Transaction{ExpiryHeight: 1})},
		ledger.SubmitInsufficientFunds: {
			"second transfer": withOperations(newTransfers(2, recipient, ledgertest.InitialBalance)),
		},
	} {
		for name, signed := range cases {
			if result := f.Submit(signed)[0]; result.Code != expected || result.Message == "" {
				t.Errorf("%s: code is %s (%q), expected %s with a message", name, result.Code, result.Message, expected)
			}
		}
	}
	f.expectNextBlock()
	f.expectBalance(key.Address(), ledgertest.InitialBalance)
}

func TestSmallOrderKeyCannotSpend(t *testing.T) {
	f := newFixture(t, 1, ledgersim.Options{})
	f.expectAccepted(signOperations(f.keys[0], 0, 0, newTransfers(1, identityKey.Address(), 5)))
	f.ProduceBlock(0)
	f.expectCode(ledger.SubmitUnauthorized, &ledger.SignedTransaction{
		ChainID:     ledgertest.ChainID,
		Transaction: ledger.Transaction{Sender: identityKey.Address(), Operations: newTransfers(1, recipient, 5)},
		Signatures:  []ledger.KeySignature{{Key: identityKey, Signature: ledger.Signature{1}}},
	})
}

func TestInvalidSignatureRefusesOnlyItsTransaction(t *testing.T) {
	for _, count := range []int{1, 2, 3, 200} {
		f := newFixture(t, count, ledgersim.Options{})
		var transactions []*ledger.SignedTransaction
		for _, key := range f.keys {
			transactions = append(transactions, signOperations(key, 0, 0, newData("")))
		}
		invalidIndex := count / 2
		transactions[invalidIndex].Signatures[0].Signature[40] ^= 1
		for index, result := range f.Submit(transactions...) {
			if result.IsPending() == (index == invalidIndex) {
				t.Errorf("transaction %d of %d has code %s", index, count, result.Code)
			}
		}
	}
}

func TestTransactionExecutesOnce(t *testing.T) {
	f := newFixture(t, 1, ledgersim.Options{})
	payment := signOperations(f.keys[0], 0, 0, newTransfers(1, recipient, 7))
	f.expectAccepted(payment)
	f.expectCode(ledger.SubmitAlreadyPending, payment)
	f.expectCode(ledger.SubmitSequenceConflict, signOperations(f.keys[0], 0, 0, newTransfers(1, recipient, 8)))
	f.expectNextBlock(payment)
	f.expectCode(ledger.SubmitSequenceConsumed, payment)
	f.expectNextBlock()
	f.expectBalance(recipient, 7)
}

func TestPendingTransfersReserveFundsUntilTheyExpire(t *testing.T) {
	f := newFixture(t, 1, ledgersim.Options{})
	everything := newTransfers(1, recipient, ledgertest.InitialBalance)
	f.expectAccepted(f.signAsAccountZero(ledger.Transaction{Sequence: 1, ExpiryHeight: 1, Operations: everything},
		f.keys[0]))
	competing := signOperations(f.keys[0], 1, 0, newTransfers(1, recipient, 1))
	f.expectCode(ledger.SubmitInsufficientFunds, competing)
	f.expectNextBlock()
	f.expectAccepted(competing)
}

func TestPendingSequenceFallsBackToAnExpiredTransaction(t *testing.T) {
	f := newFixture(t, 1, ledgersim.Options{})
	address := f.keys[0].Address()
	if err := f.SetHold(address, true); err != nil {
		t.Fatal(err)
	}
	for sequence, expiryHeight := range []uint64{0, 1, 0} {
		transaction := ledger.Transaction{Sequence: uint64(sequence), ExpiryHeight: expiryHeight}
		f.expectAccepted(f.signAsAccountZero(transaction, f.keys[0]))
	}
	for _, expected := range []uint64{3, 1} {
		if actual := f.GetAccount(address).PendingSequences[0]; actual != expected {
			t.Errorf("pending sequence at height %d is %d, expected %d", f.Head().Height, actual, expected)
		}
		f.ProduceBlock(0)
	}
}

// newMultisigFixture hands account 0 to keys 1 to 3 with threshold 2. It is then at sequence 1 and version 1.
func newMultisigFixture(t *testing.T) *fixture {
	f := newFixture(t, 6, ledgersim.Options{})
	f.expectAccepted(signOperations(f.keys[0], 0, 0, newAuthorityChange(2, f.keys[1:4]...)))
	f.ProduceBlock(0)
	return f
}

func TestMultisigNeedsDistinctKeysOfThresholdWeight(t *testing.T) {
	f := newMultisigFixture(t)
	batch := ledger.Transaction{Sequence: 1, AuthorityVersion: 1}
	f.expectCode(ledger.SubmitUnauthorized,
		f.signAsAccountZero(batch, f.keys[0]),
		f.signAsAccountZero(batch, f.keys[1]),
		f.signAsAccountZero(batch, f.keys[1], f.keys[1]),
		f.signAsAccountZero(batch, f.keys[1], f.keys[4]))
	accepted := f.signAsAccountZero(batch, f.keys[1], f.keys[3])
	f.expectAccepted(accepted)

	otherSubset := f.signAsAccountZero(batch, f.keys[2], f.keys[3])
	duplicates := []ledgersim.Candidate{
		ledgersim.DecodeCandidate(ledgertest.ChainID, []ledger.Coin{{Symbol: ledgertest.Coin}}, ledger.ProfileStandard, otherSubset.Encode()),
	}
	f.ScreenCandidates(duplicates)
	if duplicates[0].CountUnverifiedSignatures() != 0 {
		t.Error("a duplicate with other signatures would be verified")
	}
	f.expectCode(ledger.SubmitAlreadyPending, otherSubset)

	signers := f.expectNextBlock(accepted).Transactions[0].Signers
	for index, key := range f.GetAccount(f.keys[0].Address()).Authority.Keys {
		if expected := key.Key != f.keys[2].PublicKey(); signers.Has(index) != expected {
			t.Errorf("signer bit %d is %t, expected %t", index, signers.Has(index), expected)
		}
	}
}

func TestTransactionsArriveOutOfOrderAcrossPendingRotations(t *testing.T) {
	f := newMultisigFixture(t)
	oldSet, newKey, newestKey := f.keys[1:3], f.keys[4], f.keys[5]
	before := f.signAsAccountZero(ledger.Transaction{Sequence: 1, AuthorityVersion: 1}, oldSet...)
	rotation := f.signAsAccountZero(ledger.Transaction{
		Sequence: 2, AuthorityVersion: 1, Operations: newAuthorityChange(1, newKey),
	}, oldSet...)
	stale := f.signAsAccountZero(ledger.Transaction{Sequence: 3, AuthorityVersion: 1}, oldSet...)
	after := f.signAsAccountZero(ledger.Transaction{Sequence: 3, AuthorityVersion: 2}, newKey)
	nextRotation := f.signAsAccountZero(ledger.Transaction{
		Sequence: 4, AuthorityVersion: 2, Operations: newAuthorityChange(1, newestKey),
	}, newKey)
	last := f.signAsAccountZero(ledger.Transaction{Sequence: 5, AuthorityVersion: 3}, newestKey)

	f.expectCode(ledger.SubmitWrongAuthority, after)
	// The old set takes the sequence number after the rotation before the ledger knows of the rotation.
	f.expectAccepted(stale, rotation)
	f.expectCode(ledger.SubmitUnauthorized, f.signAsAccountZero(after.Transaction, oldSet...))
	f.expectAccepted(nextRotation, last, after)
	f.expectCode(ledger.SubmitWrongAuthority, stale)
	f.expectNextBlock()
	f.expectAccepted(before)
	f.expectNextBlock(before, rotation, after, nextRotation, last)
	f.expectCode(ledger.SubmitSequenceConsumed, before, rotation, stale)
	f.expectCode(ledger.SubmitWrongAuthority,
		f.signAsAccountZero(ledger.Transaction{Lane: 1, AuthorityVersion: 1}, oldSet...))
}

func TestRotationRemovesOldSetsTransactionsFromOtherLanes(t *testing.T) {
	f := newMultisigFixture(t)
	rotation := f.signAsAccountZero(ledger.Transaction{
		Sequence: 1, AuthorityVersion: 1, Operations: newAuthorityChange(1, f.keys[4]),
	}, f.keys[1:3]...)
	f.expectAccepted(rotation, f.signAsAccountZero(ledger.Transaction{Lane: 1, AuthorityVersion: 1}, f.keys[1:3]...))
	f.expectNextBlock(rotation)
	if f.CountPending() != 0 {
		t.Error("a transaction of the replaced authority is still pending")
	}
}

func TestSignatureUnderExpiredRotationDoesNotCarryOver(t *testing.T) {
	f := newFixture(t, 3, ledgersim.Options{})
	f.expectAccepted(
		f.signAsAccountZero(ledger.Transaction{
			Sequence: 1, ExpiryHeight: 1, Operations: newAuthorityChange(1, f.keys[1]),
		}, f.keys[0]),
		f.signAsAccountZero(ledger.Transaction{Lane: 1, AuthorityVersion: 1}, f.keys[1]))
	f.expectNextBlock()
	otherRotation := signOperations(f.keys[0], 0, 0, newAuthorityChange(1, f.keys[2]))
	f.expectAccepted(otherRotation)
	f.expectNextBlock(otherRotation)
	f.expectNextBlock()
}

func TestFullMempoolStillAdmitsPriorityAndSmallSenders(t *testing.T) {
	const mempoolBytesMax = 1 << 20
	f := newFixture(t, 12, ledgersim.Options{MempoolBytesMax: mempoolBytesMax})
	filler := slices.Repeat(newData(strings.Repeat("x", ledger.DataBytesMax)), 8)
	var submitted []*ledger.SignedTransaction
	submitFiller := func(signed *ledger.SignedTransaction) bool {
		submitted = append(submitted, signed)
		return f.Submit(signed)[0].IsPending()
	}
	for _, spammer := range f.keys[2:] {
		sequence := uint64(1)
		for _, operations := range [][]ledger.Operation{filler, newData("")} {
			for submitFiller(signOperations(spammer, 0, sequence, operations)) {
				sequence++
			}
		}
		f.expectCode(ledger.SubmitMempoolFull, signOperations(spammer, 0, sequence, newData("")))
	}
	pendingBytes := 0
	for _, signed := range submitted {
		if f.IsPending(signed.ComputeID()) {
			pendingBytes += len(signed.Transaction.AppendTo(nil))
		}
	}
	if pendingBytes > mempoolBytesMax || pendingBytes < mempoolBytesMax*95/100 {
		t.Fatalf("mempool has %d bytes, expected slightly less than %d", pendingBytes, mempoolBytesMax)
	}
	batch := signOperations(f.keys[0], 0, 0, newTransfers(ledger.TransfersPerBlockMax, recipient, 1))
	heartbeat := signOperations(f.keys[1], 2, 0, newData("heartbeat"))
	f.expectAccepted(heartbeat, batch)
	f.expectNextBlock(batch, heartbeat)

	for range 1200 {
		f.ProduceBlock(0)
	}
	if f.CountPending() != 0 || f.CountPendingBytes() != 0 {
		t.Errorf("%d transactions without a predecessor are still pending", f.CountPending())
	}
}
