package proof

import (
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

// Included is a transaction in a block that the ledger's producer signed.
type Included struct {
	ID     ledger.Hash
	Header ledger.Header
	// Index is the transaction's index in the block.
	Index       int
	Transaction *ledger.Transaction
}

// findIncluded verifies claim, whose block must have descendantCount descendants, and returns the first transaction of
// its leaf that matches.
func (v *Verifier) findIncluded(claim *api.InclusionProof, descendantCount int, matches func(*Included) bool) (*Included, error) {
	header, err := v.verifyLeaf(claim, descendantCount)
	if err != nil {
		return nil, err
	}
	entries, err := ledger.DecodeLeaf(claim.Leaf)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		transaction, err := ledger.DecodeTransaction(entry.Encoded)
		if err != nil { // A stranger's transaction of a later format must not invalidate its neighbors' receipts.
			continue
		}
		id := ledger.ComputeTransactionID(v.network.ChainID, entry.Encoded)
		if candidate := (&Included{ID: id, Header: header, Index: entry.Index, Transaction: transaction}); matches(candidate) {
			return candidate, nil
		}
	}
	return nil, fmt.Errorf("none of the %d transactions in the leaf of block %d matches", len(entries), header.Height)
}

// findCustodyOperation is findIncluded for a transaction of custody that has an operation that matches.
func (v *Verifier) findCustodyOperation(
	claim *api.InclusionProof, descendantCount int, matches func(ledger.Operation) bool,
) (*Included, error) {
	return v.findIncluded(claim, descendantCount, func(candidate *Included) bool {
		return candidate.Transaction.Sender == v.network.CustodyAddress && slices.ContainsFunc(candidate.Transaction.Operations, matches)
	})
}

func (v *Verifier) verifyLeaf(claim *api.InclusionProof, descendantCount int) (ledger.Header, error) {
	verifyHeaders := v.verifyHeaders
	if v.network.EVM != nil { // The caller authenticates the header through the outcome chain.
		descendantCount, verifyHeaders = 0, decodeDerivedHeader
	}
	if len(claim.Headers) != 1+descendantCount || len(claim.Path) > ledger.MerklePathLengthMax {
		return ledger.Header{}, fmt.Errorf("found %d headers and %d siblings, expected %d and at most %d",
			len(claim.Headers), len(claim.Path), 1+descendantCount, ledger.MerklePathLengthMax)
	}
	header, err := verifyHeaders(claim.Headers...)
	if err != nil {
		return ledger.Header{}, err
	}
	if header.Version() != ledger.Version2 || header.Height <= v.network.StartHeight {
		return ledger.Header{}, fmt.Errorf("block %d has header version %d, expected version %d and a height above the start height %d",
			header.Height, header.Version(), ledger.Version2, v.network.StartHeight)
	}
	if root := ledger.FoldMerklePath(claim.Leaf, claim.Path); root != header.BodyHash {
		return ledger.Header{}, fmt.Errorf("the path leads to root %s, but block %d has %s", root, header.Height, header.BodyHash)
	}
	return header, nil
}

func decodeDerivedHeader(signedHeaders ...[]byte) (ledger.Header, error) {
	header, err := ledger.DecodeHeader(signedHeaders[0])
	if err == nil && header.Origin.IsZero() {
		err = fmt.Errorf("block %d does not derive from an EVM block", header.Height)
	}
	return header, err
}
