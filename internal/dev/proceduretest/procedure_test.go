package proceduretest

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ops/archiver"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of -seeds")
	seedCount = flag.Uint64("seeds", 0, "the number of consecutive seeds to run in place of the default ones")
)

// defaultSeeds find the bugs that journal/seeded-procedures.md lists. A change of the draws needs new ones.
var defaultSeeds = []uint64{4, 11, 12, 13, 14, 36, 273, 285, 1651}

const stepCount = 14

func TestRunbookKeepsEveryFinalBlockThatACopyHolds(t *testing.T) {
	seeds := defaultSeeds
	if *seedCount > 0 {
		seeds = nil
		for index := range *seedCount {
			seeds = append(seeds, *firstSeed+index)
		}
	}
	var mutex sync.Mutex
	seedCounts := map[string]int{}
	t.Cleanup(func() { t.Logf("seeds by step and outcome: %v", seedCounts) })
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := startHistory(t, seed)
			require.NoError(t, panics.Catch(func() error { // The other seeds continue after a failed require.Value.
				for range stepCount {
					h.takeStep()
				}
				h.stepCounts[h.recoverFromLoss()]++
				return nil
			}))
			t.Log("steps and outcome:", slices.Sorted(maps.Keys(h.stepCounts)))
			mutex.Lock()
			defer mutex.Unlock()
			for name := range h.stepCounts {
				seedCounts[name]++
			}
		})
	}
}

// recoverFromLoss destroys the replicas and follows the runbook. The signers survive with the newest headers.
func (h *history) recoverFromLoss() (outcome string) {
	producer := ledger.NewProducerKeys(h.producerKeys[0].PublicKey())
	heads := require.Value(resumption.VerifyHeads(require.Value(h.waitForLeader().Client.GetHeads(h.t.Context(), h.getHeadHeight())), ledgertest.ChainID, producer))
	signers := resumption.New(resumption.Config{
		ChainID: ledgertest.ChainID, ProducerKey: producer, Keys: h.signerKeys, GetView: func() resumption.View { return resumption.View{Heads: heads} },
	})
	h.replicas.Stop(h.memberIndexes...)
	s := h.selectSources()
	blockCountMin := s.countIntactBlocks()

	// An operator starts a backup first, and looks for other copies only after an objection.
	var backup string
	if s.backupDirectory != "" && !isWithin(s.damagedPath, s.backupDirectory) {
		backup = require.Value(copyDirectory(h.t, s.backupDirectory))
		if h.resumeLedger(backup, s, signers, service.RecoverOptions{}) == "" {
			h.expectFinalBlocks("", blockCountMin)
			return "resumed from a backup"
		}
	}
	directory := h.restoreLedger(s)
	if directory == "" && len(s.archives) == 0 && s.mirrorDirectory == "" {
		directory = backup
	}
	if directory == "" {
		if s.canRestore() {
			h.t.Fatalf("every restore has failed, although the final blocks below %d are intact", blockCountMin)
		}
		return "no usable copy"
	}
	outcome = "no objection"
	objection := h.resumeLedger(directory, s, signers, service.RecoverOptions{})
	if objection != "" {
		outcome = "abandoned a fork"
		h.resumeLedger(directory, s, signers, service.RecoverOptions{Waivers: consensus.Waivers{Reports: true, Watermarks: true, Objections: true}})
	}
	if h.expectFinalBlocks(objection, blockCountMin) > 0 {
		outcome = "abandoned final blocks"
	}
	for _, directory := range s.archives {
		h.checkArchiveRepair(directory)
	}
	return outcome
}

// checkArchiveRepair runs `archive verify --repair`. If that finds no remaining problem, the archive alone must restore all that it names.
func (h *history) checkArchiveRepair(directory archive.Directory) {
	genesis := replaytest.NewGenesis(len(h.signerKeys), 0)
	genesis.ChainID, genesis.ProducerKey = ledgertest.ChainID, h.producerKeys[0].PublicKey()
	verifier := require.Value(archiver.New(h.t.Context(), archiver.Config{Ledger: h.waitForLeader().Client, Store: directory, Genesis: genesis}))
	verification, err := verifier.Verify(h.t.Context(), true)
	h.t.Logf("verification of %s: %+v, error %v", directory, verification, err)
	if err != nil || len(verification.Problems) > 0 {
		return
	}
	h.stepCounts["verified archive"]++
	headers := require.Value(verifier.Ledger.ListHeaders(h.t.Context(), verification.LastHeight, 1))
	header := require.Value(ledger.DecodeHeader(headers[0]))
	restored := h.createKeyDirectory(h.producerKeys[header.Handovers.Len()])
	head := require.Value(service.Restore(h.t.Context(), restored, service.RestoreOptions{Archives: []archive.Store{directory}, WatermarkDirectory: h.t.TempDir()}))
	require.Equal(h.t, ledger.BlockRef{Height: verification.LastHeight, Hash: computeHash(headers[0])}, head)
}
