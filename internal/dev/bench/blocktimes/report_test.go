package main

import (
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func formatRecords(height, blockMs, arrivalMs, applyMs int) string {
	arrivedMs := blockMs + arrivalMs
	return fmt.Sprintf(`{"msg":"received a block","height":%d,"arrived_unix_ms":%d}
{"msg":"applied a block","height":%[1]d,"block_unix_ms":%[3]d,"received_unix_ms":%d,"applied_unix_ms":%d,"signed_unix_ms":%d}
`, height, arrivedMs, blockMs, arrivedMs+2, arrivedMs+2+applyMs, arrivedMs+3+applyMs)
}

func TestReportSeparatesLateArrivalsFromSlowNodes(t *testing.T) {
	blocks := blockTable{startMs: 1_000, endMs: 2_000, samples: map[blockKey][]sample{}}
	for range 9 {
		blocks.addLog("A", []byte(formatRecords(1, 1_000, 40, 10)+formatRecords(2, 1_250, 50, 10)+formatRecords(3, 2_000, 900, 10)))
	}
	blocks.addLog("C", []byte(formatRecords(1, 1_000, 140, 10)+formatRecords(2, 1_250, 50, 300)+`{"msg":"appl`))
	require.Equal(t, `2 blocks. Milliseconds after the timestamp, for the median block and the slowest 1%:

| Stage | Half of the nodes | 90% | The last |
|---|---|---|---|
| Arrived | 40, 50 | 40, 50 | 50, 140 |
| Verified | 42, 52 | 42, 52 | 52, 142 |
| Applied | 52, 62 | 52, 62 | 152, 352 |
| Signed | 53, 63 | 53, 63 | 153, 353 |

Mean of the first 90%:
   45.0 ms waiting for the block
    2.0 ms verifying or behind an earlier block
   10.0 ms applying
    1.0 ms signing

The last 10%:
      1 late arrival in region C
      1 slow processing in region C
`, blocks.formatReport())
}
