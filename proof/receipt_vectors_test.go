package proof

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const receiptVectorsPath = "testdata/receipts.json"

// receiptVectorFile is shared with the TypeScript client's tests. Byte strings are in base64.
type receiptVectorFile struct {
	NetworkID  ledger.Hash `json:"network_id"`
	Descriptor []byte      `json:"descriptor"`
	// FalseDescriptors must not verify against NetworkID.
	FalseDescriptors map[string][]byte `json:"false_descriptors"`
	SignedHead       []byte            `json:"signed_head"`
	Head             headVector        `json:"head"`
	TimedTransaction transactionVector `json:"timed_transaction"`
	Cases            []receiptVector   `json:"cases"`
}

type headVector struct {
	ledger.BlockRef
	TimestampMs uint64 `json:"timestamp_ms"`
	IntervalMs  uint64 `json:"interval_ms"`
}

// transactionVector is a transaction of version 2 on lane 0 with one data operation.
type transactionVector struct {
	Seed         []byte      `json:"seed"`
	Sequence     uint64      `json:"sequence"`
	ExpiryTimeMs uint64      `json:"expiry_time_ms"`
	Data         []byte      `json:"data"`
	ID           ledger.Hash `json:"id"`
	Signed       []byte      `json:"signed"`
}

// receiptVector is invalid if Expected is nil. GoError is a part of this package's message.
type receiptVector struct {
	Name           string         `json:"name"`
	ID             ledger.Hash    `json:"id"`
	Sender         ledger.Address `json:"sender"`
	Lane           uint8          `json:"lane"`
	Sequence       uint64         `json:"sequence"`
	OperationIndex int            `json:"operation"`
	Receipt        api.Receipt    `json:"receipt"`
	Expected       *resultVector  `json:"expected,omitempty"`
	GoError        string         `json:"go_error,omitempty"`
}

// resultVector omits what the receipt does not prove.
type resultVector struct {
	Height     uint64           `json:"height,omitempty"`
	ConflictID ledger.Hash      `json:"conflict_id,omitzero"`
	Failures   *[]failureVector `json:"failures,omitempty"`
	Payment    *paymentVector   `json:"payment,omitempty"`
	Refusal    *paymentVector   `json:"refusal,omitempty"`
}

type failureVector struct {
	OperationIndex int    `json:"operation"`
	Reason         string `json:"reason"`
	IsRefunded     bool   `json:"is_refunded"`
}

type paymentVector struct {
	Height uint64         `json:"height"`
	Kind   string         `json:"kind"`
	To     ledger.Address `json:"to"`
	Coin   string         `json:"coin"`
	Amount string         `json:"amount"`
}

func (v *receiptVector) verifyReceipt(verifier *Verifier) (*resultVector, error) {
	result, err := verifier.VerifyReceipt(Query{ID: v.ID, Slot: &Slot{v.Sender, v.Lane, v.Sequence}, OperationIndex: v.OperationIndex}, &v.Receipt)
	if err != nil {
		return nil, err
	}
	actual := new(resultVector)
	if result.Transaction != nil {
		actual.Height = result.Transaction.Header.Height
	}
	if result.Conflict != nil {
		actual.ConflictID = result.Conflict.ID
	}
	if result.Outcome != nil {
		actual.Failures = &[]failureVector{}
		for _, failure := range result.Outcome.Failures {
			*actual.Failures = append(*actual.Failures, failureVector{failure.OperationIndex, failure.Reason.String(), failure.IsRefunded})
		}
	}
	actual.Payment, actual.Refusal = newPaymentVector(result.Payment), newPaymentVector(result.Refusal)
	return actual, nil
}

func newPaymentVector(paid *Payment) *paymentVector {
	if paid == nil {
		return nil
	}
	return &paymentVector{paid.Header.Height, paid.Kind.String(), paid.Transfer.To, paid.Transfer.Coin, strconv.FormatUint(paid.Transfer.Amount, 10)}
}

// The heights of receiptScript's main chain.
const (
	tradingHeight = 2
	batchHeight   = 6
)

// The indexes of the transactions in the block at tradingHeight. Fillers lie between the two groups.
const (
	transferIndex, creditedIndex, refundedIndex, withdrawalIndex = 0, 1, 2, 3
	rejectedIndex                                                = protocol.OutcomePageLength + 1
)

// receiptScript is a chain with one transaction of each kind, and the cases about it.
type receiptScript struct {
	*scriptedChain
	trader, stranger ledger.Address
	trading          []ledger.Transaction
	cases            []receiptVector
}

