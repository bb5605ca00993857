package fault

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/ledger"
)

const formatVersion = 1

// Settings lists a node's active faults. The zero value is a healthy node.
type Settings struct {
	// BlockDelayMs is extra processing time for each block.
	BlockDelayMs uint64 `json:"block_delay_ms,omitempty"`
	// BlockedPeers lists the signing keys of the nodes on the other side of a partition.
	BlockedPeers []ledger.PublicKey `json:"blocked_peers,omitempty"`
	// LedgerDisconnected fails every call to the ledger.
	LedgerDisconnected bool `json:"ledger_cut_off,omitempty"`
	// WrongSignatures corrupts the signatures that the node sends to its peers.
	WrongSignatures bool `json:"wrong_signatures,omitempty"`
	// WrongHashes sends correctly signed attestations of a false state hash.
	WrongHashes bool `json:"wrong_hashes,omitempty"`
	// BadSnapshots serves corrupted state under a valid manifest.
	BadSnapshots bool `json:"bad_snapshots,omitempty"`
	// Silent sends nothing to peers and submits no batch. Heartbeats continue.
	Silent bool `json:"silent,omitempty"`
	// Shards withholds, corrupts or repeats the shards and blocks that the node sends to its peers.
	Shards faulty.ShardMode `json:"shards,omitempty"`
	// DiskFull makes the kernel fail every write of the process to a regular file.
	DiskFull bool `json:"disk_full,omitempty"`
}

func (s *Settings) listModes() (modes []faulty.Mode) {
	if s.WrongSignatures {
		modes = append(modes, faulty.WrongSignatures)
	}
	if s.WrongHashes {
		modes = append(modes, faulty.WrongHashes)
	}
	if s.Silent {
		modes = append(modes, faulty.Silent)
	}
	return modes
}

type settingsFile struct {
	Version int `json:"version"`
	Settings
}

// Save atomically replaces the faults file at path.
func Save(path string, settings Settings) error {
	encoded, err := json.Marshal(settingsFile{Version: formatVersion, Settings: settings})
	if err != nil {
		return err
	}
	return fileio.Save(path, encoded, 0o600)
}

// loadSettings reads the faults file at path. A missing file sets no fault.
func loadSettings(path string) (Settings, error) {
	encoded, err := fileio.ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Settings{}, nil
	}
	if err != nil {
		return Settings{}, err
	}
	return decodeSettings(encoded)
}

func decodeSettings(encoded []byte) (Settings, error) {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	var file settingsFile
	if err := decoder.Decode(&file); err != nil {
		return Settings{}, fmt.Errorf("decode faults: %w", err)
	}
	if file.Version != formatVersion {
		return Settings{}, fmt.Errorf("decode faults: version %d is not supported, expected %d", file.Version, formatVersion)
	}
	return file.Settings, nil
}
