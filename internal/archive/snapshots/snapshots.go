package snapshots

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/proof"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	formatVersion  = 1
	headerBytesMax = 1 << 20
)

// OpenSeries returns the snapshots of the exchange of genesis. A successor exchange has its own in the same archive.
func OpenSeries(store archive.Store, genesis *protocol.Genesis) archive.Series {
	return archive.Series{Store: store, Directory: "snapshots/" + genesis.ComputeHash().String()}
}

// File is the content of a snapshot's file.
type File struct {
	Checkpoint protocol.Checkpoint
	// Header is that of the checkpoint's block, and proves its time.
	Header []byte
	// Certificate is the JSON form of an api.Certificate of Checkpoint.
	Certificate []byte
	// State is the input of replay.Restore.
	State []byte
}

// Encode returns the input of decodeFile.
func (f *File) Encode() []byte {
	encoded := codec.AppendUint([]byte{formatVersion}, f.Checkpoint.Height)
	encoded = append(append(encoded, f.Checkpoint.BlockHash[:]...), f.Checkpoint.StateHash[:]...)
	return codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(encoded, f.Header), f.Certificate), f.State)
}

func decodeFile(encoded []byte) (*File, error) {
	file, reader := new(File), codec.NewReader(encoded)
	reader.ReadVersion("archived snapshot", formatVersion)
	file.Checkpoint.Height = reader.ReadUint()
	reader.ReadFixed(file.Checkpoint.BlockHash[:])
	reader.ReadFixed(file.Checkpoint.StateHash[:])
	file.Header = reader.ReadBytes("header", headerBytesMax)
	file.Certificate = reader.ReadBytes("certificate", api.CertificateBytesMax)
	file.State = reader.ReadBytes("state", archive.FileBytesMax)
	return file, reader.Finish()
}

// Snapshot is a state that custody's threshold has certified.
type Snapshot struct {
	Chain *replay.Chain
	// Certifying is the header of the block in which custody published the state's hash.
	Certifying ledger.Header
	Entry      archive.Entry
	*File
}

// GetHeads is ledgerapi.Client.GetHeads.
type GetHeads func(ctx context.Context, height uint64) (ledgerapi.SignedHeads, error)

// Load returns the snapshot of entry if its certificate, its state and the entry's height and time all agree, and the ledger has
// the certificate's block. A signature alone would exclude neither a retired producer key nor an abandoned branch.
func Load(ctx context.Context, series archive.Series, genesis *protocol.Genesis, entry archive.Entry, getHeads GetHeads) (*Snapshot, error) {
	encoded, err := series.LoadFile(ctx, entry.Height, archive.FileBytesMax)
	if err != nil {
		return nil, err
	}
	snapshot, err := verifyFile(encoded, genesis, entry)
	if err != nil {
		return nil, series.NewFileError(entry.Height, err)
	}
	heads, err := getHeads(ctx, snapshot.Certifying.Height)
	if err != nil {
		return nil, fmt.Errorf("get header %d for the snapshot of block %d: %w", snapshot.Certifying.Height, entry.Height, err)
	}
	if !slices.ContainsFunc(heads.Headers, func(signedHeader []byte) bool {
		header, err := ledger.DecodeHeader(signedHeader)
		return err == nil && header == snapshot.Certifying
	}) {
		return nil, series.NewFileError(entry.Height, fmt.Errorf("block %d of its certificate is not the ledger's", snapshot.Certifying.Height))
	}
	return snapshot, nil
}

func verifyFile(encoded []byte, genesis *protocol.Genesis, entry archive.Entry) (*Snapshot, error) {
	file, err := decodeFile(encoded)
	if err != nil {
		return nil, err
	}
	header, err := ledger.DecodeHeader(file.Header)
	switch {
	case err != nil:
		return nil, err
	case header.ComputeHash(genesis.ChainID) != file.Checkpoint.BlockHash:
		return nil, fmt.Errorf("its header is not that of block %s", file.Checkpoint.BlockHash)
	case header.Height != entry.Height || header.TimestampMs != entry.TimestampMs:
		return nil, fmt.Errorf("it has height %d and time %d, but the index says %d and %d", header.Height, header.TimestampMs, entry.Height, entry.TimestampMs)
	}
	var certificate api.Certificate
	if err := json.Unmarshal(file.Certificate, &certificate); err != nil {
		return nil, fmt.Errorf("decode certificate: %w", err)
	}
	snapshot := &Snapshot{Entry: entry, File: file}
	if snapshot.Certifying, err = proof.NewVerifier(genesis).VerifyCheckpoint(file.Checkpoint, &certificate); err != nil {
		return nil, err
	}
	if snapshot.Chain, err = replay.Restore(genesis, file.State); err != nil {
		return nil, err
	}
	if actual := snapshot.Chain.Head(); actual != file.Checkpoint {
		return nil, fmt.Errorf("state has checkpoint %+v, expected %+v", actual, file.Checkpoint)
	}
	return snapshot, nil
}

// Query selects a snapshot from which to replay.
type Query struct {
	// HeightMin is the lowest height that is worth a download.
	HeightMin, HeightMax uint64
	// TimestampMsMax bounds the time of the snapshot's block.
	TimestampMsMax uint64
	// CertifyingHeightMax is the last block that the caller knows to hold no theft. A later certificate may be the thieves' own.
	CertifyingHeightMax uint64
}

// Finder searches archives for the snapshots of one exchange.
type Finder struct {
	Stores   []archive.Store
	Genesis  *protocol.Genesis
	GetHeads GetHeads
	// Logger gets the name of each refused file.
	Logger *slog.Logger
}

// FindNewest returns the newest valid snapshot for query in the first archive that has one, or nil.
func (f Finder) FindNewest(ctx context.Context, query Query) (newest *Snapshot) {
	isEarly := func(entry archive.Entry) bool {
		return entry.Height <= query.HeightMax && entry.TimestampMs <= query.TimestampMsMax
	}
	for _, store := range f.Stores {
		series := OpenSeries(store, f.Genesis)
		series.LoadNewest(ctx, f.Logger, isEarly, func(entry archive.Entry) (bool, error) {
			if entry.Height < query.HeightMin {
				return true, nil
			}
			snapshot, err := Load(ctx, series, f.Genesis, entry, f.GetHeads)
			if err == nil && snapshot.Certifying.Height <= query.CertifyingHeightMax {
				newest = snapshot
			}
			return newest != nil, err
		})
		if newest != nil {
			break
		}
	}
	return newest
}
