package relay_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func (f *fixture) getCustodyLane() derive.Lane {
	return derive.Lane{Address: ledger.Address(f.Custody.Custody)}
}

func TestOnlyTheFirstCollectorThatHasABatchSendsIt(t *testing.T) {
	f := newFixture(t)
	batches := []*evmtest.Batch{f.sealPayouts(200), f.sealPayouts(300), f.sealPayouts(1)}
	for _, batch := range batches {
		f.expectCode(1, batch.Sign(), ledger.SubmitAccepted)
		f.expectCode(3, batch.Sign(f.Signers.Keys[1:]...), ledger.SubmitAccepted)
		f.expectCode(3, batch.Sign(), ledger.SubmitAlreadyPending)
	}
	f.runTurns(0, 1, 2, 3)
	require.Equal(t, f.Wallets[21].Address, getSender(f.pending[0]))
	// A node whose relay has only observed the batches must not post its signature. The third exceeds 500 transfers.
	require.Equal(t, []uint64{2, 3}, []uint64{f.findPendingSequence(0, f.getCustodyLane()), f.findPendingSequence(1, f.getCustodyLane())})
	require.Equal(t, 2, f.minePending())
	f.runTurns(0, 1, 2, 3)
	require.Equal(t, 1, f.minePending())
	f.runTurns(0, 1, 2, 3)
	require.Equal(t, 0, f.minePending())
	f.expectPaid(0, 3)
	f.expectPaid(299, 1)
	f.expectCode(1, batches[2].Sign(), ledger.SubmitSequenceConsumed)
}

func TestRelayRefusesABatchThatWouldRevert(t *testing.T) {
	f := newFixture(t)
	valid := f.sealPayouts(1)
	for expected, modify := range map[ledger.SubmitCode]func(*ledger.Transaction){
		ledger.SubmitUnknownAnchor:   func(b *ledger.Transaction) { b.Anchor.Hash[0]++ },
		ledger.SubmitWrongAuthority:  func(b *ledger.Transaction) { b.AuthorityVersion++ },
		ledger.SubmitSequenceTooHigh: func(b *ledger.Transaction) { b.Sequence += 128 },
		ledger.SubmitMalformed:       func(b *ledger.Transaction) { b.ExpiryHeight = 1000 },
	} {
		modified := *valid
		modify(&modified.Transaction)
		f.expectCode(0, modified.Sign(), expected)
	}
	f.expectCode(0, valid.Sign(f.Signers.Keys[0], f.Signers.Keys[0], f.Signers.Keys[1]), ledger.SubmitUnauthorized)
	forged := valid.Sign()
	forged.Signatures[1].Signature[3]++
	f.expectCode(0, forged, ledger.SubmitUnauthorized)
	f.expectCode(0, valid.Sign(), ledger.SubmitAccepted)
	f.Sequence--
	f.expectCode(0, f.sealPayouts(2).Sign(), ledger.SubmitSequenceConflict)

	// The derived chain keeps the anchor until the new branch is longer.
	require.NoError(t, f.RemoveBlocks(t.Context(), 1))
	f.MineEmptyBlocks(1)
	f.runTurns(0)
	require.Equal(t, 0, f.minePending())
	require.Equal(t, 0, f.findPendingSequence(0, f.getCustodyLane()))
}

