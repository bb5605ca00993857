package contracts_test

import (
	"bytes"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// executeBytes has the only signer of m sign any bytes as a transaction.
func executeBytes(m *machine, signer *ledger.PrivateKey, encoded []byte) error {
	// The call of a rotation has the authority with its owners.
	rotation := &ledger.SignedTransaction{Transaction: ledger.Transaction{Operations: []ledger.Operation{{Authority: &m.Authority}}}}
	arguments := require.Value(contracts.Custody.ABI.Methods["executeBatch"].Inputs.Unpack(contracts.EncodeBatchCall(rotation, &m.Authority)[4:]))
	signature := signer.Sign(ledger.ComputeTransactionID(m.GetChainID(), encoded))
	input := contracts.Custody.EncodeCall("executeBatch", encoded, arguments[1], [][32]byte{[32]byte(signature[:32]), [32]byte(signature[32:])})
	snapshot := m.config.State.Snapshot()
	defer m.config.State.RevertToSnapshot(snapshot)
	_, err := m.callContract(m.Custody, input)
	return err
}

func newSampleBatch(m *machine) []byte {
	batch := m.newTransaction(ledger.Operation{Authority: evmtest.NewSignerSet(3, 2).Authority},
		ledger.Operation{Transfer: &ledger.Transfer{To: ledger.Address{1}, Coin: "USD", Amount: math.MaxUint64, Memo: "m"}},
		ledger.Operation{Transfer: &ledger.Transfer{To: ledger.Address{2}, Coin: "COIN", Amount: 300}}, checkpointOperation)
	return batch.AppendTo(nil)
}

// checkAcceptedBatchDecodes allows one difference between the two parsers: the contract does not check UTF-8.
func checkAcceptedBatchDecodes(t *testing.T, m *machine, signer *ledger.PrivateKey, encoded []byte) {
	if executeBytes(m, signer, encoded) != nil {
		return
	}
	decoded, err := ledger.DecodeTransaction(encoded)
	if err != nil {
		if !strings.Contains(err.Error(), "memo is not valid UTF-8") {
			t.Fatalf("the contract accepts %x, but: %v", encoded, err)
		}
	} else if authority := decoded.Operations[0].Authority; authority != nil {
		require.NoError(t, authority.Validate())
	}
}

func TestContractAcceptsOnlyWhatTheLedgerDecodes(t *testing.T) {
	t.Parallel()
	signers := evmtest.NewSignerSet(0, 1)
	m := newMachine(signers.Authority, 1)
	sample := newSampleBatch(m)
	require.NoError(t, executeBytes(m, signers.Keys[0], sample))
	for index := range sample {
		checkAcceptedBatchDecodes(t, m, signers.Keys[0], sample[:index])
		for _, replacement := range [][]byte{{}, {0}, {sample[index] + 1}, {sample[index] ^ 0x80}, {sample[index] | 0x80, 0}, {sample[index], 0}} {
			checkAcceptedBatchDecodes(t, m, signers.Keys[0], slices.Concat(sample[:index], replacement, sample[index+1:]))
		}
	}
}

func FuzzContractAcceptsOnlyWhatTheLedgerDecodes(f *testing.F) {
	signers := evmtest.NewSignerSet(0, 1)
	m := newMachine(signers.Authority, 1)
	f.Add(newSampleBatch(m))
	f.Fuzz(func(t *testing.T, encoded []byte) { checkAcceptedBatchDecodes(t, m, signers.Keys[0], encoded) })
}

func TestContractRefusesAnInvalidAuthority(t *testing.T) {
	m := newMachine(evmtest.NewSignerSet(0, 1).Authority, 1)
	for name, modify := range map[string]func(*ledger.Authority){
		"threshold 0":      func(a *ledger.Authority) { a.Threshold = 0 },
		"high threshold":   func(a *ledger.Authority) { a.Threshold = a.ComputeTotalWeight() + 1 },
		"weight 0":         func(a *ledger.Authority) { a.Threshold, a.Keys[1].Weight = 1, 0 },
		"weight overflow":  func(a *ledger.Authority) { a.Keys[1].Weight = math.MaxUint64 },
		"repeated key":     func(a *ledger.Authority) { a.Keys[1].Key = a.Keys[0].Key },
		"address 0":        func(a *ledger.Authority) { a.Keys[0].Key = ledger.NewEVMPublicKey(ledger.Address{}) },
		"Ed25519 key":      func(a *ledger.Authority) { a.Keys[1].Key = ledger.PublicKey{0xff} },
		"repeated owner":   func(a *ledger.Authority) { a.Keys[1].Owner = a.Keys[0].Owner },
		"one absent owner": func(a *ledger.Authority) { a.Keys[1].Owner = ledger.Address{} },
		"no owners":        func(a *ledger.Authority) { a.Keys[0].Owner = ledger.Address{} },
		"129 seats":        func(a *ledger.Authority) { *a = *evmtest.NewSignerSet(0, ledger.AuthorityKeysMax+1).Authority },
	} {
		modified := m.Deployment
		modified.Authority = *evmtest.NewSignerSet(0, 2).Authority
		require.Value(m.createContract(modified.EncodeCreation()))
		modify(&modified.Authority)
		if _, err := m.createContract(modified.EncodeCreation()); err == nil {
			t.Errorf("the contract accepts an authority with the defect %q", name)
		}
	}
}

func TestEverySeatOfAFullAuthorityCounts(t *testing.T) {
	signers := evmtest.NewSignerSet(0, ledger.AuthorityKeysMax)
	m := newMachine(signers.Authority, 1)
	counted, err := m.executeBatch(ledger.SignTransaction(m.GetChainID(), m.newTransaction(checkpointOperation), signers.Keys...), signers.Authority, params.MaxTxGas)
	require.NoError(t, err)
	require.Equal(t, bytes.Repeat([]byte{0xff}, len(counted)), counted[:])
}

func TestHeadersProveAnAnchorOfAnyAge(t *testing.T) {
	signers := evmtest.NewSignerSet(0, 1)
	m := newMachine(signers.Authority, 1)
	headers := []*types.Header{{Number: new(big.Int)}}
	for number := range int64(400) {
		headers = append(headers, &types.Header{Number: big.NewInt(number + 1), ParentHash: headers[number].Hash()})
	}
	m.getHeader = func(number uint64) *types.Header { return headers[number] }
	signed := ledger.SignTransaction(m.GetChainID(), m.newTransaction(checkpointOperation), signers.Keys...)
	m.advanceBlocks(398)
	recordHash := func(number int, proof []*types.Header) error {
		encoded := [][]byte{}
		for _, header := range slices.Backward(proof) {
			encoded = append(encoded, require.Value(rlp.EncodeToBytes(header)))
		}
		_, err := m.callContract(m.Custody, contracts.Custody.EncodeCall("recordBlockHash", big.NewInt(int64(number)), encoded))
		return err
	}
	require.ErrorContains(t, recordHash(100, headers[2:101]), "block hash is unavailable")
	require.ErrorContains(t, recordHash(200, headers[2:200]), "header does not match its hash")
	require.NoError(t, recordHash(200, headers[101:201]))
	_, err := m.executeBatch(signed, signers.Authority, params.MaxTxGas)
	require.ErrorContains(t, err, "unknown anchor")
	require.NoError(t, recordHash(100, headers[2:101]))
	require.Value(m.executeBatch(signed, signers.Authority, params.MaxTxGas))
}

func TestMemoNeedsADepositOfAtLeastOneBaseUnit(t *testing.T) {
	m := newMachine(evmtest.NewSignerSet(0, 1).Authority, 1)
	for amount, expected := range map[int64]string{0: "below one base unit", 1e9 - 1: "below one base unit", 1e9: "transferFrom failed"} {
		_, err := m.callContract(m.Custody, contracts.Custody.EncodeCall("depositWithMemo", m.Coins[faultyCoin].Token, big.NewInt(amount), []byte("cancel all")))
		require.ErrorContains(t, err, expected)
	}
	_, err := m.callContract(m.Custody, contracts.Custody.EncodeCall("depositWithMemo", common.Address{1}, big.NewInt(1e18), []byte{}))
	require.ErrorContains(t, err, "not a listed coin")
}

func FuzzDecodeBatchCall(f *testing.F) {
	signers := evmtest.NewSignerSet(0, 2)
	signed := ledger.SignTransaction("chain", ledger.Transaction{Operations: []ledger.Operation{checkpointOperation}}, signers.Keys...)
	valid := contracts.EncodeBatchCall(signed, signers.Authority)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, input []byte) {
		transaction, signatures, err := contracts.DecodeBatchCall(input)
		if bytes.Equal(input, valid) {
			require.NoError(t, err)
			require.Equal(t, signed.Transaction.AppendTo(nil), transaction)
			require.Equal(t, []ledger.Signature{signed.Signatures[0].Signature, signed.Signatures[1].Signature}, signatures)
		}
	})
}

func FuzzDecodeBundle(f *testing.F) {
	key := ledger.NewPrivateKey(ledger.Seed{1})
	entry := contracts.AppendToBundle(nil, ledger.SignTransaction("chain", ledger.Transaction{Sender: key.Address(), Operations: []ledger.Operation{checkpointOperation}}, key))
	f.Add(slices.Concat(entry, make([]byte, 97), entry))
	f.Fuzz(func(t *testing.T, bundle []byte) {
		for signed := range contracts.DecodeBundle("chain", bundle) {
			if !bytes.Contains(bundle, contracts.AppendToBundle(nil, signed)) || signed.Transaction.Sender != signed.Signatures[0].Key.Address() {
				t.Fatalf("bundle %x does not hold %+v", bundle, signed)
			}
		}
	})
}
