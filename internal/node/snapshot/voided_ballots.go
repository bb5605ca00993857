package snapshot

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/protocol"
)

// ballotsSuffix follows the path of a snapshot in that of its ballotsFile.
const ballotsSuffix = ".ballots"

// ballotsFile keeps the voided ballots, which a snapshot omits, across a restart. No rule reads them and no peer gets them,
// so a failure to save or load the file is only logged.
type ballotsFile struct {
	Checkpoint protocol.Checkpoint      `json:"checkpoint"`
	Voided     []registry.VoidedBallots `json:"voided"`
	Checksum   uint32                   `json:"checksum"`
}

func computeBallotsChecksum(voided []registry.VoidedBallots) uint32 {
	encoded, _ := json.Marshal(voided) // No field can fail.
	return crc32.Checksum(encoded, castagnoli)
}

// saveVoidedBallots precedes the completion of the snapshot at snapshotPath. It writes nothing if request has no voided ballots.
func (s *Store) saveVoidedBallots(snapshotPath string, request *saveRequest, writeFile func(string, []byte, fs.FileMode) error) {
	if len(request.voidedBallots) == 0 {
		return
	}
	encoded, _ := json.Marshal(ballotsFile{request.checkpoint, request.voidedBallots, computeBallotsChecksum(request.voidedBallots)}) // No field can fail.
	if err := errors.Join(os.MkdirAll(filepath.Dir(snapshotPath), 0o700), writeFile(snapshotPath+ballotsSuffix, encoded, 0o600)); err != nil {
		s.logger.Warn("saving the voided ballots failed", "height", request.checkpoint.Height, "error", err)
	}
}

// loadWithVoidedBallots is LoadFile, and also restores the voided ballots that were saved for the same checkpoint.
func (s *Store) loadWithVoidedBallots(snapshotPath string) (*replay.Chain, error) {
	chain, err := LoadFile(snapshotPath, s.genesis)
	if err != nil {
		return nil, err
	}
	var saved ballotsFile
	encoded, err := os.ReadFile(snapshotPath + ballotsSuffix)
	if err == nil {
		err = json.Unmarshal(encoded, &saved)
	}
	if actual := computeBallotsChecksum(saved.Voided); err == nil && actual != saved.Checksum {
		err = fmt.Errorf("checksum is %08x, expected %08x", actual, saved.Checksum)
	}
	if err == nil && saved.Checkpoint == chain.Head() {
		chain.State().Signers().RestoreVoidedBallots(saved.Voided)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("loading the voided ballots failed", "height", chain.Head().Height, "error", err)
	}
	return chain, nil
}
