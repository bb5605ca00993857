package node

import (
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestAlertRulesAndDocsNameOnlyMetricsThatExist(t *testing.T) {
	t.Parallel()
	network := newNetwork(t, 2)
	network.nodes[0].config.Region = "eu-west"
	network.startNodes()
	network.requestWithdrawal()
	network.expectPaymentInNextBlock()
	network.nodes[1].stop()
	network.requestWithdrawal()
	network.includeOperations(replaytest.OwnerKey(0), protocol.NewHaltVote(0, true, 1_000))
	network.produceBlocks(30)
	network.waitForAgreement(network.nodes[0])
	_, metrics := network.nodes[0].getResponse("/metrics")
	namePattern := regexp.MustCompile(`\b(kaldera|process|go)_\w*[a-z]\b`)
	exposedNames := namePattern.FindAllString(string(metrics), -1)
	for _, path := range []string{"../../deploy/alerts.yml", "../../docs/monitoring.md"} {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		names := namePattern.FindAllString(string(text), -1)
		if len(names) == 0 {
			t.Errorf("%s names no metric", path)
		}
		for _, name := range names {
			if !slices.Contains(exposedNames, name) {
				t.Errorf("%s names %s, which a live node does not expose", path, name)
			}
		}
	}
}

func TestRefundSlackCountsElapsedAndRemainingBlocks(t *testing.T) {
	for _, testCase := range []struct{ ageBlocks, outstanding, queued, expected int }{
		{0, 0, 0, 40}, {0, 20_000, 0, 0}, {0, 20_000, 1, -1}, {10, 15_000, 0, 0}, {11, 15_000, 0, -1}, {0, 1, 0, 39},
	} {
		stats := payout.Stats{
			OutstandingTransfers: testCase.outstanding, QueuedLimitRefunds: testCase.queued,
			UnpaidLimitRefunds: testCase.outstanding + testCase.queued, OldestLimitRefundHeight: 100,
		}
		if actual := computeRefundSlackBlocks(stats, uint64(100+testCase.ageBlocks), ledger.ProfileStandard); actual != testCase.expected {
			t.Errorf("slack of %+v is %d", testCase, actual)
		}
	}
}

func TestLoggerDropsRecordsInsteadOfWaitingForItsOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		logger, flush := NewLogger(config.Log{Level: "info", Format: "json"}, writer)
		logger.Info("blocks the output")
		synctest.Wait()
		for range queuedLogRecordsMax + 7 {
			logger.Info("queued")
			logger.Debug("filtered")
		}
		go func() {
			defer writer.Close()
			flush()
		}()
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		count := strings.Count(string(output), `"queued"`)
		if count != queuedLogRecordsMax || !strings.Contains(string(output), `"count":7`) {
			t.Errorf("the log has %d records and starts with %.300s", count, output)
		}
	})
}
