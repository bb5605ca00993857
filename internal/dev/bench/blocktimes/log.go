package main

import (
	"bytes"
	"cmp"
	"encoding/json"
)

// The stages of a block on one node, in order.
const (
	stageArrived = iota
	stageVerified
	stageApplied
	stageSigned
	stageCount
)

// sample holds the milliseconds from a block's timestamp to the end of each stage on one node.
type sample struct {
	region   string
	stagesMs [stageCount]int64
}

// blockKey tells the branches of a fork apart.
type blockKey struct{ height, timestampMs int64 }

// blockTable holds the samples of the blocks with timestamps from startMs to before endMs.
type blockTable struct {
	startMs, endMs int64
	samples        map[blockKey][]sample
}

// logRecord has the fields of the records that a node writes when it receives a block, and when it has signed it.
type logRecord struct {
	Height      int64 `json:"height"`
	ArrivedMs   int64 `json:"arrived_unix_ms"`
	LastShardMs int64 `json:"last_shard_unix_ms"`
	BlockMs     int64 `json:"block_unix_ms"`
	ReceivedMs  int64 `json:"received_unix_ms"`
	AppliedMs   int64 `json:"applied_unix_ms"`
	SignedMs    int64 `json:"signed_unix_ms"`
}

// addLog skips the lines that are no such records, such as the incomplete last line of a killed node.
func (t *blockTable) addLog(region string, text []byte) {
	var arrival logRecord
	for line := range bytes.Lines(text) {
		var record logRecord
		if json.Unmarshal(line, &record) != nil {
			continue
		}
		if record.ArrivedMs = cmp.Or(record.ArrivedMs, record.LastShardMs); record.ArrivedMs != 0 {
			arrival = record
		} else if record.BlockMs >= max(t.startMs, 1) && record.BlockMs < t.endMs && arrival.Height == record.Height {
			added := sample{region, [stageCount]int64{arrival.ArrivedMs, record.ReceivedMs, record.AppliedMs, record.SignedMs}}
			for stage := range added.stagesMs {
				added.stagesMs[stage] -= record.BlockMs
			}
			key := blockKey{record.Height, record.BlockMs}
			t.samples[key] = append(t.samples[key], added)
		}
	}
}
