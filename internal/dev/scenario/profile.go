package scenario

import (
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// blockCountedScenarios are about transfer slots, forks or a load for each block, so they keep their heights in every profile.
var blockCountedScenarios = []string{
	"steady", "day", "large", "deep", "refund-storm", "refund-storm-zipf", "refund-storm-forks", "refund-storm-no-priority",
	"ledger-failover", "split-forks", "filler", "signer-rotation", "signer-rotation-forks", "all-failures",
}

// delayMetrics count blocks that a fault delays.
var delayMetrics = []string{metricWithdrawalLatency, metricRefundLatency, metricResumeBlocks}

// stretchTrace converts a trace of the standard profile to profile, in which it lasts equally long. Each block becomes
// several: the first has its faults, and all share its trading.
func stretchTrace(trace *workload.Trace, profile ledger.Profile) *workload.Trace {
	scale := profile.CountBlocks(ledger.ProfileStandard.IntervalMs())
	return &workload.Trace{Genesis: stretchGenesis(trace.Genesis, profile), Blocks: func(yield func(workload.Block, error) bool) {
		for block, err := range trace.Blocks {
			if err != nil {
				yield(block, err)
				return
			}
			for _, part := range stretchBlock(block, scale) {
				if !yield(part, nil) {
					return
				}
			}
		}
	}}
}

func stretchGenesis(genesis workload.Genesis, profile ledger.Profile) workload.Genesis {
	genesis.Profile, genesis.Parameters = profile, maps.Clone(genesis.Parameters)
	for parameter := range protocol.ParameterCount {
		if value, isSet := genesis.Parameters[parameter.String()]; isSet {
			genesis.Parameters[parameter.String()] = parameter.ConvertValue(value, profile)
		}
	}
	genesis.SnapshotIntervalBlocks = protocol.SnapshotIntervalBlocks.ConvertValue(genesis.SnapshotIntervalBlocks, profile)
	return genesis
}

// stretchHeight returns the first of the scale blocks that replace the one at height.
func stretchHeight(height, scale uint64) uint64 { return (max(height, 1)-1)*scale + 1 }

func stretchBlock(block workload.Block, scale uint64) []workload.Block {
	parts := make([]workload.Block, scale)
	for offset := range scale {
		parts[offset].Height = stretchHeight(block.Height, scale) + offset
	}
	for index, line := range block.Lines {
		var offset uint64
		if line.Op.IsTrading() {
			offset = uint64(index) * scale / uint64(len(block.Lines))
		} else if line.Control != nil {
			line.Control = stretchControl(line.Op, *line.Control, scale)
			// A measurement covers all blocks of the interval, but the payouts of its later ones stand for those of the next block.
			if metrics[line.Metric].measure != nil && line.Metric != metricPayoutCount {
				offset = scale - 1
			}
		}
		line.Block = parts[offset].Height
		parts[offset].Lines = append(parts[offset].Lines, line)
	}
	return parts
}

func stretchControl(op workload.Op, control workload.Control, scale uint64) *workload.Control {
	switch op {
	case workload.OpSlow:
		control.DelayMs /= scale // It applies to each block.
	case workload.OpExpect:
		control.FromBlock = stretchHeight(control.FromBlock, scale)
		switch {
		case control.Max == nil:
		case control.Metric == metricStallBlocks: // It counts the blocks between two payments, which are Max + 1 intervals apart.
			control.Max = new((*control.Max+1)*scale - 1)
		case slices.Contains(delayMetrics, control.Metric):
			control.Max = new(*control.Max * scale)
		}
	}
	return &control
}
