package proof

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// VerifyListings returns the network's catalog with the listed tokens and markets that receipt proves. An entry never changes,
// so a receipt of any age is valid, but an old one can lack the newest entries. ctx bounds the requests to an EVM endpoint.
func (v *Verifier) VerifyListings(ctx context.Context, receipt *api.ListingReceipt) (*protocol.Catalog, error) {
	catalog, err := v.verifyListings(ctx, receipt)
	if err != nil {
		return nil, fmt.Errorf("%w: receipt of the listings: %w", ErrInvalid, err)
	}
	return catalog, nil
}

func (v *Verifier) verifyListings(ctx context.Context, receipt *api.ListingReceipt) (*protocol.Catalog, error) {
	if err := v.verifyListingBatch(ctx, receipt); err != nil {
		return nil, fmt.Errorf("batch with the checkpoint of height %d: %w", receipt.Checkpoint.Height, err)
	}
	fields, err := v.checkStateFields(receipt.Checkpoint, receipt.Fields)
	if err != nil {
		return nil, err
	}
	return v.decodeListings(fields, receipt.Listings)
}

func (v *Verifier) verifyListingBatch(ctx context.Context, receipt *api.ListingReceipt) (err error) {
	switch data := protocol.EncodeCheckpointData(receipt.Checkpoint); {
	case v.network.EVM != nil:
		_, err = v.VerifyCheckpointContext(ctx, receipt.Checkpoint, &api.Certificate{EVM: receipt.EVM})
	case receipt.Batch == nil:
		err = errors.New("it is missing")
	default:
		_, err = v.findCustodyOperation(receipt.Batch, 0, func(operation ledger.Operation) bool { return bytes.Equal(operation.Data, data) })
	}
	return err
}

// checkStateFields returns the preimage of checkpoint's state hash, of which laterFields follow the block hash.
func (v *Verifier) checkStateFields(checkpoint protocol.Checkpoint, laterFields [][]byte) ([][]byte, error) {
	fields := slices.Concat([][]byte{v.network.GenesisHash[:], codec.AppendUint(nil, checkpoint.Height), checkpoint.BlockHash[:]}, laterFields)
	if actual := ledger.ComputeDigest(protocol.StateDigestKind, v.network.ChainID, fields...); actual != checkpoint.StateHash {
		return nil, fmt.Errorf("the path leads to state hash %s, expected %s: it is altered or of another genesis", actual, checkpoint.StateHash)
	}
	return fields, nil
}

// decodeListings returns the catalog of the state whose hash has the verified fields. listings may be empty if that has none.
func (v *Verifier) decodeListings(fields [][]byte, listings []byte) (*protocol.Catalog, error) {
	if len(fields) <= protocol.ListingsHashField && len(listings) == 0 { // The rules have no listings.
		return &v.network.Catalog, nil
	}
	if len(listings) == 0 {
		listings = v.network.Catalog.AppendListings(nil)
	}
	if digest := protocol.ComputeListingsDigest(listings); len(fields) <= protocol.ListingsHashField || !bytes.Equal(fields[protocol.ListingsHashField], digest[:]) {
		return nil, errors.New("the state hash commits to other listings")
	}
	reader := codec.NewReader(listings)
	catalog := v.network.Catalog.ReadListings(reader)
	return &catalog, reader.Finish()
}
