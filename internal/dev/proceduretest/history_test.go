package proceduretest

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/pruning"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	replicaCount = 3
	moveCountMax = 2
	attachment   = "attached"
	// retention makes a replica save a snapshot every 4 blocks. The test prunes with a shorter one, at the steps that the seed selects.
	retention = 48 * time.Second
)

// history is a running ledger, its copies, and the record of its chain.
type history struct {
	t        *testing.T
	random   *rand.Rand
	replicas *ledgertest.ReplicaSet
	// memberIndexes selects the running ones of replicas.
	memberIndexes []int
	// signerKeys control custody, and payerKey an ordinary account.
	signerKeys []*ledger.PrivateKey
	payerKey   *ledger.PrivateKey
	// producerKeys holds every key that the operator has created, oldest first.
	producerKeys []*ledger.PrivateKey
	// hashes describes the present branch, by height.
	hashes []ledger.Hash

	archives        []archive.Directory
	mirrorDirectory string
	backups         []string
	// stepCounts holds the number of steps of each kind that have had an effect.
	stepCounts map[string]int
}

func startHistory(t *testing.T, seed uint64) *history {
	genesis, keys := ledgertest.NewGenesis(4)
	h := &history{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), signerKeys: keys[:3], payerKey: keys[3], stepCounts: map[string]int{},
		producerKeys: []*ledger.PrivateKey{ledgertest.NewProducerKey()},
		archives:     []archive.Directory{archive.Directory(t.TempDir()), archive.Directory(t.TempDir())},
	}
	genesis.Accounts[0].Authority = ledgertest.NewAuthority(2, h.signerKeys...)
	directory := t.TempDir()
	h.replicas = h.newReplicaSet(directory, h.archives, func(watermarkDirectory string) {
		require.NoError(t, service.Init(directory, genesis, service.InitOptions{
			ProducerKey: h.producerKeys[0], Attachment: []byte(attachment), WatermarkDirectory: watermarkDirectory,
		}))
	})
	h.startReplicas()
	h.produceBlocks(ledger.FinalityDepth + 1)
	return h
}

// newReplicaSet returns stopped replicas on new machines. prepare gets the watermark directory of the one with directory.
func (h *history) newReplicaSet(directory string, archives []archive.Directory, prepare func(watermarkDirectory string)) *ledgertest.ReplicaSet {
	config := service.Config{IsManual: true}
	if len(archives) > 0 {
		config.Pruning = pruning.Config{Archives: convertArchives(archives), Retention: retention}
	}
	watermarkDirectory := h.t.TempDir()
	prepare(watermarkDirectory)
	replicas := ledgertest.NewReplicaSet(h.t, directory, replicaCount, config)
	replicas.WatermarkDirectories[0] = watermarkDirectory
	return replicas
}

func (h *history) startReplicas() {
	h.memberIndexes = []int{0, 1, 2}
	h.replicas.Start(h.memberIndexes...)
}

func (h *history) waitForLeader() *ledgertest.Server {
	return h.replicas.Servers[h.replicas.WaitForLeader(h.memberIndexes...)]
}

func (h *history) getHeadHeight() uint64 { return uint64(len(h.hashes) - 1) }

func (h *history) getFinalHeight() uint64 { return ledger.ComputeFinalHeight(h.getHeadHeight()) }

// recordBlocks updates hashes up to the leader's head, and waits until every replica has that.
func (h *history) recordBlocks(leader *ledgertest.Server) {
	head := require.Value(leader.Client.GetInfo(h.t.Context())).Head
	h.hashes = h.hashes[:max(0, len(h.hashes)-ledger.FinalityDepth)]
	for height := uint64(len(h.hashes)); height <= head.Height; height++ {
		h.hashes = append(h.hashes, computeHash(require.Value(leader.Client.GetBlock(h.t.Context(), height))))
	}
	for _, index := range h.memberIndexes {
		waittest.WaitUntil(h.t, "the replica has the head", func() bool {
			return require.Value(h.replicas.Servers[index].Client.GetReplicaStatus(h.t.Context())).Height == head.Height
		})
	}
}

func computeHash(encoded []byte) ledger.Hash {
	header := require.Value(ledger.DecodeHeader(encoded))
	return header.ComputeHash(ledgertest.ChainID)
}

