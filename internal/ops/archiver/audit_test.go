package archiver_test

import (
	"bytes"
	"context"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/archive/archivetest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ops/audit"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// recordingStore lists the files that are read.
type recordingStore struct {
	archive.Store
	names *sync.Map
}

func (r recordingStore) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	r.names.Store(name, true)
	return r.Store.Open(ctx, name)
}

// auditResult is what a user gets from an audit.
type auditResult struct {
	Report    *audit.Report
	Transfers string
}

func runAudit(t *testing.T, network audit.Network) (_ auditResult, refusals string) {
	var transfers bytes.Buffer
	network.Transfers, network.OnRefusal = &transfers, func(err error) { refusals += err.Error() + "\n" }
	return auditResult{require.Value(audit.AuditNetwork(t.Context(), network)), transfers.String()}, refusals
}

func TestParallelAuditGivesTheSequentialReportWhateverTheArchiveHolds(t *testing.T) {
	t.Parallel()
	network, store := createArchive(t, 90)
	expected, _ := runAudit(t, audit.Network{LedgerURL: network.URL})
	require.Equal(t, true, expected.Report.PayoutCount > 80)
	states, recording := audit.OpenStates(store, network.Genesis), recordingStore{store, new(sync.Map)}
	expectReport := func(refusedName string) {
		t.Helper()
		actual, refusals := runAudit(t, audit.Network{LedgerURL: network.URL, Archive: recording, WorkerCount: 4, StatePath: filepath.Join(t.TempDir(), "state")})
		if require.Equal(t, expected, actual); (refusals == "") != (refusedName == "") || !strings.Contains(refusals, refusedName) {
			t.Errorf("the refusals are %q, expected %q", refusals, refusedName)
		}
	}
	expectReport("")
	for _, height := range []uint64{20, 40, 60} {
		_, isRead := recording.names.Load(states.GetFileName(height))
		require.Equal(t, true, isRead)
	}
	damages := archivetest.ListDamages()
	for _, name := range []string{states.GetFileName(40), thirdSegment} {
		for _, damage := range damages {
			restore := archivetest.DamageFile(t, store, name, damage)
			expectReport(name)
			restore()
		}
	}
	segment := require.Value(archive.LoadSegment(t.Context(), store, network.Genesis.ChainID, 7))
	orphan := require.Value(ledger.DecodeBlock(segment.Blocks[4]))
	orphan.Transactions = nil
	segment.Blocks[4] = orphan.Sign(network.Genesis.ChainID, ledgertest.NewProducerKey())
	require.NoError(t, archive.OpenBlocks(store).SaveFile(t.Context(), 7, archive.EncodeSegment(segment.Blocks)))
	expectReport(thirdSegment)
}