func newReceiptScript(t testing.TB) *receiptScript {
	s := &receiptScript{scriptedChain: newScriptedChain(t), trader: ledger.Address{1}, stranger: ledger.Address{2}}
	custody := s.network.CustodyAddress
	withdraw := protocol.WrapOperations(protocol.Withdraw{Amount: 2_500, To: s.trader, Memo: "rent"})[0]
	s.trading = []ledger.Transaction{
		transferIndex:   newTransaction(s.trader, 0, newTransfer(s.stranger, 7, "")),
		creditedIndex:   newTransaction(s.trader, 1, newTransfer(custody, 9_000, "")),
		refundedIndex:   newTransaction(s.trader, 2, newTransfer(custody, 2_500, "unreadable")),
		withdrawalIndex: newTransaction(s.trader, 3, protocol.WrapOperations(protocol.NoOp{})[0], withdraw),
	}
	s.trading[withdrawalIndex].ExpiryTimeMs = 1_800_000_007_000
	s.trading = append(s.trading, newFillers(1, ledger.LeafBytesMin)...)
	s.trading = append(s.trading, newFillers(rejectedIndex-len(s.trading)-1, 0)...)
	s.trading = append(append(s.trading, newFillers(1, ledger.LeafBytesMin)...), newTransaction(s.trader, 4, withdraw, withdraw))

	s.addBlock(nil, newTransaction(custody, 0, s.newPayment(protocol.Withdrawal, s.trading[rejectedIndex], 0, ""))) // The start block.
	s.addBlock([]protocol.Failure{
		{TransactionIndex: refundedIndex, Reason: protocol.ReasonUnreadableMemo, IsRefunded: true},
		{TransactionIndex: rejectedIndex - 1, Reason: protocol.ReasonMalformedOperation},
		{TransactionIndex: rejectedIndex, OperationIndex: 1, Reason: protocol.ReasonInsufficientBalance},
	}, s.trading...)
	s.addEmptyBlocks(batchHeight - tradingHeight - 1)
	s.addBlock(nil, append(newFillers(1, ledger.LeafBytesMin), newTransaction(custody, 1,
		s.newPayment(protocol.DepositRefund, s.trading[refundedIndex], 0, ""),
		s.newPayment(protocol.Withdrawal, s.trading[withdrawalIndex], 1, "rent"),
		s.newCommitment(tradingHeight+1), ledger.Operation{Data: protocol.EncodeCheckpointData(protocol.Checkpoint{Height: 4})}))...)
	s.addEmptyBlocks(ledger.FinalityDepth)
	return s
}

// newVector returns a case with the inclusion and the outcome of a transaction of the block at tradingHeight.
func (s *receiptScript) newVector(index int) receiptVector {
	return s.newQueryVector(s.trading[index], api.Receipt{
		Transaction: s.proveFinal(tradingHeight, index),
		Outcome:     s.proveOutcome(tradingHeight, index/protocol.OutcomePageLength, tradingHeight+1, s.proveIncluded(batchHeight, 1)),
	})
}

func (s *receiptScript) newQueryVector(transaction ledger.Transaction, receipt api.Receipt) receiptVector {
	return receiptVector{
		ID: transaction.ComputeID(s.network.ChainID), Sender: transaction.Sender, Lane: transaction.Lane, Sequence: transaction.Sequence, Receipt: receipt,
	}
}

func (s *receiptScript) addValid(name string, vector receiptVector, expected resultVector) {
	vector.Name, vector.Expected = name, &expected
	s.cases = append(s.cases, vector)
}

func (s *receiptScript) addInvalid(name string, vector receiptVector, goError string, modify func(*receiptVector)) {
	vector.Name, vector.GoError = name, goError
	modify(&vector)
	s.cases = append(s.cases, vector)
}

func (s *receiptScript) newPaidVector(index, operationIndex int) receiptVector {
	vector := s.newVector(index)
	vector.OperationIndex, vector.Receipt.Payment = operationIndex, s.proveFinal(batchHeight, 1)
	return vector
}

// newLoser returns a transaction whose sequence number the withdrawal has consumed.
func (s *receiptScript) newLoser() ledger.Transaction {
	return newTransaction(s.trader, s.trading[withdrawalIndex].Sequence, newTransfer(s.stranger, 1, ""))
}

