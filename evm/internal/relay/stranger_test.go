package relay_test

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// hangTimeout only ends a test whose call never returns. The longest input takes milliseconds.
const hangTimeout = 30 * time.Second

// newPreferredWallet returns a funded wallet with a relay's tip, whose address is below that of relay 0.
func (f *fixture) newPreferredWallet() *wallet.Wallet {
	lowest := slices.MinFunc(f.Wallets[1:10], func(a, b *wallet.Wallet) int { return common.Address.Cmp(a.Address, b.Address) })
	require.Equal(f.t, -1, lowest.Address.Cmp(f.Wallets[20].Address))
	created := f.NewWallet(slices.Index(f.Wallets[:], lowest))
	created.Fees.Tip *= 3
	return created
}

func requireReturn(t *testing.T, call func() error) {
	t.Helper()
	// A call that hangs holds the store's lock, so only a panic outside the test's goroutine gets past its cleanup.
	defer time.AfterFunc(hangTimeout, func() { panic("the relay hangs") }).Stop()
	require.NoError(t, call())
}

func TestCopyWithTheHighestSequenceIsIgnored(t *testing.T) {
	f := newFixture(t)
	batch, sender := f.sealPayouts(1), f.newPreferredWallet()
	batch.Sequence, batch.AuthorityVersion = math.MaxUint64, 1
	for _, input := range [][]byte{batch.EncodeCall(), f.certifyInput(batch.EncodeCall(), f.Signers.Keys[3], sender)} {
		requireReturn(t, func() error { return f.relays[0].ObserveTransaction(f.SignCall(sender, f.Custody.Custody, input)) })
	}
	require.Equal(t, 0, f.findPendingSequence(0, f.getCustodyLane()))
}

func TestRelayNeitherCancelsNorWaitsForAStranger(t *testing.T) {
	f := newFixture(t)
	stranger := f.newPreferredWallet()
	for name, modifyInput := range map[string]func([]byte) []byte{
		"no certificate":  func(input []byte) []byte { return input },
		"another relay's": func(input []byte) []byte { return f.certifyInput(input, f.Signers.Keys[1], f.Wallets[21]) },
		"a key without any seats": func(input []byte) []byte {
			return f.certifyInput(input, ledger.NewEVMPrivateKey(ledger.Seed{1}), stranger)
		},
	} {
		batch := f.sealPayouts(1)
		copied := f.SignCall(f.newPreferredWallet(), f.Custody.Custody, modifyInput(batch.EncodeCall()))
		f.broadcastTransaction(copied)
		require.Equal(t, batch.Sequence, f.findPendingSequence(1, f.getCustodyLane()))
		f.expectCode(0, batch.Sign(), ledger.SubmitAccepted)
		f.runTurns(0)
		f.broadcastTransaction(copied)
		f.runTurns(0)
		if f.pending = f.pending[1:]; f.minePending() != 1 || f.LoadBalance(evmtest.StableCoin, evmtest.DeriveAddress("recipient", 0)) != f.Sequence {
			t.Fatalf("a copy with %q holds the batch back", name)
		}
	}
}

func TestRelayYieldsToAnOperatorForOneHeight(t *testing.T) {
	f := newFixture(t)
	batch, operator := f.sealPayouts(1), f.newPreferredWallet()
	unminable := f.SignCall(operator, f.Custody.Custody, f.certifyInput(batch.EncodeCall(), f.Signers.Keys[3], operator))
	f.broadcastTransaction(unminable)
	f.expectCode(0, batch.Sign(), ledger.SubmitAccepted)
	f.runTurns(0)
	require.Equal(t, 1, len(f.pending))
	f.MineEmptyBlocks(1)
	f.runTurns(0)
	f.broadcastTransaction(unminable)
	f.runTurns(0)
	f.pending = f.pending[1:]
	require.Equal(t, 1, f.minePending())
	f.expectPaid(0, 1)
}

func TestForgedResumptionMakesNoBatchPending(t *testing.T) {
	f := newFixture(t)
	sender, input := f.newPreferredWallet(), contracts.EncodeResumeCall(&f.sealPayouts(1).Transaction)
	f.broadcastTransaction(f.SignCall(sender, f.Custody.Custody, input))
	f.broadcastTransaction(f.SignCall(sender, f.Custody.Custody, f.certifyInput(input, f.Signers.Keys[3], sender)))
	require.Equal(t, 0, f.findPendingSequence(0, f.getCustodyLane()))
}

func TestIncompleteBatchDoesNotWaitForFinality(t *testing.T) {
	f := newFixture(t)
	f.FinalityLag = 100
	batch := f.sealPayouts(400)
	f.expectCode(0, batch.Sign(), ledger.SubmitAccepted)
	f.pending = append(f.pending, require.Value(f.Wallets[1].SignCall(t.Context(), &f.Custody.Custody, 9_000_000, batch.EncodeCall())))
	f.minePending()
	f.runTurns(0)
	require.Equal(t, 1, f.minePending())
	f.expectPaid(399, 1)
}

