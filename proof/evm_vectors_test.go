package proof

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/protocol"
)

const evmVectorsPath = "testdata/evm_receipts.json"

// The heights of an evmScript.
const (
	requestHeight = 2
	acceptHeight  = 5
	resumeHeight  = 6
	claimHeight   = 7
	// The endpoint has finalized only the first block of this height.
	unfinalizedHeight = 8
)

// The indexes of the transactions at requestHeight, and of the transfers of their batch.
const (
	paidIndex = iota
	claimedIndex
	resumedIndex
	unclaimedIndex
	withdrawalCount
)

// evmVectorFile is shared with the TypeScript client's tests. The endpoint has Logs, and a block has the timestamp 2 × its number.
type evmVectorFile struct {
	NetworkID       ledger.Hash     `json:"network_id"`
	Descriptor      []byte          `json:"descriptor"`
	FinalizedNumber evmrpc.Quantity `json:"finalized_number"`
	Logs            []logVector     `json:"logs"`
	Cases           []receiptVector `json:"cases"`
	// logLag is the number of blocks by which the backend for eth_getLogs is below FinalizedNumber.
	logLag evmrpc.Quantity
	// omitsLogs makes that backend answer with an empty list, and needsAddress refuses a request for the logs of all contracts.
	omitsLogs, needsAddress bool
	// omitsFilteredLogs sends only the requests with an address to a backend that answers with an empty list.
	omitsFilteredLogs bool
}

// logVector has the form of JSON-RPC.
type logVector struct {
	evmrpc.Log
	Address evmrpc.Data `json:"address"`
}

type evmScript struct {
	receiptScript
	logs     []logVector
	requests []ledger.Transaction
	batch    ledger.Transaction
}

func encodeWords(values ...uint64) (data []byte) {
	for _, value := range values {
		data = binary.BigEndian.AppendUint64(append(data, make([]byte, wordBytes-8)...), value)
	}
	return data
}

func (s *evmScript) addLog(height uint64, data []byte, topics ...evmrpc.Hash) {
	number, _ := s.network.EVM.GetBlockRange(height)
	entry := evmrpc.Log{Topics: topics, Data: data, BlockNumber: evmrpc.Quantity(number), Index: evmrpc.Quantity(len(s.logs)), TransactionHash: evmrpc.Hash{byte(height)}}
	s.logs = append(s.logs, logVector{entry, s.network.CustodyAddress[:]})
}

func (s *evmScript) addBatchLog(height uint64, batch ledger.Transaction) {
	encoded := batch.AppendTo(nil)
	s.addLog(height, slices.Concat(encodeWords(3, 2*wordBytes, uint64(len(encoded))), encoded, make([]byte, -len(encoded)&(wordBytes-1))), topicBatchAccepted)
}

func (s *evmScript) addPaymentLog(height uint64, topic evmrpc.Hash, coinIndex, requestIndex int, sequence, index uint64) {
	s.addLog(height, encodeWords(2_500_000, sequence, index), topic,
		evmrpc.ConvertAddressToTopic(s.network.EVM.Coins[coinIndex].Token), evmrpc.ConvertAddressToTopic(s.requests[requestIndex].Sender))
}

