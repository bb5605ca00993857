package history

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestDeferredClosureIsTheEffectOfNoOperation(t *testing.T) {
	effects := extractor{Block: &event.Block{
		Source: &ledger.Block{Transactions: []ledger.IncludedTransaction{
			{Transaction: ledger.Transaction{Operations: make([]ledger.Operation, 1)}},
		}},
		Orders: []event.Order{{Cause: event.NoCause, Status: event.OrderCancelled, Reason: protocol.ReasonCancelled}},
	}}.indexEffects()
	if effect := effects[0][0]; effect != (operationEffect{}) {
		t.Errorf("the operation has the effect %+v, expected none", effect)
	}
}
