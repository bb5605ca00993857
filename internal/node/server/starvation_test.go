package server

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/node/priority"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// LOAD-2: the blocks that waited for a starved signer's API made it take new memory for each further one.
func TestStarvedSignerKeepsFewBlocksInMemory(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		gate := n.server.options.Gate
		synctest.Wait() // It orders the write below after the feed's use of the gate.
		*gate = priority.Gate{}
		var published []weak.Pointer[event.Block]
		for range 40 {
			gate.BeginBlock()
			time.Sleep(time.Second)
			block := *n.ApplyBlock()
			block.OperationCount = starvedBacklogWeightMax / 4
			n.server.PublishBlock(&block)
			gate.EndBlock(true)
			published = append(published, weak.Make(&block))
			synctest.Wait()
		}
		runtime.GC()
		keptCount := 0
		for _, block := range published {
			if block.Value() != nil {
				keptCount++
			}
		}
		require.Equal(t, true, gate.IsStarved())
		if keptCount > 8 {
			t.Errorf("%d of %d blocks are in memory, expected at most 8", keptCount, len(published))
		}
	})
}

func TestGatewayKeepsTheLargeBlocksThatWaitForItsHistory(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		const blockCount, orderEventsPerBlock = 10, 200_000
		n.options.IsGateway = true
		gateway, firstHeight := require.Value(New(n.options)), n.Height()+1
		go gateway.trackTransactions(t.Context())
		for range blockCount {
			block := *n.ApplyBlock()
			block.OperationCount = orderEventsPerBlock
			gateway.PublishBlock(&block)
			synctest.Wait()
		}
		oldest, _ := gateway.historyBlocks.Next(t.Context())
		require.Equal(t, firstHeight, oldest.Height)
	})
}
