package server

import (
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/chainfeed"
)

// A node is slow if its block delay exceeds a slowDelayDivisor-th of the interval.
const slowDelayDivisor = 4

// observeBlockDelay follows the outcomes of each new head. While the node is slow, it asks some clients to look for a faster one.
func (s *Server) observeBlockDelay(updates []chainfeed.Update) {
	block := updates[len(updates)-1].Source
	if block.IntervalMs == 0 || s.options.Backend.GetStatus().State != api.StateLive {
		return
	}
	for _, update := range updates {
		s.blockDelay.RecordBlock(update.Height, time.Since(time.UnixMilli(int64(update.Source.TimestampMs)))+s.traders.hub.GetWakeDelay())
	}
	interval := time.Duration(max(block.IntervalMs, s.options.Genesis.Profile().IntervalMs())) * time.Millisecond
	if delay, _ := s.blockDelay.GetDelay(); delay > interval/slowDelayDivisor {
		s.traders.hub.RequestComparisons()
	}
}

// getBlockDelayMs returns the value of api.Status.BlockDelayMs.
func (s *Server) getBlockDelayMs() *uint64 {
	if delay, isKnown := s.blockDelay.GetDelay(); isKnown {
		return new(uint64(delay.Milliseconds()))
	}
	return nil
}