func newEVMScript(t testing.TB) *evmScript {
	s := &evmScript{receiptScript: receiptScript{scriptedChain: newScriptedChain(t)}}
	s.network.ChainID, s.network.ProducerKey = ledger.FormatEVMChainID(1337, s.network.CustodyAddress), ledger.PublicKey{}
	s.network.EVM = &ledger.EVMParameters{BlocksPerHeight: 2, Coins: []ledger.EVMCoin{
		{Symbol: "COIN", Token: ledger.Address{0xC0}, Scale: 1000}, {Symbol: "USD", Token: ledger.Address{0xC1}, Scale: 1},
	}}
	s.batch = newTransaction(s.network.CustodyAddress, 4)
	for index, sender := range []ledger.Address{paidIndex: {1}, claimedIndex: {1}, resumedIndex: {1}, unclaimedIndex: {2}, withdrawalCount: {3}} {
		withdrawal := protocol.WrapOperations(protocol.Withdraw{Amount: 2_500, To: sender})
		s.requests = append(s.requests, newTransaction(sender, ledger.ComputeEVMSequence(2*requestHeight, uint64(index)), withdrawal...))
		if index < withdrawalCount {
			s.batch.Operations = append(s.batch.Operations, s.newPayment(protocol.Withdrawal, s.requests[index], 0, ""))
		}
	}
	s.addEmptyBlocks(requestHeight - 1)
	s.addBlock([]protocol.Failure{{TransactionIndex: withdrawalCount, Reason: protocol.ReasonInsufficientBalance}}, s.requests...)
	s.addEmptyBlocks(1)
	s.batch.Operations = append(s.batch.Operations, s.newCommitment(requestHeight+1), ledger.Operation{Data: protocol.EncodeCheckpointData(protocol.Checkpoint{Height: 3})})

	s.addPaymentLog(acceptHeight-1, topicPaymentClaimed, 0, claimedIndex, 3, 9)
	s.addBatchLog(acceptHeight, s.batch)
	s.addPaymentLog(acceptHeight, topicPaymentRefused, 0, claimedIndex, 4, claimedIndex)
	s.addLog(acceptHeight, encodeWords(4, 0, resumedIndex), topicTransfersProcessed)
	s.addPaymentLog(resumeHeight, topicPaymentClaimed, 0, unclaimedIndex, 4, resumedIndex) // It pays an older refusal.
	s.addPaymentLog(resumeHeight, topicPaymentRefused, 0, unclaimedIndex, 4, unclaimedIndex)
	s.addLog(resumeHeight, encodeWords(4, resumedIndex, withdrawalCount), topicTransfersProcessed)
	s.addLog(claimHeight, encodeWords(5, 0, 9), topicTransfersProcessed)
	s.addPaymentLog(claimHeight, topicPaymentClaimed, 0, claimedIndex, 5, 9)
	s.addPaymentLog(claimHeight, topicPaymentClaimed, 1, unclaimedIndex, 5, 9)
	s.addPaymentLog(unfinalizedHeight, topicPaymentClaimed, 0, unclaimedIndex, 5, 9)
	return s
}

func (s *evmScript) getCertificate() *api.EVMCertificate {
	return &api.EVMCertificate{Height: acceptHeight, BatchID: s.batch.ComputeID(s.network.ChainID)}
}

func (s *evmScript) newOutcomeVector(index int) receiptVector {
	outcome := s.proveOutcome(requestHeight, 0, requestHeight+1, api.InclusionProof{})
	outcome.EVMBatch = s.getCertificate()
	return s.newQueryVector(s.requests[index], api.Receipt{Transaction: new(s.proveIncluded(requestHeight, index)), Outcome: outcome})
}

func (s *evmScript) newPaymentVector(index int, height uint64) receiptVector {
	return s.newQueryVector(s.requests[index], api.Receipt{EVMPayment: &api.EVMPayment{Batch: *s.getCertificate(), Height: height}})
}

func (s *evmScript) addPaymentCases() {
	describePayment := func(index int, height uint64) *paymentVector {
		return &paymentVector{Height: height, Kind: "withdrawal", To: s.requests[index].Sender, Coin: "COIN", Amount: "2500"}
	}
	s.addValid("paid with its batch", s.newPaymentVector(paidIndex, acceptHeight), resultVector{Payment: describePayment(paidIndex, acceptHeight)})
	s.addValid("paid by resumeBatch", s.newPaymentVector(resumedIndex, resumeHeight), resultVector{Payment: describePayment(resumedIndex, resumeHeight)})
	s.addValid("paid by claimPayment", s.newPaymentVector(claimedIndex, claimHeight), resultVector{Payment: describePayment(claimedIndex, claimHeight)})
	s.addValid("refused beside an equal payment", s.newPaymentVector(claimedIndex, acceptHeight), resultVector{Refusal: describePayment(claimedIndex, acceptHeight)})
	s.addValid("refused after an earlier claim", s.newPaymentVector(unclaimedIndex, resumeHeight), resultVector{Refusal: describePayment(unclaimedIndex, resumeHeight)})
	keepVector := func(*receiptVector) {}
	s.addInvalid("not attempted yet", s.newPaymentVector(resumedIndex, acceptHeight), "no log of height 5", keepVector)
	s.addInvalid("claim before the batch", s.newPaymentVector(claimedIndex, acceptHeight-1), "no log of height 4", keepVector)
	s.addInvalid("claims of another coin and another recipient", s.newPaymentVector(unclaimedIndex, claimHeight), "no log of height 7", keepVector)
	s.addInvalid("payout of another transaction", s.newPaymentVector(withdrawalCount, acceptHeight), "has no transfer", keepVector)
	s.addInvalid("batch in another height", s.newPaymentVector(paidIndex, acceptHeight), "did not accept", func(v *receiptVector) { v.Receipt.EVMPayment.Batch.Height++ })
	s.addInvalid("height 0", s.newPaymentVector(paidIndex, 0), "start height", keepVector)
}

