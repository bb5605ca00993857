package node

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestOnlyAnIgnoredSnapshotIntervalCausesAWarning(t *testing.T) {
	genesis := replaytest.NewGenesis(1, 1)
	genesis.Parameters[protocol.SnapshotIntervalBlocks] = 40
	for intervalBlocks, expectsWarning := range map[uint64]bool{config.NewDefault().Snapshot.IntervalBlocks: false, 40: false, 41: true} {
		var output bytes.Buffer
		recorder := &checkpointRecorder{process: &process{Options: Options{Config: config.NewDefault(), Logger: slog.New(slog.NewTextHandler(&output, nil))}}}
		recorder.Config.Snapshot.IntervalBlocks = intervalBlocks
		recorder.warnOfIgnoredIntervals(exchange.New(genesis))
		require.Equal(t, expectsWarning, output.Len() > 0)
	}
}