// takeStep changes the ledger or one of its copies.
func (h *history) takeStep() {
	steps := []struct {
		name   string
		weight int
		run    func() (hasEffect bool)
	}{
		{"blocks", 4, func() bool { h.produceBlocks(1 + h.random.IntN(5)); return true }},
		{"fork", 4, h.forkChain},
		{"handover", 1, h.startHandover},
		{"move", 1, h.moveReplica},
		{"backup", 3, h.createBackup},
		{"mirror", 3, h.advanceMirror},
		{"archive", 4, func() bool { return h.advanceArchive(h.archives[h.random.IntN(len(h.archives))]) }},
		{"pruned replica", 1, h.pruneReplica},
		{"pruned mirror", 1, h.pruneMirror},
	}
	var choices []int
	for index, step := range steps {
		choices = append(choices, slices.Repeat([]int{index}, step.weight)...)
	}
	step := steps[choices[h.random.IntN(len(choices))]]
	hasEffect := step.run()
	if hasEffect {
		h.stepCounts[step.name]++
	}
	h.t.Logf("step %q: has effect %t, head %d", step.name, hasEffect, h.getHeadHeight())
}

// produceBlocks puts a payment with incompressible data into the first block, so that damage can hit a block's body.
func (h *history) produceBlocks(count int) {
	leader, payload := h.waitForLeader(), make([]byte, 1+h.random.IntN(ledger.DataBytesMax))
	require.Value(rand.NewChaCha8([32]byte{byte(len(h.hashes))}).Read(payload))
	sequence := require.Value(leader.Client.GetAccount(h.t.Context(), h.payerKey.Address())).Sequences[0]
	operations := append(ledgertest.NewTransfers(1, servicetest.Recipient, 1), ledger.Operation{Data: payload})
	results := require.Value(leader.Client.SubmitTransactions(h.t.Context(), ledgertest.SignOperations(h.payerKey, 0, sequence, operations)))
	require.Equal(h.t, ledger.SubmitAccepted, results[0].Code)
	for range count {
		require.Value(leader.Step())
	}
	h.recordBlocks(leader)
}

func (h *history) forkChain() bool {
	leader := h.waitForLeader()
	_, err := leader.Fork(1+h.random.IntN(ledger.FinalityDepth), ledgerapi.ForkReorder) // One that would replace a handover is refused.
	h.recordBlocks(leader)
	return err == nil
}

// startHandover returns before the handover is final, so that the following steps can copy that state.
func (h *history) startHandover() bool {
	h.finishHandover()
	present, next := h.producerKeys[len(h.producerKeys)-1], ledgertest.NewKey(-10-len(h.producerKeys))
	for _, index := range h.memberIndexes {
		require.NoError(h.t, keyfile.Save(filepath.Join(h.replicas.Directories[index], datadir.NextKeyFileName), next))
	}
	var approvals []ledger.KeySignature
	for _, key := range h.signerKeys {
		approvals = append(approvals, ledgerapi.ApproveHandover(ledgertest.ChainID, key, next.PublicKey()))
	}
	leader := h.waitForLeader()
	require.Value(leader.Client.HandOverKey(h.t.Context(), ledgerapi.SignHandoverRequest(ledgertest.ChainID, present, next.PublicKey(), approvals)))
	h.producerKeys = append(h.producerKeys, next)
	h.recordBlocks(leader)
	return true
}

// finishHandover returns once every replica has only the newest key.
func (h *history) finishHandover() {
	h.produceBlocks(ledger.FinalityDepth)
	for _, index := range h.memberIndexes {
		waittest.WaitUntil(h.t, "the replica has retired its key", func() bool {
			_, err := os.Stat(filepath.Join(h.replicas.Directories[index], datadir.NextKeyFileName))
			return errors.Is(err, fs.ErrNotExist)
		})
	}
}

func (h *history) moveReplica() bool {
	if h.stepCounts["move"] == moveCountMax {
		return false
	}
	h.finishHandover()
	oldIndex := &h.memberIndexes[h.random.IntN(replicaCount)]
	h.replicas.MoveReplica(*oldIndex, h.producerKeys[len(h.producerKeys)-1])
	h.replicas.Stop(*oldIndex)
	*oldIndex = len(h.replicas.Servers) - 1
	h.recordBlocks(h.waitForLeader())
	return true
}