func TestCertifiedCopyThatCannotExecuteHoldsNoBatchBack(t *testing.T) {
	f := newFixture(t)
	var stranger *wallet.Wallet
	signCopy := func(gasLimit uint64, input []byte) *types.Transaction {
		return require.Value(stranger.SignCall(t.Context(), &f.Custody.Custody, gasLimit, f.certifyInput(input, f.Signers.Keys[3], stranger)))
	}
	for name, signBadCopy := range map[string]func(*evmtest.Batch) *types.Transaction{
		"too little weight": func(b *evmtest.Batch) *types.Transaction {
			return signCopy(params.MaxTxGas, b.EncodeCall(f.Signers.Keys[0]))
		},
		"too little gas": func(b *evmtest.Batch) *types.Transaction { return signCopy(300_000, b.EncodeCall()) },
		"other authority": func(b *evmtest.Batch) *types.Transaction {
			return signCopy(params.MaxTxGas, contracts.EncodeBatchCall(b.Sign(), evmtest.NewSignerSet(0, seatCount+1).Authority))
		},
		// It can stay in the mempool for good, while it appears to outbid the relays.
		"blob without a fee": func(b *evmtest.Batch) *types.Transaction {
			model := signCopy(params.MaxTxGas, b.EncodeCall())
			return types.MustSignNewTx(evmtest.DeriveWalletKey(1), types.LatestSignerForChainID(model.ChainId()), &types.BlobTx{
				Nonce: model.Nonce(), To: *model.To(), Gas: model.Gas(), Data: model.Data(), BlobHashes: []common.Hash{{1}},
				ChainID: uint256.MustFromBig(model.ChainId()), GasTipCap: uint256.MustFromBig(model.GasTipCap()), GasFeeCap: uint256.MustFromBig(model.GasFeeCap()),
			})
		},
		"behind another one": func(b *evmtest.Batch) *types.Transaction {
			signCopy(0, nil)
			return signCopy(params.MaxTxGas, b.EncodeCall())
		},
	} {
		stranger = f.NewWallet(1)
		stranger.Fees.Tip *= 2
		batch := f.sealPayouts(1)
		f.broadcastTransaction(signBadCopy(batch))
		f.expectCode(0, batch.Sign(), ledger.SubmitAccepted)
		f.runTurns(0)
		if f.pending = f.pending[1:]; f.minePending() != 1 {
			t.Fatalf("a copy with the defect %q holds the batch back", name)
		}
	}

	// A valid copy is awaited for one height. After that, no other is.
	stranger = f.NewWallet(1)
	stranger.Fees.Tip *= 2
	batch := f.sealPayouts(1)
	valid := signCopy(params.MaxTxGas, batch.EncodeCall())
	f.broadcastTransaction(valid)
	f.expectCode(2, batch.Sign(), ledger.SubmitAccepted)
	f.runTurns(0, 2)
	require.Equal(t, 1, len(f.pending))
	f.pending = nil
	f.minePending()
	for _, index := range []int{0, 2} {
		require.Value(f.relays[index].SendBatches(t.Context(), f.now))
	}
	require.Equal(t, batch.Sequence, f.findPendingSequence(0, f.getCustodyLane()))
	f.broadcastTransaction(valid)
	require.Equal(t, batch.Sequence, f.findPendingSequence(0, f.getCustodyLane()))
	f.runTurns(2)
	f.pending = f.pending[1:]
	require.Equal(t, 1, f.minePending())
	f.expectPaid(0, 6)
}

func TestRelayRepeatsATransactionThatWasRefusedDroppedOrOrphaned(t *testing.T) {
	f := newFixture(t)
	f.expectCode(0, f.sealPayouts(1).Sign(), ledger.SubmitAccepted)
	f.sendErr = errors.New("insufficient funds for gas * price + value")
	for range 3 {
		_, err := f.relays[0].SendBatches(t.Context(), f.now)
		require.ErrorContains(t, err, "insufficient funds")
	}
	f.sendErr = nil
	f.runTurns(0)
	first := f.pending
	f.pending = nil
	f.minePending()
	f.runTurns(0)
	if len(first) != 1 || len(f.pending) != 1 || first[0].Nonce() != f.pending[0].Nonce() {
		t.Fatalf("mempool had %v and then %v, expected a single transaction with the same nonce", first, f.pending)
	}
	f.minePending()
	f.ReplaceBlocks(1)
	f.deriveBlocks()
	f.expectPaid(0, 0)
	f.runTurns(0)
	require.Equal(t, 1, f.minePending())
	f.expectPaid(0, 1)
}

func TestAnyRelayCompletesAnIncompleteBatchOnce(t *testing.T) {
	f := newFixture(t)
	batch, next := f.sealPayouts(400), f.sealPayouts(1)
	f.pending = append(f.pending, require.Value(f.Wallets[1].SignCall(t.Context(), &f.Custody.Custody, 9_000_000, batch.EncodeCall())))
	f.expectCode(3, next.Sign(), ledger.SubmitAccepted)
	f.minePending()
	f.expectPaid(0, 1)
	f.expectPaid(399, 0)
	f.runTurns(1, 2, 3)
	require.Equal(t, f.certifyInput(contracts.EncodeResumeCall(&batch.Transaction), f.Signers.Keys[1], f.Wallets[21]), f.pending[0].Data())
	require.Equal(t, 2, f.minePending())
	f.runTurns(1, 2, 3)
	require.Equal(t, 0, f.minePending())
	f.expectPaid(0, 2)
	f.expectPaid(399, 1)
}

