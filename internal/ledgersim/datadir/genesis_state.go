package datadir

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// DecodeGenesisState verifies encoded against the stored block 0 of the ledger that details describes.
func (d *Directory) DecodeGenesisState(details ledgerapi.Details, encoded []byte) (*ledgersim.Genesis, error) {
	first, err := d.Chain.LoadHeader(0)
	if err != nil {
		return nil, err
	}
	return ledgersim.DecodeGenesisState(encoded, details.ChainID, details.ProducerKey, first)
}

// LoadGenesisState returns the verified content of GenesisStateFileName.
func (d *Directory) LoadGenesisState(details ledgerapi.Details) ([]byte, error) {
	encoded, err := os.ReadFile(d.JoinPath(GenesisStateFileName))
	if err == nil {
		_, err = d.DecodeGenesisState(details, encoded)
	}
	return encoded, err
}

// EnsureGenesisState is LoadGenesisState for a replica's directory. If the file is missing or damaged, it derives and saves it,
// which reads every block up to the snapshot. A pruned chain takes it from archives instead.
func (d *Directory) EnsureGenesisState(ctx context.Context, details ledgerapi.Details, archives ...archive.Store) ([]byte, error) {
	encoded, err := d.LoadGenesisState(details)
	if err == nil {
		return encoded, nil
	}
	if d.Chain.GetFirstHeight() > 0 {
		for _, source := range archives {
			encoded, archiveErr := d.LoadArchivedGenesisState(ctx, details, source)
			if archiveErr == nil {
				return encoded, d.SaveFile(GenesisStateFileName, encoded)
			}
			err = errors.Join(err, archiveErr)
		}
		return nil, fmt.Errorf("the chain is pruned, and no archive has supplied the genesis state: %w", err)
	}
	if encoded, err = d.deriveGenesisState(ctx, details); err != nil {
		return nil, err
	}
	return encoded, d.SaveFile(GenesisStateFileName, encoded)
}

// LoadOrDeriveGenesisState is EnsureGenesisState without archives and without a write.
func (d *Directory) LoadOrDeriveGenesisState(ctx context.Context, details ledgerapi.Details) ([]byte, error) {
	encoded, err := d.LoadGenesisState(details)
	if err == nil || d.Chain.GetFirstHeight() > 0 {
		return encoded, err
	}
	return d.deriveGenesisState(ctx, details)
}

func (d *Directory) deriveGenesisState(ctx context.Context, details ledgerapi.Details) ([]byte, error) {
	snapshot, err := d.Chain.LoadSnapshot()
	if err != nil {
		return nil, err
	}
	encoded, err := ledgersim.DeriveGenesisState(ctx, snapshot, details.ProducerKey, details.GenesisAuthorities, d.Chain.LoadBlock)
	if err != nil {
		return nil, fmt.Errorf("derive the genesis state: %w", err)
	}
	return encoded, nil
}
