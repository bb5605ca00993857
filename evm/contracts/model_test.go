package contracts_test

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/ledger"
)

// The values of FaultyToken.Fault.
const (
	faultNone uint8 = iota
	faultReverts
	faultReturnsFalse
	faultReturnsNothing
	faultExhaustsGas
	faultReturnsShortData
	faultRevertsWithLongData
	faultUsesMuchGas
	faultReenters
)

const (
	recipientCount = 5
	// incompleteGasMin exceeds the contract's INCOMPLETE_GAS_MIN by the gas before its check.
	incompleteGasMin = 8_050_000
	// costlyTransferCount transfers to costlyRecipient exhaust their gas, and leave about 700,000 of incompleteGasMin.
	costlyTransferCount = 18
	costlyRecipient     = recipientCount
)

// holding is what one recipient has of one coin.
type holding struct {
	paid, claimable uint64
	isRefused       bool
}

// custodyModel predicts the result of every call. Only the number of transfers that fit a gas limit comes from the contract.
type custodyModel struct {
	*machine
	signers           *evmtest.SignerSet
	sequence, version uint64
	holdings          [2][recipientCount + 1]holding
	// latest is the last accepted batch, and unprocessed holds its operations from the contract's resumeOffset on.
	latest      ledger.Transaction
	unprocessed []ledger.Operation
}

func getRecipient(index int) common.Address { return common.Address{0xaa, byte(index)} }

func drawGasLimit(t *rapid.T, gasMin uint64) uint64 {
	return rapid.OneOf(rapid.Just(params.MaxTxGas), rapid.Uint64Range(gasMin, gasMin+1_200_000)).Draw(t, "gas limit")
}

func (m *custodyModel) drawHolding(t *rapid.T) (coinIndex, recipientIndex int) {
	return rapid.IntRange(0, 1).Draw(t, "coin"), rapid.IntRange(0, recipientCount-1).Draw(t, "recipient")
}

func (m *custodyModel) drawOperations(t *rapid.T) (operations []ledger.Operation) {
	for range rapid.IntRange(1, 8).Draw(t, "operation count") {
		if rapid.IntRange(0, 4).Draw(t, "kind") == 0 {
			operations = append(operations, ledger.Operation{Data: rapid.SliceOfN(rapid.Byte(), 0, 200).Draw(t, "data")})
			continue
		}
		coinIndex, recipientIndex := m.drawHolding(t)
		operations = append(operations, ledger.Operation{Transfer: &ledger.Transfer{
			To: ledger.Address(getRecipient(recipientIndex)), Coin: m.Coins[coinIndex].Symbol,
			Amount: rapid.Uint64Range(1, 1<<28).Draw(t, "amount"), Memo: rapid.StringN(0, 100, 200).Draw(t, "memo"),
		}})
	}
	return operations
}

// defects each make a batch invalid.
var defects = []func(*ledger.Transaction){
	func(b *ledger.Transaction) { b.Sequence++ },
	func(b *ledger.Transaction) { b.Sequence-- },
	func(b *ledger.Transaction) { b.AuthorityVersion++ },
	func(b *ledger.Transaction) { b.AuthorityVersion-- },
	func(b *ledger.Transaction) { b.Sender[0]++ },
	func(b *ledger.Transaction) { b.Lane++ },
	func(b *ledger.Transaction) { b.ExpiryHeight = 1 << 20 },
	func(b *ledger.Transaction) { b.ExpiryTimeMs = 1 << 50 },
	func(b *ledger.Transaction) { b.Anchor.Hash[5]++ },
	func(b *ledger.Transaction) { b.Anchor.Height++ },
	func(b *ledger.Transaction) { b.Anchor = ledger.BlockRef{} },
	func(b *ledger.Transaction) { b.Operations = nil },
	appendOperation(ledger.Operation{Transfer: &ledger.Transfer{Coin: "COIN"}}),
	appendOperation(ledger.Operation{Transfer: &ledger.Transfer{Coin: "COI", Amount: 1}}),
	appendOperation(ledger.Operation{Transfer: &ledger.Transfer{Coin: "\x00USD", Amount: 1}}),
	appendOperation(ledger.Operation{Transfer: &ledger.Transfer{Coin: "USD", Amount: 1, Memo: string(make([]byte, ledger.MemoBytesMax+1))}}),
	appendOperation(ledger.Operation{Data: make([]byte, ledger.DataBytesMax+1)}),
	appendOperation(ledger.Operation{Substitute: new(ledger.SetSubstituteKey)}),
	appendOperation(ledger.Operation{Authority: evmtest.NewSignerSet(0, 1).Authority}),
	appendOperation(slices.Repeat([]ledger.Operation{{Transfer: &ledger.Transfer{Coin: "USD", Amount: 1}}}, ledger.TransfersPerBlockMax+1)...),
	appendOperation(make([]ledger.Operation, ledger.OperationsMax)...),
}

func appendOperation(operations ...ledger.Operation) func(*ledger.Transaction) {
	return func(batch *ledger.Transaction) { batch.Operations = append(batch.Operations, operations...) }
}

