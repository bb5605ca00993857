package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/protocol"
)

// plan is what the runner needs to know about a trace before it plays it.
type plan struct {
	lastHeight     uint64
	lastBondHeight uint64
	// wrongHashNodes lists the nodes that publish wrong state hashes at some time.
	wrongHashNodes []int
	// pricesByHeight holds the prices that change in each block.
	pricesByHeight map[uint64]map[protocol.MarketID]uint64
	listings       []*workload.Listing
	// splitDepthByHeight holds each fork of mode split under its first block.
	splitDepthByHeight map[uint64]int

	fillerAccountCount   int
	hasLedgerReplicas    bool
	lastLedgerLineHeight uint64
	lastSplitHeight      uint64
}

// buildPlan reads the whole trace, so that a malformed line fails before any process starts.
func buildPlan(trace *workload.Trace) (*plan, error) {
	p := &plan{pricesByHeight: make(map[uint64]map[protocol.MarketID]uint64)}
	p.splitDepthByHeight = make(map[uint64]int)
	p.fillerAccountCount = trace.Genesis.FillerAccounts
	p.hasLedgerReplicas = trace.Genesis.LedgerReplicas > 1
	for block, err := range trace.Blocks {
		if err != nil {
			return nil, err
		}
		p.lastHeight = block.Height
		for index := range block.Lines {
			if err := p.addLine(&block.Lines[index]); err != nil {
				return nil, fmt.Errorf("%s line of block %d: %w", block.Lines[index].Op, block.Height, err)
			}
		}
	}
	return p, nil
}

func (p *plan) addLine(line *workload.Line) error {
	switch {
	case line.IsValidPrice():
		if p.pricesByHeight[line.Block] == nil {
			p.pricesByHeight[line.Block] = make(map[protocol.MarketID]uint64)
		}
		p.pricesByHeight[line.Block][line.Market] = line.Price
	case line.Op == workload.OpBond, line.Op == workload.OpReplaceKey, line.Op == workload.OpLoseKey:
		p.lastBondHeight = line.Block
	case line.Op == workload.OpListToken:
		p.listings = append(p.listings, line.Listing)
	case line.Op == workload.OpFork:
		return cmp.Or(validateName("mode", line.Mode, forkModes), p.addLedgerLine(line))
	case line.Op == workload.OpRestartLedger, line.Op == workload.OpDestroyLedgerLeader:
		return p.addLedgerLine(line)
	case line.Op == workload.OpMisbehave:
		if line.Mode == modeWrongHashes {
			p.wrongHashNodes = append(p.wrongHashNodes, line.Nodes...)
		}
		return validateName("mode", line.Mode, misbehaviors)
	case line.Op == workload.OpFiller, line.Op == workload.OpDownload:
		return validateLoadLine(line, p.fillerAccountCount)
	case line.Op == workload.OpExpect:
		return validateName("metric", line.Metric, metrics)
	}
	return nil
}

// validateName returns an error that lists the keys of known unless name is one of them.
func validateName[T any](field, name string, known map[string]T) error {
	if _, found := known[name]; found {
		return nil
	}
	return fmt.Errorf("%s %.40q is unknown, expected one of %q", field, name, slices.Sorted(maps.Keys(known)))
}
