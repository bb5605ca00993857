package proof

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// A checkpoint is recent if the block that holds it has a timestamp within AgeMax of the current time, and at
// most DelayMsMax, in blocks of the network's profile, after the checkpoint. Both allow for a checkpoint that waits behind
// the refunds of an eviction.
const (
	AgeMax     = 3 * time.Minute
	DelayMsMax = 126 * ledger.SecondMs
)

// Balances is what an account held on the exchange after the block of Checkpoint.
type Balances struct {
	protocol.Checkpoint
	// CertifiedHeight and CertifiedTimestampMs describe the block in which custody published Checkpoint.
	CertifiedHeight      uint64         `json:"certified_height"`
	CertifiedTimestampMs uint64         `json:"certified_timestamp_ms"`
	Address              ledger.Address `json:"address"`
	Balances             []api.Balance  `json:"balances"`
}

// VerifyBalances returns the balances of owner if claim and certificate prove them for a checkpoint that is
// recent at the time now.
func (v *Verifier) VerifyBalances(
	owner ledger.Address, claim *api.BalanceProof, certificate *api.Certificate, now time.Time,
) (*Balances, error) {
	return v.VerifyBalancesContext(context.Background(), owner, claim, certificate, now)
}

// VerifyBalancesContext is VerifyBalances with the context of the requests to an EVM endpoint.
func (v *Verifier) VerifyBalancesContext(
	ctx context.Context, owner ledger.Address, claim *api.BalanceProof, certificate *api.Certificate, now time.Time,
) (*Balances, error) {
	header, err := v.VerifyCheckpointContext(ctx, claim.Checkpoint, certificate)
	if err != nil {
		return nil, err
	}
	catalog, err := v.checkStateHash(claim)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	balances, err := decodeBalances(catalog, owner, claim.Leaves)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := v.checkRecency(claim.Checkpoint, header, now); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrStale, err)
	}
	return &Balances{
		Checkpoint: claim.Checkpoint, CertifiedHeight: header.Height, CertifiedTimestampMs: header.TimestampMs,
		Address: owner, Balances: balances,
	}, nil
}

func (v *Verifier) checkRecency(checkpoint protocol.Checkpoint, header ledger.Header, now time.Time) error {
	age := now.Sub(time.UnixMilli(int64(header.TimestampMs)))
	if age < -AgeMax {
		return fmt.Errorf("block %d, which holds the checkpoint, is dated %s ahead of this computer's clock; the maximum is %s",
			header.Height, age.Abs().Round(time.Second), AgeMax)
	}
	if age > AgeMax {
		return fmt.Errorf("block %d, which holds the checkpoint, is %s old by this computer's clock; the maximum is %s",
			header.Height, age.Round(time.Second), AgeMax)
	}
	delayBlocksMax := v.network.Profile.CountBlocks(DelayMsMax)
	if delayBlocks := header.Height - checkpoint.Height; delayBlocks > delayBlocksMax {
		return fmt.Errorf("the checkpoint of height %d reached the ledger after %d blocks; the maximum is %d",
			checkpoint.Height, delayBlocks, delayBlocksMax)
	}
	return nil
}

// checkStateHash returns the catalog of the state that claim describes.
func (v *Verifier) checkStateHash(claim *api.BalanceProof) (*protocol.Catalog, error) {
	accountsRoot, err := computeAccountsRoot(claim)
	if err != nil {
		return nil, err
	}
	fields, err := v.checkStateFields(claim.Checkpoint, append([][]byte{claim.Scalars, accountsRoot[:]}, claim.TrailingFields...))
	if err != nil {
		return nil, err
	}
	return v.decodeListings(fields, claim.Listings)
}

// decodeBalances reads owner's leaf: the address, then the available amounts, the held amounts and the fee remainders of the primary
// assets, then the id and those three values of each listed token that the account has.
func decodeBalances(catalog *protocol.Catalog, owner ledger.Address, leaves [][]byte) ([]api.Balance, error) {
	index := slices.IndexFunc(leaves, func(leaf []byte) bool { return bytes.HasPrefix(leaf, owner[:]) })
	if index < 0 {
		return nil, fmt.Errorf("no leaf belongs to %s", owner)
	}
	var balances []api.Balance
	addBalance := func(asset protocol.AssetID, available, held uint64) {
		balances = append(balances, api.Balance{
			Asset: catalog.Assets[asset].Symbol, Available: catalog.FormatAmount(asset, available),
			Held: catalog.FormatAmount(asset, held), Total: catalog.FormatAmount(asset, available+held),
		})
	}
	reader := codec.NewReader(leaves[index][len(owner):])
	available := make([]uint64, catalog.CountPrimaryAssets())
	for asset := range available {
		available[asset] = reader.ReadUint()
	}
	for asset := range available {
		addBalance(protocol.AssetID(asset), available[asset], reader.ReadUint())
	}
	for range available {
		reader.ReadUint()
	}
	for reader.Err() == nil && reader.Len() > 0 {
		token, tokenAvailable, held, _ := protocol.AssetID(reader.ReadUint8()), reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
		if !catalog.IsToken(token) {
			return nil, fmt.Errorf("the leaf of %s has asset %d, which is no token of the catalog", owner, token)
		}
		if tokenAvailable+held > 0 {
			addBalance(token, tokenAvailable, held)
		}
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode the leaf of %s: %w", owner, err)
	}
	return balances, nil
}
