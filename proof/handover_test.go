package proof

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

const handoverHeight = 20

// handoverVectors is shared with the TypeScript client's tests. The key changes at handoverHeight.
type handoverVectors struct {
	NetworkID ledger.Hash `json:"network_id"`
	// NextKeyNetworkID trusts only the second key.
	NextKeyNetworkID ledger.Hash `json:"next_key_network_id"`
	Descriptor       []byte      `json:"descriptor"`
	// The handover is final at FinalHead, and not at PendingHead.
	PendingHead   []byte      `json:"pending_head"`
	FinalHead     []byte      `json:"final_head"`
	TransactionID ledger.Hash `json:"transaction_id"`
	// Each receipt shows that transaction: by the first key before and after the handover, by both keys, and by the second.
	Before api.Receipt `json:"before"`
	Forged api.Receipt `json:"forged"`
	Across api.Receipt `json:"across"`
	After  api.Receipt `json:"after"`
}

func buildHandoverVectors() (vectors handoverVectors) {
	network, nextKey := newReceiptNetwork(), ledger.NewPrivateKey(ledger.Seed{0x77})
	transaction := ledger.Transaction{Sender: ledger.Address{1}, Operations: []ledger.Operation{{Data: []byte{1}}}}
	buildReceipt := func(firstHeight uint64, hasHandover bool) api.Receipt {
		claim, header, key := new(api.InclusionProof), ledger.Header{IntervalMs: 1}, producerKey
		for header.Height = firstHeight; header.Height <= firstHeight+ledger.FinalityDepth; header.Height++ {
			if header.TimestampMs = header.Height; hasHandover && header.Height == handoverHeight {
				header.HandOver(network.ChainID, producerKey, nextKey.PublicKey())
				key = nextKey
			}
			block := ledger.Block{Header: header, Transactions: []ledger.IncludedTransaction{{Transaction: transaction}}}
			claim.Leaf, claim.Path = require.Value(ledger.OpenBodyTree(block.Sign(network.ChainID, key))).BuildPath(0)
			claim.Headers, header.Parent = append(claim.Headers, block.EncodeHeader()), block.ComputeHash(network.ChainID)
		}
		return api.Receipt{Transaction: claim}
	}
	vectors = handoverVectors{
		NetworkID: network.ComputeID(), Descriptor: network.Encode(), TransactionID: transaction.ComputeID(network.ChainID),
		Before: buildReceipt(10, false), Forged: buildReceipt(30, false), Across: buildReceipt(handoverHeight-1, true), After: buildReceipt(handoverHeight, true),
	}
	network.ProducerKey = nextKey.PublicKey()
	vectors.NextKeyNetworkID, vectors.PendingHead, vectors.FinalHead = network.ComputeID(), vectors.After.Transaction.Headers[1], vectors.After.Transaction.Headers[2]
	return vectors
}

func TestRetiredKeyForgesNoReceiptOnceItsHandoverIsKnown(t *testing.T) {
	vectors := buildHandoverVectors()
	compareVectorFile(t, "testdata/handovers.json", vectors)
	listValid := func(networkID ledger.Hash, signedHead []byte, handoverCount int) (areValid []bool) {
		for _, receipt := range []api.Receipt{vectors.Before, vectors.Forged, vectors.Across, vectors.After} {
			verifier := require.Value(OpenNetwork(networkID, vectors.Descriptor, signedHead))
			_, err := verifier.VerifyReceipt(Query{ID: vectors.TransactionID, HandoverCount: handoverCount}, &receipt)
			areValid = append(areValid, err == nil)
		}
		return areValid
	}
	require.Equal(t, []bool{true, true, true, true}, listValid(vectors.NetworkID, vectors.PendingHead, 0))
	require.Equal(t, []bool{true, false, true, true}, listValid(vectors.NetworkID, vectors.FinalHead, 0))
	require.Equal(t, []bool{false, false, false, true}, listValid(vectors.NetworkID, vectors.FinalHead, 1))
	require.Equal(t, []bool{false, false, false, true}, listValid(vectors.NextKeyNetworkID, vectors.PendingHead, 0))
	_, err := OpenNetwork(vectors.NextKeyNetworkID, vectors.Descriptor, vectors.Forged.Transaction.Headers[0])
	require.ErrorContains(t, err, "expected "+vectors.NextKeyNetworkID.String())
}
