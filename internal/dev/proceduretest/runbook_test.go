package proceduretest

import (
	"cmp"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

var (
	lastHeightPattern = regexp.MustCompile(`--last-height (\d+)`)
	lossPattern       = regexp.MustCompile(`loses (at least )?(\d+) of the final ones`)
)

// restoreLedger runs `ledger restore`, and reacts to each refusal as its message says. It returns "" if no attempt succeeds.
func (h *history) restoreLedger(s *sources) (directory string) {
	keyIndex, blockCountMin := len(h.producerKeys)-1, s.countKnownBlocks()
	var lastHeight *uint64
	for {
		directory = h.createKeyDirectory(h.producerKeys[keyIndex])
		options := service.RestoreOptions{
			Archives: convertArchives(s.archives), MirrorDirectory: s.mirrorDirectory, BackupDirectory: s.backupDirectory, LastHeight: lastHeight,
		}
		head, interrupted, err := h.runRestore(directory, options)
		h.t.Logf("restore with %+v and key %d: head %d, error %v", options, keyIndex, head.Height, err)
		if err == nil {
			if head.Height+1 < blockCountMin || head.Height > h.getHeadHeight() {
				h.t.Fatalf("the restore succeeded at block %d, but its sources had the final blocks below %d", head.Height, blockCountMin)
			}
			h.expectStoredBlocks(directory, blockCountMin)
			return cmp.Or(h.completeRestore(interrupted, options, head), directory)
		}
		match := lastHeightPattern.FindStringSubmatch(err.Error())
		switch {
		case strings.Contains(err.Error(), "but the blocks have key") && keyIndex > 0:
			keyIndex--
		case match != nil && lastHeight == nil:
			lastHeight, blockCountMin = new(require.Value(strconv.ParseUint(match[1], 10, 64))), s.countIntactBlocks()
			h.stepCounts["last height"]++
		case s.omitDamagedSource():
			blockCountMin = s.countIntactBlocks()
			h.stepCounts["omitted source"]++
		default:
			return ""
		}
	}
}

// runRestore also returns the copy of directory that a kill before a random write of a database would have left, or "".
func (h *history) runRestore(directory string, options service.RestoreOptions) (_ ledger.BlockRef, interrupted string, _ error) {
	var mutex sync.Mutex
	remainingWriteCount := h.random.IntN(200)
	options.WatermarkDirectory = h.t.TempDir()
	options.FileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			if remainingWriteCount--; remainingWriteCount == -1 {
				interrupted, _ = copyDirectory(h.t, directory) // A deletion that was already in progress can fail the copy.
			}
		}
		return nil
	}))
	head, err := service.Restore(h.t.Context(), directory, options)
	return head, interrupted, err
}

// completeRestore repeats the restore of an interrupted directory, unless that is "". The result must have the expected head.
func (h *history) completeRestore(interrupted string, options service.RestoreOptions, expected ledger.BlockRef) string {
	if interrupted == "" {
		return ""
	}
	h.stepCounts["stopped restore"]++
	options.WatermarkDirectory = h.t.TempDir()
	head, err := service.Restore(h.t.Context(), interrupted, options)
	if err != nil { // The interrupted restore had saved its manifest.
		require.ErrorContains(h.t, err, "already holds a ledger")
		head = require.Value(service.Recover(interrupted, service.RecoverOptions{WatermarkDirectory: options.WatermarkDirectory})).Head
	}
	require.Equal(h.t, expected, head)
	return interrupted
}

// expectStoredBlocks requires the attachment and the first blockCount final blocks in a stopped replica's directory.
func (h *history) expectStoredBlocks(path string, blockCount uint64) {
	directory := require.Value(datadir.Open(path))
	defer func() { require.NoError(h.t, directory.Close()) }()
	require.Equal(h.t, attachment, string(require.Value(directory.LoadAttachment())))
	for height := range blockCount {
		if computeHash(require.Value(directory.Chain.LoadSignedHeader(height))) != h.hashes[height] {
			h.t.Fatalf("%s has another block %d than the final one, which a source holds", path, height)
		}
	}
}