func (s *receiptScript) addValidCases() {
	noFailures := &[]failureVector{}
	s.addValid("nothing is proved", s.newQueryVector(s.trading[transferIndex], api.Receipt{}), resultVector{})
	s.addValid("wallet transfer", s.newQueryVector(s.trading[transferIndex], api.Receipt{Transaction: s.proveFinal(tradingHeight, transferIndex)}),
		resultVector{Height: tradingHeight})
	s.addValid("credited deposit", s.newVector(creditedIndex), resultVector{Height: tradingHeight, Failures: noFailures})
	s.addValid("refunded deposit", s.newPaidVector(refundedIndex, 0), resultVector{
		Height: tradingHeight, Failures: &[]failureVector{{0, "unreadable_memo", true}},
		Payment: &paymentVector{batchHeight, "deposit_refund", s.trader, "COIN", "2500"},
	})
	s.addValid("paid withdrawal", s.newPaidVector(withdrawalIndex, 1), resultVector{
		Height: tradingHeight, Failures: noFailures, Payment: &paymentVector{batchHeight, "withdrawal", s.trader, "COIN", "2500"},
	})
	s.addValid("rejected withdrawal on the second page", s.newVector(rejectedIndex),
		resultVector{Height: tradingHeight, Failures: &[]failureVector{{1, "insufficient_balance", false}}})
	s.addValid("conflict", s.newQueryVector(s.newLoser(), api.Receipt{Conflict: s.proveFinal(tradingHeight, withdrawalIndex)}),
		resultVector{ConflictID: s.trading[withdrawalIndex].ComputeID(s.network.ChainID)})

	rotated, vector := s.forkAfter(tradingHeight+2), s.newVector(creditedIndex)
	authority := &ledger.Authority{Threshold: 1, Keys: []ledger.WeightedKey{{Key: producerKey.PublicKey(), Weight: 1, Owner: s.stranger}}}
	height := rotated.addBlock(nil, newTransaction(s.network.CustodyAddress, 1, ledger.Operation{Authority: authority}, s.newCommitment(tradingHeight)))
	vector.Receipt.Outcome = s.proveOutcome(tradingHeight, 0, tradingHeight, rotated.proveIncluded(height, 0))
	s.addValid("rotation in an orphan commits to a final block", vector, resultVector{Height: tradingHeight, Failures: noFailures})
}

func (s *receiptScript) addInclusionCases() {
	newVector := func() receiptVector {
		return s.newQueryVector(s.trading[transferIndex], api.Receipt{Transaction: s.proveFinal(tradingHeight, transferIndex)})
	}
	s.addInvalid("not final", newVector(), "found 2 headers", func(v *receiptVector) { v.Receipt.Transaction.Headers = s.listHeaders(tradingHeight, 2) })
	s.addInvalid("another leaf", newVector(), "matches", func(v *receiptVector) { v.Receipt.Transaction = s.proveFinal(tradingHeight, rejectedIndex) })
	s.addInvalid("trailing byte after a header", newVector(), "signed header 1 has", func(v *receiptVector) {
		v.Receipt.Transaction.Headers[1] = append(v.Receipt.Transaction.Headers[1], 0)
	})
	s.addInvalid("another producer", newVector(), "is not signed by producer", func(v *receiptVector) {
		block := *s.blocks[tradingHeight].Block
		block.Sign(s.network.ChainID, ledger.NewPrivateKey(ledger.Seed{2}))
		v.Receipt.Transaction.Headers[0] = block.EncodeHeader()
	})

	lost := newTransaction(s.trader, 5, newTransfer(s.stranger, 1, ""))
	orphaned := s.forkAfter(tradingHeight)
	height := orphaned.addBlock(nil, lost)
	orphaned.addEmptyBlocks(1)
	s.addInvalid("orphan with a descendant of the other branch", s.newQueryVector(lost, api.Receipt{}), "may be orphaned", func(v *receiptVector) {
		v.Receipt.Transaction = new(orphaned.proveIncluded(height, 0))
		v.Receipt.Transaction.Headers = append(orphaned.listHeaders(height, 2), s.listHeaders(height+2, 1)...)
	})

	// The memo ends with a whole leaf. It is ASCII, so that the ledger accepts it.
	innerLeaf := codec.AppendBytes(codec.AppendBytes([]byte{0}, lost.AppendTo(nil)), []byte{1})
	nested := s.forkAfter(tradingHeight)
	nested.addBlock(nil, newTransaction(s.stranger, 0, newTransfer(s.trader, 1, string(innerLeaf))))
	nested.addEmptyBlocks(ledger.FinalityDepth)
	s.addInvalid("transaction inside a memo", s.newQueryVector(lost, api.Receipt{Transaction: nested.proveFinal(height, 0)}), "matches", func(*receiptVector) {})
	s.addInvalid("leaf cut out of a memo", s.newQueryVector(lost, api.Receipt{Transaction: nested.proveFinal(height, 0)}), "the path leads to root",
		func(v *receiptVector) { v.Receipt.Transaction.Leaf = innerLeaf })

	// No version 1 body starts with a zero byte and continues, but the verifier must not depend on that.
	old := s.forkAfter(tradingHeight)
	old.addBlockWithInterval(0, nil)
	old.blocks[height].BodyHash = sha256.Sum256(append([]byte{0}, innerLeaf...))
	old.blocks[height].Signature = producerKey.Sign(old.blocks[height].ComputeHash(s.network.ChainID))
	old.addEmptyBlocks(ledger.FinalityDepth)
	s.addInvalid("header version 1", s.newQueryVector(lost, api.Receipt{}), "has header version 1", func(v *receiptVector) {
		v.Receipt.Transaction = &api.InclusionProof{Headers: old.listHeaders(height, 3), Leaf: innerLeaf, Path: []ledger.Hash{}}
	})
}