func (m *custodyModel) ExecuteBatch(t *rapid.T) {
	batch := ledger.Transaction{
		Sender: ledger.Address(m.Custody), Sequence: m.sequence, AuthorityVersion: m.version, Anchor: m.getAnchor(), Operations: m.drawOperations(t),
	}
	gasLimit := drawGasLimit(t, incompleteGasMin)
	if gasLimit < params.MaxTxGas {
		costly := ledger.Operation{Transfer: &ledger.Transfer{To: ledger.Address(getRecipient(costlyRecipient)), Coin: m.Coins[faultyCoin].Symbol, Amount: 1}}
		batch.Operations = append(slices.Repeat([]ledger.Operation{costly}, costlyTransferCount), batch.Operations...)
	}
	next, unprocessed := m.signers, batch.Operations
	if rapid.IntRange(0, 5).Draw(t, "rotation") == 0 {
		next = evmtest.NewSignerSet(rapid.IntRange(0, 4).Draw(t, "first signer"), rapid.IntRange(1, 5).Draw(t, "signer count"))
		batch.Operations = slices.Concat([]ledger.Operation{{Authority: next.Authority}}, batch.Operations)
	}
	isValid := len(m.unprocessed) == 0
	if rapid.IntRange(0, 3).Draw(t, "has defect") == 3 {
		rapid.SampledFrom(defects).Draw(t, "defect")(&batch)
		isValid, gasLimit = false, params.MaxTxGas
	}
	var keys []*ledger.PrivateKey
	var expected ledger.SignerBitmap
	for index, key := range m.signers.Keys {
		if rapid.IntRange(0, 7).Draw(t, "abstains") < 7 {
			keys = append(keys, key)
			expected.Add(index)
		}
	}
	isValid = isValid && m.signers.Authority.SumWeight(expected) >= m.signers.Authority.Threshold
	actual, err := m.executeBatch(ledger.SignTransaction(m.GetChainID(), batch, keys...), m.signers.Authority, gasLimit)
	if isValid != (err == nil) || (isValid && actual != expected) {
		t.Fatalf("executeBatch returned %v and signers %x, expected validity %t and %x", err, actual, isValid, expected)
	}
	if !isValid {
		return
	}
	if m.sequence++; next != m.signers {
		m.signers, m.version = next, m.version+1
	}
	m.latest, m.unprocessed = batch, unprocessed
	m.processOperations(t, gasLimit)
}

// processOperations applies the operations before the contract's resumeOffset.
func (m *custodyModel) processOperations(t *rapid.T, gasLimit uint64) {
	offset := int(readValue[uint32](m.machine, contracts.Custody, m.Custody, "resumeOffset"))
	if gasLimit == params.MaxTxGas && offset != 0 {
		t.Fatalf("resumeOffset is %d after a call with %d gas, expected 0", offset, gasLimit)
	}
	for ; len(m.unprocessed) > 0; m.unprocessed = m.unprocessed[1:] {
		processed := m.latest
		processed.Operations = m.latest.Operations[:len(m.latest.Operations)-len(m.unprocessed)]
		if len(processed.AppendTo(nil)) == offset {
			return
		}
		if transfer := m.unprocessed[0].Transfer; transfer != nil {
			if held := &m.holdings[m.FindCoin(transfer.Coin)][transfer.To[1]]; held.isRefused {
				held.claimable += transfer.Amount
			} else {
				held.paid += transfer.Amount
			}
		}
	}
	if offset != 0 {
		t.Fatalf("resumeOffset %d is not the start of an unprocessed operation", offset)
	}
}

func (m *custodyModel) ResumeBatch(t *rapid.T) {
	batch, gasLimit, isValid := m.latest, drawGasLimit(t, 400_000), len(m.unprocessed) > 0
	if rapid.IntRange(0, 3).Draw(t, "is altered") == 3 {
		batch.Operations, isValid = slices.Concat(batch.Operations, m.drawOperations(t)), false
	}
	_, err := m.sendTransaction(ledger.Address{1}, m.Custody, gasLimit, contracts.EncodeResumeCall(&batch))
	if isValid != (err == nil) {
		t.Fatalf("resumeBatch returned %v, expected validity %t", err, isValid)
	}
	if isValid {
		m.processOperations(t, gasLimit)
	}
}

func (m *custodyModel) ClaimPayment(t *rapid.T) {
	coinIndex, recipientIndex := m.drawHolding(t)
	held := &m.holdings[coinIndex][recipientIndex]
	input := contracts.Custody.EncodeCall("claimPayment", m.Coins[coinIndex].Token, getRecipient(recipientIndex))
	_, err := m.sendTransaction(ledger.Address{1}, m.Custody, params.MaxTxGas, input)
	if isValid := held.claimable > 0 && !held.isRefused; isValid != (err == nil) {
		t.Fatalf("claimPayment of %+v returned %v", held, err)
	} else if isValid {
		held.paid, held.claimable = held.paid+held.claimable, 0
	}
}