func (s *evmScript) addOutcomeCases() {
	s.addValid("accepted withdrawal", s.newOutcomeVector(paidIndex), resultVector{Height: requestHeight, Failures: &[]failureVector{}})
	s.addValid("rejected withdrawal", s.newOutcomeVector(withdrawalCount), resultVector{Height: requestHeight, Failures: &[]failureVector{{Reason: "insufficient_balance"}}})
	newConflict := func() receiptVector {
		conflict := s.newOutcomeVector(paidIndex)
		conflict.ID, conflict.Receipt.Transaction, conflict.Receipt.Conflict = ledger.Hash{1}, nil, conflict.Receipt.Transaction
		return conflict
	}
	s.addValid("conflict", newConflict(), resultVector{ConflictID: s.requests[paidIndex].ComputeID(s.network.ChainID)})
	deleteOutcome := func(v *receiptVector) { v.Receipt.Outcome = nil }
	s.addInvalid("conflict without an outcome", newConflict(), "require each other", deleteOutcome)
	s.addInvalid("transaction without an outcome", s.newOutcomeVector(paidIndex), "require each other", deleteOutcome)
	s.addInvalid("outcome without a certificate", s.newOutcomeVector(paidIndex), "certificate is missing", func(v *receiptVector) { v.Receipt.Outcome.EVMBatch = nil })

	// The block has the true EVM block's hash and outcomes, but another body.
	forged := s.forkAfter(requestHeight - 1)
	forged.branch = 0
	invented := newTransaction(ledger.Address{9}, 1, newTransfer(s.network.CustodyAddress, 9_000, ""))
	forged.addBlock(s.blocks[requestHeight].failures, slices.Concat([]ledger.Transaction{invented}, s.requests[1:])...)
	require.Equal(s.t, s.blocks[requestHeight].Origin, forged.blocks[requestHeight].Origin)
	receipt := api.Receipt{Transaction: new(forged.proveIncluded(requestHeight, 0)), Outcome: s.newOutcomeVector(paidIndex).Receipt.Outcome}
	s.addInvalid("invented deposit under the true block hash", s.newQueryVector(invented, receipt), "another commitment", func(*receiptVector) {})
	s.addInvalid("invented conflict under the true block hash", s.newQueryVector(invented, receipt), "another commitment", func(v *receiptVector) {
		v.ID, v.Receipt.Transaction, v.Receipt.Conflict = ledger.Hash{1}, nil, v.Receipt.Transaction
	})
}

func buildEVMVectors(t testing.TB) *evmVectorFile {
	s := newEVMScript(t)
	s.addPaymentCases()
	s.addOutcomeCases()
	return &evmVectorFile{NetworkID: s.network.ComputeID(), Descriptor: s.network.Encode(), FinalizedNumber: 2*unfinalizedHeight - 1, Logs: s.logs, Cases: s.cases}
}

