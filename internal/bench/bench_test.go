package bench

import (
	"bytes"
	"encoding/gob"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/workload"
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
	if uint64(result.BlockCount) != recorded.BlockCount || uint64(result.OperationCount) != recorded.OperationCount {
		t.Errorf("replayed %+v, but recorded %+v", result, recorded)
	}
	if result.TradeCount == 0 || result.SignedBatchCount == 0 || result.PeakRSSBytes == 0 {
		t.Errorf("result %+v has no trades, no signed batches or no memory", result)
	}
	if again, _ := recordSmallTrace(t); !bytes.Equal(recording, again) {
		t.Error("two recordings of one trace differ")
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
