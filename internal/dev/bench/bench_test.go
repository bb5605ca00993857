package bench

import (
	"bytes"
	"encoding/gob"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func recordSmallTrace(t *testing.T) ([]byte, RecordResult) {
	t.Helper()
	shape := workload.NewSteadyShape()
	shape.Nodes, shape.Traders, shape.RestingOrders, shape.Blocks = 5, 50, 200, 30
	var recording bytes.Buffer
	recorded, err := Record(t.Context(), workload.GenerateTrading(shape, 7), &recording, func() {})
	if err != nil {
		t.Fatal(err)
	}
	return recording.Bytes(), recorded
}

func TestReplayTradesAndSignsEveryRecordedBlock(t *testing.T) {
	recording, recorded := recordSmallTrace(t)
	result, err := Replay(t.Context(), bytes.NewReader(recording))
	if err != nil {
		t.Fatal(err)
	}
	if uint64(result.BlockCount) != recorded.BlockCount ||
		uint64(result.LedgerOperationCount) != recorded.LedgerOperationCount {
		t.Errorf("replayed %+v, but recorded %+v", result, recorded)
	}
	if result.TradeCount == 0 || result.SignedBatchCount == 0 || result.PeakRSSBytes == 0 {
		t.Errorf("result %+v has no trades, no signed batches or no memory", result)
	}
	if again, _ := recordSmallTrace(t); !bytes.Equal(recording, again) {
		t.Error("two recordings of one trace differ")
	}
}

func replayLines(t *testing.T, lines string) ReplayResult {
	t.Helper()
	const genesis = `{"op":"genesis","traders":1,"balances":{"COIN":"9"},"bonds":["5","5","5"]}` + "\n"
	trace, err := workload.DecodeTrace("trace", []byte(genesis+lines))
	if err != nil {
		t.Fatal(err)
	}
	var recording bytes.Buffer
	if _, err := Record(t.Context(), trace, &recording, func() {}); err != nil {
		t.Fatal(err)
	}
	result, err := Replay(t.Context(), &recording)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestThroughputCountsEachExecutedLineOnceAndNoHeartbeat(t *testing.T) {
	result := replayLines(t, `{"block":1,"op":"deposit","trader":0,"asset":"COIN","amount":"5"}
{"block":1,"op":"deposit","trader":0,"asset":"COIN","amount":"5"}
{"block":2,"op":"price","market":"KAL/COIN","price":"2"}
{"block":2,"op":"kill","nodes":[0]}
{"block":30,"op":"cancel","trader":0,"id":1}`)
	if result.OperationCount != 3 {
		t.Errorf("result is %+v, expected 3 operations: the funded deposit, the price and the cancel", result)
	}
}

func TestLaterLinesWaitForABacklogOfTransfers(t *testing.T) {
	const deposit = `{"block":1,"op":"deposit","trader":0,"asset":"COIN","amount":"0.001"}` + "\n"
	const depositCount = waitingTransfersMax + 2*ledger.TransfersPerBlockMax
	result := replayLines(t, strings.Repeat(deposit, depositCount)+`{"block":30,"op":"cancel","trader":0,"id":1}`)
	if result.BlockCount != 32 || result.OperationCount != depositCount+1 {
		t.Errorf("result is %+v, expected %d operations in 32 blocks", result, depositCount+1)
	}
}

func TestBurstBeyondTheDefaultBlockCapStaysOneBlock(t *testing.T) {
	shape := workload.NewSteadyShape()
	shape.Nodes, shape.Traders, shape.RestingOrders, shape.Blocks = 3, 2_000, 2_000, 1
	shape.OperationsPerBlock, shape.BurstShare, shape.MarketMakerShare = ledger.DefaultBlockBytesMax/ledger.OperationBytesMin+1, 0, 0
	recorded, err := Record(t.Context(), workload.GenerateTrading(shape, 7), io.Discard, func() {})
	if err != nil || recorded.BlockCount != 2 || recorded.RefusedCount != 0 {
		t.Errorf("recorded %+v with error %v, expected the setup block and one more", recorded, err)
	}
}

func TestReplayRefusesAnInvalidRecording(t *testing.T) {
	recording, _ := recordSmallTrace(t)
	var header recordingHeader
	var block recordedBlock
	var wrongHash bytes.Buffer
	decoder, encoder := gob.NewDecoder(bytes.NewReader(recording)), gob.NewEncoder(&wrongHash)
	if decoder.Decode(&header) != nil || decoder.Decode(&block) != nil ||
		encoder.Encode(header) != nil || encoder.Encode(recordedBlock{Encoded: block.Encoded}) != nil {
		t.Fatal("cannot rewrite the recording")
	}
	for expected, input := range map[string][]byte{
		"not a recording":          []byte(`{"op":"genesis"}`),
		"unexpected EOF":           recording[:len(recording)-1],
		"state hash after block 1": wrongHash.Bytes(),
	} {
		if _, err := Replay(t.Context(), bytes.NewReader(input)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one that contains %q", err, expected)
		}
	}
}

// The fixture has a deposit, a withdrawal and a rejected cancel. The expected values are those that release 5461ec3 prints.
func TestReplayOpensTheRecordingOfARelease(t *testing.T) {
	recording := require.Value(os.ReadFile("testdata/5461ec3.recording"))
	result := require.Value(Replay(t.Context(), bytes.NewReader(recording)))
	require.Equal(t, []any{5, 3, uint64(1), "1779fa59bd3b6336ae231781999c852f9a6c91f0e2badbb5a764e117051e5f66"},
		[]any{result.BlockCount, result.OperationCount, result.SignedBatchCount, result.StateHash.String()})
}
