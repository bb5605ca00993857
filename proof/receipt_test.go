package proof

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// listProofBytes returns every byte string of receipt that the verifier reads. They alias it.
func listProofBytes(receipt *api.Receipt) (fields [][]byte) {
	addHashes := func(hashes []ledger.Hash) {
		for index := range hashes {
			fields = append(fields, hashes[index][:])
		}
	}
	inclusions := []*api.InclusionProof{receipt.Transaction, receipt.Conflict, receipt.Payment}
	if outcome := receipt.Outcome; outcome != nil {
		inclusions, fields = append(inclusions, &outcome.Batch), append(fields, outcome.Page, outcome.Previous[:])
		addHashes(outcome.Path)
		addHashes(outcome.Links)
	}
	for _, inclusion := range inclusions {
		if inclusion != nil {
			fields = append(append(fields, inclusion.Headers...), inclusion.Leaf)
			addHashes(inclusion.Path)
		}
	}
	return fields
}

func TestEveryByteOfAReceiptIsVerified(t *testing.T) {
	file, verifier := loadReceiptVectors(t)
	for _, name := range []string{"paid withdrawal", "conflict"} {
		vector := file.Cases[slices.IndexFunc(file.Cases, func(vector receiptVector) bool { return vector.Name == name })]
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for fieldIndex, field := range listProofBytes(&vector.Receipt) {
				for index := range field {
					field[index] ^= 1 << (index % 8)
					if _, err := vector.verifyReceipt(verifier); !errors.Is(err, ErrInvalid) {
						t.Errorf("the error after a change of byte %d in field %d is %v", index, fieldIndex, err)
					}
					field[index] ^= 1 << (index % 8)
				}
			}
			require.Equal(t, vector.Expected, require.Value(vector.verifyReceipt(verifier)))
		})
	}
}

func TestDescriptorMustMatchTheNetworkID(t *testing.T) {
	file, verifier := loadReceiptVectors(t)
	require.Equal(t, newReceiptNetwork(), verifier.Network())
	for _, descriptor := range file.FalseDescriptors {
		_, err := OpenNetwork(file.NetworkID, descriptor)
		require.ErrorContains(t, err, "expected "+file.NetworkID.String())
	}
	for index := range file.Descriptor {
		altered := slices.Clone(file.Descriptor)
		altered[index] ^= 1
		if _, err := OpenNetwork(file.NetworkID, altered); !errors.Is(err, ErrInvalid) {
			t.Errorf("the error after a change of byte %d is %v", index, err)
		}
	}
}

func TestEveryByteOfASignedHeadIsVerified(t *testing.T) {
	file, verifier := loadReceiptVectors(t)
	require.Equal(t, file.Head.TimestampMs, require.Value(verifier.VerifyHead(file.SignedHead)).TimestampMs)
	for index := range file.SignedHead {
		altered := slices.Clone(file.SignedHead)
		altered[index] ^= 1
		for _, head := range [][]byte{altered, file.SignedHead[:index]} {
			if _, err := verifier.VerifyHead(head); !errors.Is(err, ErrInvalid) {
				t.Errorf("the error after a change at byte %d is %v", index, err)
			}
		}
	}
}

func TestConflictNeedsTheQueriedSlot(t *testing.T) {
	s := newReceiptScript(t)
	verifier, loser := newVerifier(s.network), s.newLoser()
	query, receipt := NewQuery(s.network.ChainID, &loser), &api.Receipt{Conflict: s.proveFinal(tradingHeight, withdrawalIndex)}
	require.Equal(t, &s.trading[withdrawalIndex], require.Value(verifier.VerifyReceipt(query, receipt)).Conflict.Transaction)
	_, err := verifier.VerifyReceipt(Query{ID: query.ID}, receipt)
	require.ErrorContains(t, err, "conflict: none")
}

func TestOversizedProofsAreRefusedBeforeHashing(t *testing.T) {
	s := newReceiptScript(t)
	for expected, modify := range map[string]func(*api.Receipt){
		"4097 links":       func(r *api.Receipt) { r.Outcome.Links = make([]ledger.Hash, api.OutcomeLinksMax+1) },
		"1 links and 33":   func(r *api.Receipt) { r.Outcome.Path = make([]ledger.Hash, ledger.MerklePathLengthMax+1) },
		"3 headers and 33": func(r *api.Receipt) { r.Transaction.Path = make([]ledger.Hash, ledger.MerklePathLengthMax+1) },
	} {
		vector := s.newVector(creditedIndex)
		modify(&vector.Receipt)
		_, err := vector.verifyReceipt(newVerifier(s.network))
		require.ErrorContains(t, err, expected)
	}
}

// FuzzVerifyReceipt requires that no receipt proves a failure of the withdrawal, which the chain has executed and paid.
func FuzzVerifyReceipt(f *testing.F) {
	file, verifier := loadReceiptVectors(f)
	withdrawal := newReceiptScript(f).trading[withdrawalIndex]
	for _, vector := range file.Cases {
		f.Add(require.Value(json.Marshal(vector.Receipt)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var receipt api.Receipt
		if json.Unmarshal(encoded, &receipt) != nil {
			return
		}
		result, err := verifier.VerifyReceipt(NewQuery(verifier.Network().ChainID, &withdrawal), &receipt)
		if err == nil && (result.Conflict != nil || (result.Outcome != nil && len(result.Outcome.Failures) > 0)) {
			t.Errorf("the receipt proves %+v", result)
		}
	})
}

func FuzzDecodeNetwork(f *testing.F) {
	f.Add(newReceiptNetwork().Encode())
	f.Fuzz(func(t *testing.T, descriptor []byte) {
		if network, err := protocol.DecodeNetwork(descriptor); err == nil {
			require.Equal(t, descriptor, network.Encode())
		}
	})
}

func FuzzDecodeOutcomes(f *testing.F) {
	f.Add(protocol.EncodeOutcomePages(1, []protocol.Failure{{OperationIndex: 3, Reason: protocol.ReasonExpired}})[0])
	f.Add(protocol.EncodeOutcomeData(protocol.OutcomeCommitment{Height: 300, Chain: ledger.Hash{1}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if commitment, isCommitment := protocol.DecodeOutcomeData(encoded); isCommitment {
			require.Equal(t, encoded, protocol.EncodeOutcomeData(commitment))
		}
		pageIndex, failures, err := protocol.DecodeOutcomePage(encoded)
		isOnOtherPage := func(failure protocol.Failure) bool {
			return failure.TransactionIndex/protocol.OutcomePageLength != pageIndex
		}
		if err == nil && !slices.ContainsFunc(failures, isOnOtherPage) {
			require.Equal(t, encoded, protocol.EncodeOutcomePages((pageIndex+1)*protocol.OutcomePageLength, failures)[pageIndex])
		}
	})
}
