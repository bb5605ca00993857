package service_test

import (
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestExpectedFailureRestoreReportsDamageAtTheEndOfAMirrorsLog(t *testing.T) {
	c := newCopiedLedger(t)
	c.ProduceBlocks(6)
	store, head := c.createArchive(""), c.ProduceBlocks(60)
	options := service.RestoreOptions{MirrorDirectory: c.createMirror()}
	damageFiles(t, filepath.Join(options.MirrorDirectory, "chain", "*.log"), func(content []byte) []byte { return content[:len(content)/2] })
	restored, err := restoreLedger(t, options, store)
	require.ExpectedFailure(t, "TOOL-33", err == nil && restored.Height < ledger.ComputeFinalHeight(head.Height))
}

func TestExpectedFailureHolderOfBothProducerKeysNeedsApprovalsForAHandover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSignedLedger(t)
		saveNextKey(t, l.directory)
		require.Equal(t, http.StatusOK, l.postJSON("/v1/heads", signFinalHandover(nextProducerKey, nextProducerKey)))
		time.Sleep(5 * time.Second)
		require.ExpectedFailure(t, "REPLICA-33", l.fetchHandovers().Len() == 1)
	})
}
