package statement

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/node/background"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/protocol"
)

var errPeriodEnded = errors.New("the period has ended")

// Replay produces a statement from replayer, whose chain precedes the period. It reads both balances from the
// replayed state and checks that they reconcile. It ends at finalHeight at the latest, and calls observeHeight
// after each block.
func Replay(
	ctx context.Context, replayer *background.Replayer, request Request, finalHeight uint64, observeHeight func(uint64),
) (*Statement, error) {
	chain := replayer.Chain
	genesis := chain.Genesis()
	readTotals := func() Totals { return chain.State().GetAccount(request.Owner).SumBalances() }
	s := &Statement{Request: request}
	s.setOpening(chain.Head().Height, readTotals())
	// totalsByHeight holds the totals after each block that is not final yet. A fork overwrites them.
	totalsByHeight := map[uint64]Totals{}
	replayer.ObserveHead = func(block *event.Block) { totalsByHeight[block.Height] = readTotals() }
	firstBlock := history.Origin{Height: genesis.Start.Height + 1}
	err := replayer.ApplyBlocks(ctx, func(finalized []*event.Block) error {
		runtime.Gosched() // Concurrent replays may occupy every core, and a request would wait for a whole time slice.
		for _, block := range finalized {
			if block.Height == firstBlock.Height {
				firstBlock.TimestampMs = block.Source.TimestampMs
			}
			observeHeight(block.Height)
			if err := s.addBlock(genesis, block, totalsByHeight[block.Height]); err != nil {
				return err
			}
			if delete(totalsByHeight, block.Height); block.Height >= finalHeight {
				return errPeriodEnded
			}
		}
		return nil
	})
	if !errors.Is(err, errPeriodEnded) {
		return nil, err
	}
	if s.openingHeight == genesis.Start.Height {
		s.separateAllocations(firstBlock)
	}
	return s, nil
}

func (s *Statement) setOpening(height uint64, totals Totals) {
	s.openingHeight, s.closingHeight = height, height
	s.opening, s.closing = totals, totals
}

func (s *Statement) addBlock(genesis *protocol.Genesis, block *event.Block, totals Totals) error {
	switch timeMs := block.Source.TimestampMs; {
	case timeMs > s.ToMs:
		return errPeriodEnded
	case timeMs < s.FromMs:
		s.setOpening(block.Height, totals)
		return nil
	}
	s.closingHeight = block.Height
	for _, moved := range listMovements(block.Catalog, s.Owner, history.ExtractBalanceRecords(genesis, block, s.Owner)) {
		s.closing[moved.asset] += moved.getChange()
		s.movements = append(s.movements, moved)
	}
	if s.closing != totals {
		return fmt.Errorf("the movements of %s give totals %v after block %d, but the state has %v", s.Owner, s.closing, block.Height, totals)
	}
	return s.checkSize()
}
