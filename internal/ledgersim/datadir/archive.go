package datadir

import (
	"context"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// LoadArchivedGenesisState returns the genesis state of source, verified against the stored block 0.
func (d *Directory) LoadArchivedGenesisState(ctx context.Context, details ledgerapi.Details, source archive.Store) ([]byte, error) {
	encoded, err := archive.LoadFile(ctx, source, archive.GenesisStateName, ledgerapi.TableBytesMax)
	if err != nil {
		return nil, err
	}
	_, err = d.DecodeGenesisState(details, encoded)
	return encoded, archive.NewFileError(source, archive.GenesisStateName, err)
}