// openVerifier serves the logs of f as the chain with chainNumber.
func (f *evmVectorFile) openVerifier(t testing.TB, chainNumber evmrpc.Quantity) *Verifier {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var call struct {
			Method string
			Params []json.RawMessage
		}
		// A method of t panics during a fuzz target, so an error reaches the test only through the response.
		if err := json.NewDecoder(request.Body).Decode(&call); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		var result any = chainNumber
		field := "result"
		switch call.Method {
		case "eth_getBlockByNumber":
			var number evmrpc.Quantity
			if json.Unmarshal(call.Params[0], &number) != nil {
				number = f.FinalizedNumber
			}
			bloom := evmrpc.Data{0}
			if slices.ContainsFunc(f.Logs, func(entry logVector) bool { return entry.BlockNumber == number }) {
				bloom[0] = 1
			}
			result = map[string]any{"number": number, "hash": evmrpc.Hash{byte(number)}, "timestamp": 2 * number, "logsBloom": bloom}
		case "eth_getLogs":
			var filter struct {
				BlockHash evmrpc.Hash
				Address   evmrpc.Data
			}
			err := json.Unmarshal(call.Params[0], &filter)
			number := evmrpc.Quantity(filter.BlockHash[0])
			if err != nil || number > f.FinalizedNumber-f.logLag || (f.needsAddress && filter.Address == nil) {
				field, result = "error", evmrpc.Error{Message: "unknown block"}
				break
			}
			result = slices.DeleteFunc(slices.Clone(f.Logs), func(entry logVector) bool {
				return entry.BlockNumber != number || f.omitsLogs || (filter.Address != nil && (f.omitsFilteredLogs || !slices.Equal(filter.Address, entry.Address)))
			})
		}
		_ = json.NewEncoder(writer).Encode(map[string]any{field: result})
	}))
	t.Cleanup(server.Close)
	return require.Value(OpenNetwork(f.NetworkID, f.Descriptor)).WithEVMEndpoint(require.Value(evmrpc.New(server.URL, nil)))
}

func TestEVMReceiptVectors(t *testing.T) {
	vectors := buildEVMVectors(t)
	compareVectorFile(t, evmVectorsPath, vectors)
	checkReceiptVectors(t, vectors.openVerifier(t, 1337), vectors.Cases)
}

func FuzzVerifyEVMReceipt(f *testing.F) {
	s, vectors := newEVMScript(f), buildEVMVectors(f)
	verifier := vectors.openVerifier(f, 1337)
	for _, vector := range vectors.Cases {
		f.Add(require.Value(json.Marshal(vector.Receipt)))
	}
	query := NewQuery(s.network.ChainID, &s.requests[unclaimedIndex])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var receipt api.Receipt
		if json.Unmarshal(encoded, &receipt) != nil {
			return
		}
		// The queried withdrawal was accepted, and no finalized log pays it.
		result, err := verifier.VerifyReceipt(query, &receipt)
		if errors.Is(err, ErrUnavailable) && !errors.Is(err, evmrpc.ErrNotFinalized) {
			t.Errorf("the test's endpoint has failed: %v", err)
		}
		if err == nil && (result.Payment != nil || result.Conflict != nil || (result.Outcome != nil && len(result.Outcome.Failures) > 0)) {
			t.Errorf("the receipt proves %+v", result)
		}
	})
}

func TestEVMCheckpointNeedsItsLogInAFinalizedBlockOfTheNetworksChain(t *testing.T) {
	s, vectors := newEVMScript(t), buildEVMVectors(t)
	verifier, checkpoint, certificate := vectors.openVerifier(t, 1337), protocol.Checkpoint{Height: 3}, &api.Certificate{EVM: s.getCertificate()}
	header := require.Value(verifier.VerifyCheckpoint(checkpoint, certificate))
	require.Equal(t, []uint64{acceptHeight, 2 * 2 * acceptHeight * ledger.SecondMs}, []uint64{header.Height, header.TimestampMs})
	expectError := func(expected error, verifier *Verifier, checkpoint protocol.Checkpoint, certificate *api.Certificate) {
		t.Helper()
		if _, err := verifier.VerifyCheckpoint(checkpoint, certificate); !errors.Is(err, expected) || errors.Is(err, ErrInvalid) != errors.Is(expected, ErrInvalid) {
			t.Errorf("error is %v, expected %v", err, expected)
		}
	}
	expectError(ErrInvalid, verifier, protocol.Checkpoint{Height: 3, StateHash: ledger.Hash{1}}, certificate)
	expectError(ErrInvalid, verifier, checkpoint, &api.Certificate{Block: s.blocks[1].Encode(), Descendants: s.listHeaders(2, 2)})
	expectError(ErrNoEVMEndpoint, &Verifier{network: s.network}, checkpoint, certificate)
	expectError(ErrUnavailable, vectors.openVerifier(t, 1), checkpoint, certificate)
	vectors.FinalizedNumber = 2*acceptHeight - 1
	expectError(ErrUnavailable, vectors.openVerifier(t, 1337), checkpoint, certificate)
}

