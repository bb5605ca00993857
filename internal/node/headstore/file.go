package headstore

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	fileName     = "ledger-heads.json"
	saveInterval = time.Second
)

// File is the headers' file in a node's data directory.
type File struct {
	DataDirectory string
	ChainID       ledger.ChainID
	ProducerKey   ledger.PublicKey
}

// Load returns no header if the file is absent, damaged or from another ledger.
func (f File) Load() resumption.Heads {
	var signed ledgerapi.SignedHeads
	encoded, err := os.ReadFile(filepath.Join(f.DataDirectory, fileName))
	if err != nil || json.Unmarshal(encoded, &signed) != nil {
		return resumption.Heads{}
	}
	heads, _ := resumption.VerifyHeads(signed, f.ChainID, f.ProducerKey)
	return heads
}

// Run saves the result of getHeads whenever it is above the file's. It returns when ctx ends, after a last save.
func (f File) Run(ctx context.Context, getHeads func() resumption.Heads, logger *slog.Logger) {
	saved := f.Load()
	for isRunning := true; isRunning; {
		isRunning = wait.Sleep(ctx, saveInterval)
		heads := getHeads()
		if !heads.IsAbove(saved) {
			continue
		}
		encoded, _ := json.Marshal(heads.SignedHeads) // No field can fail to encode.
		if err := fileio.Save(filepath.Join(f.DataDirectory, fileName), encoded, 0o644); err != nil {
			logger.Debug("saving the ledger's signed heads failed", "error", err)
			continue
		}
		saved = heads
	}
}
