package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// The state of a node that starts with an empty data directory is provisional until the node first becomes live. It has
// attested and served nothing. So a later epoch that lacks blocks which only its peers have shown needs no halt.

// abandonedStateError ends a run whose provisional state has blocks that the ledger abandoned before epoch.
type abandonedStateError struct {
	epoch uint64
	// heads are the newest of those blocks.
	heads ledgerapi.SignedHeads
}

func (e *abandonedStateError) Error() string {
	return fmt.Sprintf("the node has copied blocks that the ledger's epoch %d lacks", e.epoch)
}

// listDataEntries omits the directory that ext4 creates at a mount point.
func listDataEntries(directory string) ([]os.DirEntry, error) {
	entries, err := os.ReadDir(directory)
	return slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == "lost+found" }), err
}

func isDataDirectoryEmpty(directory string) bool {
	entries, err := listDataEntries(directory)
	return err == nil && len(entries) == 0
}

// clearDataDirectory keeps the directory itself, which holds the lock.
func clearDataDirectory(directory string) error {
	entries, err := listDataEntries(directory)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}

// repeatAbandonedRuns returns the result of run, which it repeats with an empty data directory and a later epoch_min
// after each abandonedStateError. The directory then holds only what that run has written.
func repeatAbandonedRuns(options Options, run func(Options) error) error {
	options.isProvisional = isDataDirectoryEmpty(options.Config.DataDirectory)
	for {
		err := run(options)
		abandoned, found := errors.AsType[*abandonedStateError](err)
		if !found {
			return err
		}
		heads, _ := json.Marshal(abandoned.heads) // It holds only byte slices.
		options.Logger.Error("starting again with an empty data directory", "reason", err, "discarded_heads", string(heads))
		if err := clearDataDirectory(options.Config.DataDirectory); err != nil {
			return fmt.Errorf("empty data_directory: %w", err)
		}
		options.Config = new(*options.Config)
		options.Config.EpochMin = abandoned.epoch
	}
}

// fixStartHeight follows the first answers of the ledger's endpoints. If they all lack a provisional final block, they lag,
// or have abandoned it and not yet signed a block of the later epoch. So the node waits for them or for a live peer. The caller is a step.
func (r *stepRunner) fixStartHeight() {
	if finalHeight := r.controller.Chain().Final().Height; r.isProvisional && !r.status.hasBeenLive && r.follower.GetHeights().Endpoint < finalHeight {
		r.awaitedEndpointHeight = finalHeight
		r.controller.AwaitLivePeer()
	} else {
		r.controller.FixStartHeight()
	}
}

// abandonProvisionalState reports whether current is a halt that only ends this run. A conflict within one epoch remains a halt,
// because no operator has decided it. So does the loss of a final block that an endpoint has shown in this run, because the ledger
// may have resumed by itself, and no other node may have the proof. The caller is a step.
func (p *statusPublisher) abandonProvisionalState(source *controller.Controller, current controller.Status) bool {
	p.hasBeenLive = p.hasBeenLive || current.State == controller.Live
	if !p.isProvisional || p.hasBeenLive || current.Halt == nil || current.Halt.Reason != controller.HaltFinalFork {
		return false
	}
	heights, heads := p.getDeliveryHeights(), source.GetHeads()
	hasEndpointShownLostBlock := heights.EarlierEndpoint >= min(current.Final.Height, heights.Proof+ledger.FinalityDepth)
	if hasEndpointShownLostBlock || heights.Epoch <= max(heads.GetLast().GetEpoch(), p.Config.EpochMin) {
		return false
	}
	p.tasks.Go(func() error { return &abandonedStateError{heights.Epoch, heads.SignedHeads} })
	return true
}
