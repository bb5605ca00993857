package history

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// A cancel-all that exceeds its budget closes its last orders at the end of the block, without a cause.
func TestSingleDeferredCancelBelongsToNoOperation(t *testing.T) {
	block := historytest.NewNetwork(t).ApplyBlock()
	block.Orders = []event.Order{{Cause: event.NoCause, Reason: protocol.ReasonCancelled}}
	require.Equal(t, 0, len(extractor{Block: block}.indexEffects()))
}
