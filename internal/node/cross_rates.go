package node

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller/pricefeed"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	crossRatesFileName     = "cross-rates.json"
	crossRatesSaveInterval = 3 * time.Second
)

// crossRatesFile keeps the price feed's cross rates across a restart. The reference prices would give other rates
// while a quote holds one of them back.
type crossRatesFile struct {
	GenesisHash ledger.Hash          `json:"genesis_hash"`
	Rates       pricefeed.CrossRates `json:"rates"`
}

// loadCrossRates returns unknown rates if the file is absent, invalid or from another exchange.
func (p *process) loadCrossRates() pricefeed.CrossRates {
	var file crossRatesFile
	encoded, err := os.ReadFile(filepath.Join(p.Config.DataDirectory, crossRatesFileName))
	if err == nil {
		err = json.Unmarshal(encoded, &file)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.Logger.Warn("discarding the saved cross rates", "error", err)
	}
	if err != nil || file.GenesisHash != p.genesisHash {
		return pricefeed.CrossRates{}
	}
	return file.Rates
}

// persistCrossRates saves the rates after each change. It returns when ctx ends, after a last save.
func (r *stepRunner) persistCrossRates(ctx context.Context) {
	var saved, attempted pricefeed.CrossRates
	for isRunning := true; isRunning; {
		isRunning = wait.Sleep(ctx, crossRatesSaveInterval)
		r.mutex.Lock()
		rates := r.controller.GetCrossRates()
		r.mutex.Unlock()
		if rates == saved {
			continue
		}
		encoded, _ := json.Marshal(crossRatesFile{GenesisHash: r.genesisHash, Rates: rates}) // No field can fail to encode.
		if err := fileio.Save(filepath.Join(r.Config.DataDirectory, crossRatesFileName), encoded, 0o644); err == nil {
			saved = rates
		} else if rates != attempted {
			r.Logger.Warn("cannot save the cross rates", "error", err)
		}
		attempted = rates
	}
}