func TestLaggingBackendMakesAProofUnavailableAndNotInvalid(t *testing.T) {
	s, vectors := newEVMScript(t), buildEVMVectors(t)
	verifier, checkpoint, certificate := vectors.openVerifier(t, 1337), protocol.Checkpoint{Height: 3}, &api.Certificate{EVM: s.getCertificate()}
	vectors.logLag = vectors.FinalizedNumber - 2*(acceptHeight-1)
	_, err := verifier.VerifyCheckpoint(checkpoint, certificate)
	require.Equal(t, []bool{true, false}, []bool{errors.Is(err, ErrUnavailable), errors.Is(err, ErrInvalid)})
	vectors.logLag = 0
	require.Value(verifier.VerifyCheckpoint(checkpoint, certificate))
}

// DUST-801
func TestEmptyLogsThatContradictTheBloomFilterMakeAProofUnavailable(t *testing.T) {
	s, vectors := newEVMScript(t), buildEVMVectors(t)
	verifier, checkpoint, certificate := vectors.openVerifier(t, 1337), protocol.Checkpoint{Height: 3}, &api.Certificate{EVM: s.getCertificate()}
	vectors.omitsLogs = true
	_, err := verifier.VerifyCheckpoint(checkpoint, certificate)
	require.Equal(t, []bool{true, false}, []bool{errors.Is(err, ErrUnavailable), errors.Is(err, ErrInvalid)})
	vectors.omitsLogs = false
	require.Value(verifier.VerifyCheckpoint(checkpoint, certificate))

	// A false certificate stays invalid in a height without logs, and in one with only another contract's.
	vectors.Logs = append(vectors.Logs, logVector{evmrpc.Log{BlockNumber: 2 * requestHeight}, make(evmrpc.Data, len(ledger.Address{}))})
	for _, vectors.needsAddress = range []bool{false, true} {
		for _, certificate.EVM.Height = range []uint64{requestHeight, requestHeight + 1} {
			_, err = vectors.openVerifier(t, 1337).VerifyCheckpoint(checkpoint, certificate)
			require.Equal(t, true, errors.Is(err, ErrInvalid))
		}
	}
}

// GAS-800
func TestEmptyLogsThatAnotherBackendContradictsMakeAProofUnavailable(t *testing.T) {
	s, vectors := newEVMScript(t), buildEVMVectors(t)
	verifier, checkpoint, certificate := vectors.openVerifier(t, 1337), protocol.Checkpoint{Height: 3}, &api.Certificate{EVM: s.getCertificate()}
	vectors.omitsFilteredLogs = true
	_, err := verifier.VerifyCheckpoint(checkpoint, certificate)
	require.Equal(t, []bool{true, false}, []bool{errors.Is(err, ErrUnavailable), errors.Is(err, ErrInvalid)})
	vectors.omitsFilteredLogs = false
	require.Value(verifier.VerifyCheckpoint(checkpoint, certificate))

	// A false certificate stays invalid beside another event of custody, and beside another contract's BatchAccepted.
	vectors.omitsFilteredLogs, certificate.EVM.Height = true, requestHeight
	custody := verifier.network.CustodyAddress
	vectors.Logs = append(vectors.Logs,
		logVector{evmrpc.Log{BlockNumber: 2 * requestHeight}, custody[:]},
		logVector{evmrpc.Log{BlockNumber: 2 * requestHeight, Topics: []evmrpc.Hash{{1}}}, custody[:]},
		logVector{evmrpc.Log{BlockNumber: 2 * requestHeight, Topics: []evmrpc.Hash{topicBatchAccepted}}, make(evmrpc.Data, len(custody))})
	_, err = verifier.VerifyCheckpoint(checkpoint, certificate)
	require.Equal(t, true, errors.Is(err, ErrInvalid))
}

func TestNoHeadVerifiesOnAnEVMChain(t *testing.T) {
	s := newEVMScript(t)
	_, err := (&Verifier{network: s.network}).VerifyHead(s.blocks[1].EncodeHeader())
	require.ErrorContains(t, err, "has no producer key")
}
