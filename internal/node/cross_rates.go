package node

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/ledgerclient"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	crossRatesFileName     = "cross-rates.json"
	crossRatesSaveInterval = 3 * time.Second
)

// crossRatesFile keeps the price feed's cross rates across a restart. The reference prices would give other rates
// while a quote holds one of them back.
type crossRatesFile struct {
	GenesisHash ledger.Hash `json:"genesis_hash"`
	controller.SampledCrossRates
	Checksum ledger.Hash `json:"checksum"`
}

// computeChecksum returns the SHA-256 of the encoding of f with a zero Checksum.
func (f crossRatesFile) computeChecksum() ledger.Hash {
	f.Checksum = ledger.Hash{}
	return sha256.Sum256(f.encodeJSON())
}

func (f crossRatesFile) encodeJSON() []byte {
	encoded, _ := json.Marshal(f) // No field can fail to encode.
	return encoded
}

// loadCrossRates returns unknown rates if the file is absent, invalid or from another exchange.
func (p *process) loadCrossRates() controller.SampledCrossRates {
	var file crossRatesFile
	encoded, err := os.ReadFile(filepath.Join(p.Config.DataDirectory, crossRatesFileName))
	if err == nil {
		err = json.Unmarshal(encoded, &file)
	}
	if err == nil && file.Checksum != file.computeChecksum() {
		err = errors.New("the checksum of " + crossRatesFileName + " does not match its content")
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.Logger.Warn("discarding the saved cross rates", "error", err)
	}
	if err != nil || file.GenesisHash != p.genesisHash {
		return controller.SampledCrossRates{}
	}
	return file.SampledCrossRates
}

// queryReportBlock answers Output.ReportQueryHeight. The first heartbeat waits for it, so a silent endpoint must not hold it up.
func (r *stepRunner) queryReportBlock(ctx context.Context, verifier *replay.Verifier, height uint64) {
	block, err := ledgerclient.CallHedged(ctx, r.ledger, func(ctx context.Context, endpoint ledgerapi.Client) (*ledger.Block, error) {
		encoded, err := endpoint.GetBlock(ctx, height)
		if err != nil {
			return nil, err
		}
		verified, err := verifier.VerifyBlock(encoded)
		if err != nil {
			return nil, err
		}
		if verified.Source().Height != height {
			return nil, fmt.Errorf("requested block %d, received block %d", height, verified.Source().Height)
		}
		return verified.Source(), nil
	})
	if err != nil && ctx.Err() == nil {
		r.Logger.Warn("cannot read the cross rates of the last price report", "height", height, "error", err)
	}
	r.runStep(func() { r.controller.HandleReportBlock(block) })
}

// persistCrossRates saves the rates with each price report and after each change. It returns when ctx ends, after a last save.
func (r *stepRunner) persistCrossRates(ctx context.Context) {
	var saved, attempted controller.SampledCrossRates
	for isRunning := true; isRunning; {
		isPeriodic := false
		select {
		case <-ctx.Done():
			isRunning = false
		case <-r.priceReportSignal:
		case <-time.After(crossRatesSaveInterval):
			isPeriodic = true
		}
		r.mutex.Lock()
		rates := r.controller.GetCrossRates()
		r.mutex.Unlock()
		if rates == saved || (isPeriodic && rates.Rates == saved.Rates) {
			continue
		}
		file := crossRatesFile{GenesisHash: r.genesisHash, SampledCrossRates: rates}
		file.Checksum = file.computeChecksum()
		if err := fileio.Save(filepath.Join(r.Config.DataDirectory, crossRatesFileName), file.encodeJSON(), 0o644); err == nil {
			saved = rates
		} else if rates.Rates != attempted.Rates {
			r.Logger.Warn("cannot save the cross rates", "error", err)
		}
		attempted = rates
	}
}