func (s *receiptScript) addConflictCases() {
	newVector := func(transaction ledger.Transaction) receiptVector {
		return s.newQueryVector(transaction, api.Receipt{Conflict: s.proveFinal(tradingHeight, withdrawalIndex)})
	}
	s.addInvalid("conflict with itself", newVector(s.trading[withdrawalIndex]), "conflict: none", func(*receiptVector) {})
	s.addInvalid("executed withdrawal hidden behind a block past its expiry", newVector(s.trading[withdrawalIndex]), "conflict: none",
		func(v *receiptVector) { v.Receipt.Conflict = s.proveFinal(batchHeight, 1) })
	s.addInvalid("conflict on another lane", newVector(s.newLoser()), "conflict: none", func(v *receiptVector) { v.Lane = 1 })
	s.addInvalid("conflict of another sender", newVector(s.newLoser()), "conflict: none", func(v *receiptVector) { v.Sender = s.stranger })
	s.addInvalid("conflict with another sequence number", newVector(s.newLoser()), "conflict: none", func(v *receiptVector) { v.Sequence = 9 })
	s.addInvalid("conflict that is not final", newVector(s.newLoser()), "found 1 headers", func(v *receiptVector) {
		v.Receipt.Conflict = new(s.proveIncluded(tradingHeight, withdrawalIndex))
	})
	s.addInvalid("conflict beside the transaction", s.newVector(withdrawalIndex), "exclude each other", func(v *receiptVector) {
		v.Receipt.Conflict = v.Receipt.Transaction
	})
}

func (s *receiptScript) addOutcomeCases() {
	s.addInvalid("outcome without the transaction", s.newVector(creditedIndex), "require transaction", func(v *receiptVector) { v.Receipt.Transaction = nil })
	s.addInvalid("another page hides a rejection", s.newVector(rejectedIndex), "page has index 0", func(v *receiptVector) {
		v.Receipt.Outcome = s.newVector(creditedIndex).Receipt.Outcome
	})
	s.addInvalid("empty page hides a refund", s.newVector(refundedIndex), "batch with outcome chain", func(v *receiptVector) {
		v.Receipt.Outcome.Page = protocol.EncodeOutcomePages(1, nil)[0]
	})
	s.addInvalid("missing link", s.newVector(creditedIndex), "batch with outcome chain", func(v *receiptVector) { v.Receipt.Outcome.Links = []ledger.Hash{} })

	// On another branch the same transaction had another outcome.
	forged := s.forkAfter(tradingHeight - 1)
	forged.addBlock(nil, s.trading[:refundedIndex+1]...)
	height := forged.addBlock(nil, newTransaction(s.network.CustodyAddress, 1, forged.newCommitment(tradingHeight)))
	s.addInvalid("outcome of another block at that height", s.newVector(refundedIndex), "batch with outcome chain", func(v *receiptVector) {
		v.Receipt.Outcome = forged.proveOutcome(tradingHeight, 0, tradingHeight, forged.proveIncluded(height, 0))
	})
	copied := s.forkAfter(tradingHeight)
	copied.addBlock(nil, newTransaction(s.stranger, 0, s.newCommitment(tradingHeight)), newTransaction(s.network.CustodyAddress, 1, newTransfer(s.trader, 1, "")))
	s.addInvalid("commitment of a stranger", s.newVector(creditedIndex), "batch with outcome chain", func(v *receiptVector) {
		v.Receipt.Outcome = s.proveOutcome(tradingHeight, 0, tradingHeight, copied.proveIncluded(height, 0))
	})
}