func (m *custodyModel) ChangeToken(t *rapid.T) {
	coinIndex, recipientIndex := m.drawHolding(t)
	held := &m.holdings[coinIndex][recipientIndex]
	held.isRefused = rapid.Bool().Draw(t, "is refused")
	inputs := [][]byte{contracts.BlocklistToken.EncodeCall("setBlocked", getRecipient(recipientIndex), held.isRefused)}
	if coinIndex == faultyCoin {
		faults := []uint8{faultReenters, faultNone, faultReturnsNothing, faultUsesMuchGas}
		if held.isRefused {
			faults = []uint8{faultReverts, faultReturnsFalse, faultExhaustsGas, faultReturnsShortData, faultRevertsWithLongData}
		}
		inputs = [][]byte{
			contracts.FaultyToken.EncodeCall("setFault", getRecipient(recipientIndex), rapid.SampledFrom(faults).Draw(t, "fault")),
			contracts.FaultyToken.EncodeCall("setReentrantInput", rapid.SampledFrom([][]byte{
				contracts.Custody.EncodeCall("claimPayment", m.Coins[blocklistCoin].Token, getRecipient(recipientIndex)),
				contracts.EncodeResumeCall(&m.latest),
				contracts.Custody.EncodeCall("depositWithMemo", m.Coins[blocklistCoin].Token, big.NewInt(1), []byte{}),
				contracts.EncodeBatchCall(&ledger.SignedTransaction{Transaction: m.latest}, m.signers.Authority),
			}).Draw(t, "reentrant input")),
		}
	}
	for _, input := range inputs {
		if _, err := m.sendTransaction(ledger.Address{1}, m.Coins[coinIndex].Token, params.MaxTxGas, input); err != nil {
			t.Fatal(err)
		}
	}
}

func (m *custodyModel) AdvanceChain(*rapid.T) { m.advanceBlocks(1) }

func (m *custodyModel) Check(t *rapid.T) {
	expectAmount := func(name string, actual, expected *big.Int) {
		if actual.Cmp(expected) != 0 {
			t.Fatalf("%s is %d, expected %d", name, actual, expected)
		}
	}
	for coinIndex, coin := range m.Coins {
		remaining := uint64(machineFunds)
		for recipientIndex, held := range m.holdings[coinIndex] {
			recipient := getRecipient(recipientIndex)
			expectAmount("balance", readValue[*big.Int](m.machine, contracts.PlainToken, coin.Token, "balanceOf", recipient), coin.ScaleAmount(held.paid))
			expectAmount("claimable", readValue[*big.Int](m.machine, contracts.Custody, m.Custody, "claimable", coin.Token, recipient), coin.ScaleAmount(held.claimable))
			remaining -= held.paid
		}
		expectAmount("custody's balance", readValue[*big.Int](m.machine, contracts.PlainToken, coin.Token, "balanceOf", m.Custody), coin.ScaleAmount(remaining))
	}
	expectAmount("reentryCount", readValue[*big.Int](m.machine, contracts.FaultyToken, m.Coins[faultyCoin].Token, "reentryCount"), new(big.Int))
	if next := m.newTransaction(); next.Sequence != m.sequence || next.AuthorityVersion != m.version {
		t.Fatalf("sequence is %d and version %d, expected %d and %d", next.Sequence, next.AuthorityVersion, m.sequence, m.version)
	}
}

func checkCustodyModel(t *rapid.T) {
	signers := evmtest.NewSignerSet(0, 4)
	model := &custodyModel{machine: newMachine(signers.Authority, rapid.Uint64Range(1, 3).Draw(t, "blocks per height")), signers: signers}
	model.holdings[faultyCoin][costlyRecipient].isRefused = true
	input := contracts.FaultyToken.EncodeCall("setFault", getRecipient(costlyRecipient), faultExhaustsGas)
	if _, err := model.sendTransaction(ledger.Address{1}, model.Coins[faultyCoin].Token, params.MaxTxGas, input); err != nil {
		t.Fatal(err)
	}
	t.Repeat(rapid.StateMachineActions(model))
}

func TestCustodyMatchesItsModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, checkCustodyModel)
}

func FuzzCustodyMatchesItsModel(f *testing.F) { f.Fuzz(rapid.MakeFuzz(checkCustodyModel)) }

func TestEveryDefectIsRefused(t *testing.T) {
	signers := evmtest.NewSignerSet(0, 2)
	m := newMachine(signers.Authority, 1)
	for index, addDefect := range append(slices.Clone(defects), func(*ledger.Transaction) {}) {
		batch := m.newTransaction(ledger.Operation{Data: []byte{1}})
		addDefect(&batch)
		_, err := m.executeBatch(ledger.SignTransaction(m.GetChainID(), batch, signers.Keys...), signers.Authority, params.MaxTxGas)
		if (err == nil) != (index == len(defects)) {
			t.Errorf("defect %d: executeBatch returned %v", index, err)
		}
	}
}