func TestWithdrawnSubstituteRemovesOnlyItsOwnWeight(t *testing.T) {
	f := newFixture(t)
	// The owner of the last seat becomes a wallet.
	next := evmtest.NewSignerSet(0, seatCount)
	owner := f.Wallets[1]
	next.Authority.Keys[3].Owner = ledger.Address(owner.Address)
	rotation, behind := f.SealRotation(next), f.sealPayouts(1)
	f.expectCode(0, rotation.Sign(), ledger.SubmitAccepted)
	nameSubstitute := func(seed byte) *ledger.PrivateKey {
		key := ledger.NewEVMPrivateKey(ledger.Seed{seed})
		input := contracts.EncodeSubstituteCall(ledger.NewSetSubstituteKey(f.GetChainID(), ledger.Address(f.Custody.Custody), ledger.Address(owner.Address), key))
		f.pending = append(f.pending, f.SignCall(owner, f.Custody.Custody, input))
		f.minePending()
		return key
	}
	f.runTurns(0)
	substitute := nameSubstitute(1)
	for _, index := range []int{0, 1} {
		f.expectCode(index, behind.Sign(next.Keys[0], next.Keys[1], substitute), ledger.SubmitAccepted)
	}
	f.expectCode(1, behind.Sign(next.Keys[1], next.Keys[2], substitute), ledger.SubmitAlreadyPending)
	nameSubstitute(2)
	require.Equal(t, []uint64{1, 2}, []uint64{f.findPendingSequence(0, f.getCustodyLane()), f.findPendingSequence(1, f.getCustodyLane())})
	f.runTurns(0, 1)
	require.Equal(t, 1, f.minePending())
	f.expectPaid(0, 1)
}

// Without EIP-2935 the window is 256 blocks, and not 8,191.
func TestRelayProvesAnAnchorThatHasLeftTheWindow(t *testing.T) {
	f := newFixture(t, func(genesis *core.Genesis) { delete(genesis.Alloc, params.HistoryStorageAddress) })
	batch := f.sealPayouts(1)
	f.MineEmptyBlocks(420)
	f.deriveBlocks()
	f.expectCode(0, batch.Sign(), ledger.SubmitAccepted)
	f.runTurns(0)
	if selector := contracts.Custody.ABI.Methods["recordBlockHash"].ID; !bytes.HasPrefix(f.pending[1].Data(), selector) {
		t.Fatalf("second transaction has input %.4x, expected %x", f.pending[1].Data(), selector)
	}
	require.Equal(t, 2, f.minePending())
	f.runTurns(0)
	require.Equal(t, 1, f.minePending())
	f.expectPaid(0, 1)
}

func TestOrphanedCopyDoesNotEndTheTurnsOfItsReplacement(t *testing.T) {
	f := newFixture(t)
	f.expectCode(0, f.sealPayouts(1).Sign(), ledger.SubmitAccepted)
	f.runTurns(0)
	require.NoError(t, f.RemoveBlocks(t.Context(), 1))
	f.MineEmptyBlocks(1)
	require.Equal(t, types.ReceiptStatusFailed, f.MineTransactions(f.pending...)[0].Status)
	f.pending = nil
	f.runTurns(1, 2, 3)
	f.deriveBlocks()
	f.Sequence--
	replacement := f.sealPayouts(1)
	for _, index := range []int{1, 2, 3} {
		f.expectCode(index, replacement.Sign(), ledger.SubmitAccepted)
	}
	f.runTurns(1, 2, 3)
	require.Equal(t, 1, f.minePending())
}

func TestTurnOfALaterBatchComesWhileAnotherRelayCarriesTheEarlierOne(t *testing.T) {
	f := newFixture(t)
	earlier, later := f.sealPayouts(1), f.sealPayouts(1)
	f.expectCode(0, earlier.Sign(), ledger.SubmitAccepted)
	f.expectCode(1, earlier.Sign(), ledger.SubmitAccepted)
	f.expectCode(1, later.Sign(), ledger.SubmitAccepted)
	f.runTurns(0, 1)
	require.Equal(t, 2, f.minePending())
	f.expectPaid(0, 2)
}

// CHAIN-33: the second relay knows the first batch only from the EVM mempool.
func TestAnotherRelaysBatchCountsTowardTheTransfersOfABlock(t *testing.T) {
	f := newFixture(t)
	f.expectCode(0, f.sealPayouts(400).Sign(), ledger.SubmitAccepted)
	f.runTurns(0)
	f.expectCode(1, f.sealPayouts(400).Sign(), ledger.SubmitAccepted)
	for paidCount := range uint64(2) {
		f.runTurns(1)
		require.Equal(t, 1, f.minePending())
		f.expectPaid(399, paidCount+1)
	}
}
