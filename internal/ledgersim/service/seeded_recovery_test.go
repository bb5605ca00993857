package service_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// randomHistory is a signedLedger with forks, handovers and backups.
type randomHistory struct {
	*signedLedger
	random      *rand.Rand
	producerKey *ledger.PrivateKey
	backups     []string
}

func (h *randomHistory) takeStep(stepIndex int) {
	switch h.random.IntN(6) {
	case 0, 1:
		h.backups = append(h.backups, h.createBackup())
	case 2, 3:
		_, _ = h.Fork(1+h.random.IntN(ledger.FinalityDepth), ledgerapi.ForkReorder) // One that would replace a handover is refused.
	case 4:
		time.Sleep(time.Second)
	case 5:
		next := ledgertest.NewKey(-10 - stepIndex)
		require.NoError(h.t, keyfile.Save(filepath.Join(h.directory, datadir.NextKeyFileName), next))
		var approvals []ledger.KeySignature
		for _, key := range h.keys {
			approvals = append(approvals, ledgerapi.ApproveHandover(ledgertest.ChainID, key, next.PublicKey()))
		}
		request := ledgerapi.SignHandoverRequest(ledgertest.ChainID, h.producerKey, next.PublicKey(), approvals)
		require.Equal(h.t, http.StatusOK, h.postJSON(ledgerapi.HandoverPath, request))
		h.producerKey = next
		time.Sleep((ledger.FinalityDepth + 1) * time.Second)
	}
}

// restoreBackup destroys the replica, and selects a backup as the manual says.
func (h *randomHistory) restoreBackup() {
	h.rebootMachine()
	h.directory = h.backups[max(0, len(h.backups)-1-h.random.IntN(2))]
	if require.Value(keyfile.Load(filepath.Join(h.directory, datadir.ProducerKeyFileName))).PublicKey() != h.producerKey.PublicKey() {
		require.NoError(h.t, os.RemoveAll(filepath.Join(h.directory, datadir.NextKeyFileName)))
		require.NoError(h.t, keyfile.Save(filepath.Join(h.directory, datadir.NextKeyFileName), h.producerKey))
	}
}

// resumeWithNode starts the replica after a recovery with waivers, lets node answer its proposal, and returns the remaining objection.
func (h *randomHistory) resumeWithNode(node *resumption.Reporter, waivers consensus.Waivers) (objection string) {
	h.rebootMachine()
	h.recoverDirectory(waivers)
	h.startProducer()
	_ = node.HandleProposal(*h.fetchStatus().Proposal) // A refusal shows as a lost block.
	for _, report := range node.TakeOutput().Reports {
		h.postJSON(ledgerapi.ReportsPath, report)
	}
	node.Tick()
	time.Sleep(4 * resumeDuration)
	return h.fetchStatus().Objection
}

// One surviving gateway has the newest headers, and the operator waives the signers' reports.
func TestRandomRecoveryLosesAFinalBlockOnlyAfterSayingSo(t *testing.T) {
	t.Parallel()
	outcomeCounts := map[string]int{}
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { outcomeCounts[checkRandomRecovery(t, seed)]++ })
		})
	}
	if len(outcomeCounts) < 3 {
		t.Errorf("the seeds have the outcomes %v, expected all three", outcomeCounts)
	}
}

func checkRandomRecovery(t *testing.T, seed uint64) (outcome string) {
	h := &randomHistory{signedLedger: startSignedLedger(t), random: rand.New(rand.NewPCG(seed, 0)), producerKey: ledgertest.NewProducerKey()}
	h.backups = append(h.backups, h.createBackup())
	for stepIndex := range 8 {
		h.takeStep(stepIndex)
	}
	producer := ledger.NewProducerKeys(ledgertest.NewProducerKey().PublicKey())
	heads := require.Value(resumption.VerifyHeads(h.fetchHeads(), ledgertest.ChainID, producer))
	node := resumption.New(resumption.Config{
		ChainID: ledgertest.ChainID, ProducerKey: producer, GetView: func() resumption.View { return resumption.View{Heads: heads} },
	})
	finalPath := fmt.Sprint("/v1/heads?height=", ledger.ComputeFinalHeight(heads.GetLast().Height))
	final := fetchJSON[ledgerapi.SignedHeads](h.signedLedger, finalPath)
	h.restoreBackup()
	_, recoveryErr := service.Recover(h.directory, service.RecoverOptions{WatermarkDirectory: t.TempDir(), Heads: []ledgerapi.SignedHeads{heads.SignedHeads}})

	outcome = "no objection"
	if objection := h.resumeWithNode(node, consensus.Waivers{Reports: true}); objection != "" {
		outcome = "fork"
		if !strings.Contains(objection, "is only a fork") {
			outcome = "loss"
			require.ErrorContains(t, recoveryErr, "of the final ones")
		}
		require.Equal(t, "", h.resumeWithNode(node, consensus.Waivers{Reports: true, Watermarks: true, Objections: true}))
	}
	if isKept := fmt.Sprint(final) == fmt.Sprint(fetchJSON[ledgerapi.SignedHeads](h.signedLedger, finalPath)); isKept == (outcome == "loss") {
		t.Errorf("the outcome is %q, and the final block is kept: %t", outcome, isKept)
	}
	return outcome
}
