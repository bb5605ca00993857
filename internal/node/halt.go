package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/server"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/strictjson"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	haltFormatVersion     = 1
	haltSaveRetryInterval = 5 * time.Second
)

// haltFile keeps a restart from ending a halt. A snapshot that thieves certified could skip their theft, and
// the evidence of a divergence or of a forked final block exists nowhere else.
type haltFile struct {
	Version     int         `json:"version"`
	GenesisHash ledger.Hash `json:"genesis_hash"`
	// HeadHeight is the last block that the node applied.
	HeadHeight uint64   `json:"head_height"`
	Halt       api.Halt `json:"halt"`
}

func describeHalt(halt *controller.Halt, signers *registry.Registry) *api.Halt {
	evidence := &api.Halt{Cause: string(halt.Reason), Detail: halt.Message, Height: halt.Height, Attestations: halt.Attestations, Headers: halt.Headers}
	if halt.Theft != nil {
		evidence.TransactionID, evidence.Signers = halt.Theft.TransactionID, halt.Theft.Signers
	}
	for _, attestation := range halt.Attestations {
		if operator, found := signers.FindOperatorByKey(attestation.Key); found {
			evidence.Signers = append(evidence.Signers, operator.Owner)
		}
	}
	return evidence
}

// haltHandler does what remains to do after the controller has halted.
type haltHandler struct {
	*process
	status          *statusPublisher
	saveFrozenState func() error
}

// handleHalt starts the work that follows a halt. The caller is a step.
func (h *haltHandler) handleHalt(status *server.NodeStatus, chain *replay.Chain) {
	switch {
	case h.savedHalt != nil:
	case status.Halt.Cause == string(controller.HaltUpgradeRequired): // It must end with the start of a newer binary.
		h.startTask(func(ctx context.Context) { h.watchCustody(ctx, chain, *status.Halt) })
	default:
		h.startTask(func(ctx context.Context) { h.saveHalt(ctx, status) })
	}
}

// saveHalt retries until the halt and the frozen state are written or ctx ends.
func (h *haltHandler) saveHalt(ctx context.Context, status *server.NodeStatus) {
	halt := haltFile{haltFormatVersion, h.genesisHash, status.Head.Height, *status.Halt}
	for {
		err := halt.saveFile(h.getHaltPath())
		if err == nil {
			err = h.saveFrozenState()
		}
		if err == nil {
			return
		}
		h.Logger.Error("saving the halt failed", "error", err)
		if !wait.Sleep(ctx, haltSaveRetryInterval) {
			return
		}
	}
}

// saveFile creates the directory too, which a node that started on a full disk lacks.
func (h *haltFile) saveFile(path string) error {
	encoded, err := json.MarshalIndent(h, "", "  ")
	if err != nil {
		return err
	}
	directory := filepath.Dir(path)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return errors.Join(fileio.Save(path, encoded, 0o600), fileio.SyncDirectory(filepath.Dir(directory)))
}

// loadHalt returns nil if there is no file, or if it belongs to a network that a new genesis has replaced.
func loadHalt(path string, genesisHash ledger.Hash) (*haltFile, error) {
	encoded, err := fileio.ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var halt *haltFile
	if err == nil {
		halt, err = decodeHalt(encoded)
	}
	if err != nil {
		return nil, fmt.Errorf("the node halted earlier and %s is unreadable: %w; remove the file to resume", path, err)
	}
	if halt.GenesisHash != genesisHash {
		return nil, nil
	}
	return halt, nil
}

func decodeHalt(encoded []byte) (*haltFile, error) {
	halt := new(haltFile)
	if err := strictjson.Decode(encoded, halt); err != nil {
		return nil, err
	}
	if halt.Version != haltFormatVersion {
		return nil, fmt.Errorf("version %d is not supported, expected %d", halt.Version, haltFormatVersion)
	}
	return halt, nil
}