// resumeLedger starts directory beside two empty replicas on new machines, and lets the signers answer the proposal.
// It returns their objection after it has stopped the replicas, or "" once the ledger has a leader.
func (h *history) resumeLedger(directory string, s *sources, signers *resumption.Reporter, options service.RecoverOptions) (objection string) {
	h.replicas = h.newReplicaSet(directory, s.archives, func(watermarkDirectory string) {
		options.WatermarkDirectory, options.ResetsMembers = watermarkDirectory, true
		require.Value(service.Recover(directory, options))
	})
	if next, err := keyfile.Load(filepath.Join(directory, datadir.NextKeyFileName)); !errors.Is(err, os.ErrNotExist) {
		for _, other := range h.replicas.Directories[1:] {
			require.NoError(h.t, cmp.Or(err, keyfile.Save(filepath.Join(other, datadir.NextKeyFileName), next)))
		}
	}
	h.startReplicas()
	if options.Waivers.Reports {
		h.waitForLeader()
		return ""
	}
	isAnswered, client := false, h.replicas.Servers[0].Client
	waittest.WaitUntil(h.t, "the signers have answered the proposal", func() bool {
		status, err := client.GetResumeStatus(h.t.Context())
		if err != nil || status.Proposal == nil {
			return false
		}
		signers.Tick()
		if isAnswered = signers.HandleProposal(*status.Proposal) == nil; !isAnswered {
			return true
		}
		err = client.SendReport(h.t.Context(), signers.TakeOutput().Reports[0])
		if refusal, found := errors.AsType[*ledgerhttp.StatusError](err); found && refusal.StatusCode == http.StatusConflict {
			objection = refusal.Error()
		} else if found && refusal.StatusCode == http.StatusBadRequest {
			h.t.Fatalf("the ledger refuses the signers' report: %v", err)
		}
		return err == nil || objection != ""
	})
	if isAnswered && objection == "" {
		h.waitForLeader()
		return ""
	}
	h.replicas.Stop(h.memberIndexes...)
	if !isAnswered { // The runbook's row "Reports are missing".
		return h.resumeLedger(directory, s, signers, service.RecoverOptions{Waivers: consensus.Waivers{Reports: true}})
	}
	return objection
}

// expectFinalBlocks tries forks on the resumed ledger, which must then have lost exactly the final blocks that objection announces.
// It must keep the first blockCountMin in any case. It returns the number of lost ones.
func (h *history) expectFinalBlocks(objection string, blockCountMin uint64) (lostCount uint64) {
	leader := h.waitForLeader()
	for range 2 {
		_, _ = leader.Fork(ledger.FinalityDepth, ledgerapi.ForkReorder) // The ledger may refuse either fork.
		_, _ = leader.Fork(1, ledgerapi.ForkReorder)
		require.Value(leader.Step())
	}
	for require.Value(leader.Step()).Height < h.getHeadHeight() {
		continue
	}
	headers := require.Value(leader.Client.ListHeaders(h.t.Context(), 0, int(h.getFinalHeight())+1))
	keptCount := uint64(0)
	for keptCount < uint64(len(headers)) && computeHash(headers[keptCount]) == h.hashes[keptCount] {
		keptCount++
	}
	lostCount = h.getFinalHeight() + 1 - keptCount
	isAnnounced := lostCount == 0 || strings.Contains(objection, "may lose final ones")
	if match := lossPattern.FindStringSubmatch(objection); match != nil {
		announcedCount := require.Value(strconv.ParseUint(match[2], 10, 64))
		isAnnounced = lostCount == announcedCount || (match[1] != "" && lostCount > announcedCount)
	}
	if keptCount < blockCountMin || !isAnnounced {
		h.t.Fatalf("the ledger has lost the final blocks %d to %d; the copies had those below %d, and the objection was %q",
			keptCount, h.getFinalHeight(), blockCountMin, objection)
	}
	return lostCount
}

func (h *history) createKeyDirectory(key *ledger.PrivateKey) string {
	directory := h.t.TempDir()
	require.NoError(h.t, keyfile.Save(filepath.Join(directory, datadir.ProducerKeyFileName), key))
	return directory
}