func (s *receiptScript) addPaymentCases() {
	s.addInvalid("payment of another operation", s.newPaidVector(withdrawalIndex, 0), "payment", func(*receiptVector) {})
	s.addInvalid("payment that is not final", s.newPaidVector(withdrawalIndex, 1), "found 1 headers", func(v *receiptVector) {
		v.Receipt.Payment = new(s.proveIncluded(batchHeight, 1))
	})
	s.addInvalid("payment in the start block", s.newVector(rejectedIndex), "above the start height", func(v *receiptVector) {
		v.Receipt.Payment = s.proveFinal(s.network.StartHeight, 0)
	})
	payment := s.newPayment(protocol.Withdrawal, s.trading[rejectedIndex], 0, "")
	for _, forged := range []struct {
		name        string
		transaction ledger.Transaction
	}{
		{"payment by a stranger", newTransaction(s.stranger, 0, payment)},
		{"payout id in another withdrawal's memo", newTransaction(s.network.CustodyAddress, 1,
			s.newPayment(protocol.Withdrawal, s.trading[withdrawalIndex], 1, payment.Transfer.Memo))},
	} {
		other := s.forkAfter(tradingHeight + 2)
		height := other.addBlock(nil, forged.transaction)
		other.addEmptyBlocks(ledger.FinalityDepth)
		s.addInvalid(forged.name, s.newVector(rejectedIndex), "payment", func(v *receiptVector) { v.Receipt.Payment = other.proveFinal(height, 0) })
	}
}

func buildReceiptVectors(t testing.TB) receiptVectorFile {
	s := newReceiptScript(t)
	s.addValidCases()
	s.addInclusionCases()
	s.addConflictCases()
	s.addOutcomeCases()
	s.addPaymentCases()
	falseDecimals, falseCustody := newReceiptNetwork(), newReceiptNetwork()
	falseDecimals.Catalog.Assets[0].Decimals, falseCustody.CustodyAddress = 6, s.stranger
	head, seed := s.blocks[batchHeight], ledger.Seed{3}
	key, data := ledger.NewPrivateKey(seed), protocol.EncodeOperation(protocol.NoOp{})
	timed := ledger.SignTransaction(s.network.ChainID, ledger.Transaction{
		Sender: key.Address(), Sequence: 300, ExpiryTimeMs: head.TimestampMs, Operations: []ledger.Operation{{Data: data}},
	}, key)
	return receiptVectorFile{
		NetworkID: s.network.ComputeID(), Descriptor: s.network.Encode(), Cases: s.cases, SignedHead: head.EncodeHeader(),
		FalseDescriptors: map[string][]byte{"decimals": falseDecimals.Encode(), "custody": falseCustody.Encode()},
		Head:             headVector{ledger.BlockRef{Height: head.Height, Hash: head.ComputeHash(s.network.ChainID)}, head.TimestampMs, head.IntervalMs},
		TimedTransaction: transactionVector{seed[:], 300, head.TimestampMs, data, timed.ComputeID(), timed.Encode()},
	}
}

func loadReceiptVectors(t testing.TB) (file receiptVectorFile, verifier *Verifier) {
	require.NoError(t, json.Unmarshal(require.Value(os.ReadFile(receiptVectorsPath)), &file))
	return file, require.Value(OpenNetwork(file.NetworkID, file.Descriptor))
}

func compareVectorFile(t *testing.T, path string, vectors any) {
	actual := append(require.Value(json.MarshalIndent(vectors, "", " ")), '\n')
	if *shouldUpdate {
		require.NoError(t, os.WriteFile(path, actual, 0o644))
	}
	if !slices.Equal(actual, require.Value(os.ReadFile(path))) {
		t.Fatalf("a format differs from %s", path)
	}
}

func TestReceiptVectors(t *testing.T) {
	compareVectorFile(t, receiptVectorsPath, buildReceiptVectors(t))
	file, verifier := loadReceiptVectors(t)
	checkReceiptVectors(t, verifier, file.Cases)
}

func checkReceiptVectors(t *testing.T, verifier *Verifier, cases []receiptVector) {
	for _, vector := range cases {
		t.Run(vector.Name, func(t *testing.T) {
			result, err := vector.verifyReceipt(verifier)
			if vector.Expected == nil && (!errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), vector.GoError)) {
				t.Errorf("error is %v, expected ErrInvalid with %q", err, vector.GoError)
			}
			require.Equal(t, vector.Expected, result)
		})
	}
}