// In each block, the stranger treats each of the relays' calls in one of five ways. Its mined calls come first.
func TestStrangerDelaysTwoThousandWithdrawalsByOneHeightAtMost(t *testing.T) {
	const batchCount, starvedGas = 4, 10_000_000
	for seed := range uint64(4) {
		t.Run("", func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			for index := range batchCount {
				f.submitToAll(f.SealBatch(f.NewPayouts(evmtest.StableCoin, index*ledger.TransfersPerBlockMax, ledger.TransfersPerBlockMax, 1)...))
			}
			var heightCount, wastedGas uint64
			for last := evmtest.DeriveAddress("recipient", batchCount*ledger.TransfersPerBlockMax-1); f.LoadBalance(evmtest.StableCoin, last) == 0; heightCount++ {
				require.Equal(t, true, heightCount <= batchCount)
				f.runTurns(0, 1, 2, 3)
				stranger, ownCalls := f.newPreferredWallet(), slices.Clone(f.pending)
				var mined, unmined []*types.Transaction
				for _, own := range ownCalls {
					input, gasLimit, action := own.Data()[:len(own.Data())-len(ledger.Signature{})], own.Gas(), random.IntN(5)
					if seed == 0 || action == 0 {
						action, gasLimit = 0, starvedGas
					}
					switch action {
					case 0, 1:
						mined = append(mined, require.Value(stranger.SignCall(t.Context(), own.To(), gasLimit, input)))
					case 2:
						unmined = append(unmined, f.SignCall(f.newPreferredWallet(), *own.To(), input))
					case 3:
						unmined = append(unmined, f.SignCall(f.newPreferredWallet(), *own.To(), own.Data()))
					default:
						forged := ledger.Transaction{Sender: ledger.Address(f.Custody.Custody), Sequence: heightCount, Operations: []ledger.Operation{{Data: []byte{1}}}}
						unmined = append(unmined, f.SignCall(f.newPreferredWallet(), *own.To(), contracts.EncodeResumeCall(&forged)))
					}
				}
				for _, announced := range slices.Concat(unmined, mined) {
					f.broadcastTransaction(announced)
					f.runTurns(0, 1, 2, 3)
				}
				ownCalls = slices.DeleteFunc(f.pending, func(pending *types.Transaction) bool { return getSender(pending) == stranger.Address })
				for _, receipt := range f.MineTransactions(slices.Concat(mined, ownCalls)...)[len(mined):] {
					wastedGas += receipt.GasUsed * (1 - receipt.Status)
				}
				f.pending = nil
				f.deriveBlocks()
			}
			t.Logf("seed %d: %d heights, and %d gas in the operators' reverted calls", seed, heightCount, wastedGas)
		})
	}
}

// FuzzObserveCall sends input from a stranger, and from a certified relay so that it reaches the decoders.
func FuzzObserveCall(fuzz *testing.F) {
	f := startFixture(fuzz)
	batch, key := f.sealPayouts(2), evmtest.DeriveWalletKey(1)
	fuzz.Add(batch.EncodeCall())
	fuzz.Add(contracts.EncodeResumeCall(&batch.Transaction))
	fuzz.Add(f.SealRotation(evmtest.NewSignerSet(10, seatCount)).EncodeCall())
	batch.Sequence, batch.AuthorityVersion = math.MaxUint64, 1
	fuzz.Add(batch.EncodeCall())
	certifier, signer := batch.Signers.Keys[3], types.LatestSignerForChainID(new(big.Int).SetUint64(f.ChainNumber))
	require.Equal(fuzz, f.Wallets[1].Address, crypto.PubkeyToAddress(key.PublicKey))
	fuzz.Fuzz(func(t *testing.T, input []byte) {
		for _, sent := range [][]byte{input, f.certifyInput(input, certifier, f.Wallets[1])} {
			observed := types.MustSignNewTx(key, signer, &types.DynamicFeeTx{ChainID: signer.ChainID(), To: &f.Custody.Custody, Gas: params.MaxTxGas, Data: sent})
			requireReturn(t, func() error { return f.relays[0].ObserveTransaction(observed) })
		}
	})
}

func FuzzObserveAnnouncement(fuzz *testing.F) {
	f := startFixture(fuzz)
	input := f.certifyInput(f.sealPayouts(1).EncodeCall(), f.Signers.Keys[3], f.Wallets[1])
	fuzz.Add(require.Value(f.SignCall(f.Wallets[1], f.Custody.Custody, input).MarshalJSON()))
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		requireReturn(t, func() error { return f.relays[0].ObserveAnnouncement(encoded) })
	})
}
