package protocol_test

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var allConditions = protocol.Conditions{
	ExchangeID: protocol.ExchangeID{1, 2, 3, 4, 5, 6, 7, 8}, PlacementDeadline: protocol.NewPlacementDeadline(1_800_000_000_000, 3_000), NeedsSwitch: true,
}

func buildConditionVectors() (vectors []vector) {
	order, deadline := protocol.PlaceOrder{ID: 1, Price: 127, Quantity: 128}, allConditions.PlacementDeadline
	for _, conditions := range []protocol.Conditions{{ExchangeID: allConditions.ExchangeID}, {PlacementDeadline: deadline}, {NeedsSwitch: true}, allConditions} {
		for _, operation := range []protocol.Operation{order, protocol.Delegated{Operation: order}, protocol.CancelOrder{ID: 1}, protocol.NoOp{}} {
			vectors = append(vectors, vector{
				"payload": hex.EncodeToString(protocol.EncodeOperation(operation)), "encoded": hex.EncodeToString(conditions.EncodeOperation(operation)),
				"exchangeId": hex.EncodeToString(conditions.ExchangeID[:]), "needsSwitch": conditions.NeedsSwitch,
				"timeMs": conditions.PlacementDeadline.TimeMs, "durationMs": conditions.PlacementDeadline.DurationMs,
			})
		}
	}
	return vectors
}

func TestAttachAddsOnlyTheConditionsThatApply(t *testing.T) {
	ladder := protocol.Delegated{Operation: protocol.ReplaceLadder{Bids: []protocol.Quote{{Price: 2, Quantity: 1}, {Price: 1, Quantity: 1}}}}
	operations := append(protocol.WrapOperations(ladder, protocol.CancelOrder{ID: 1}, protocol.NoOp{}), ledger.Operation{Transfer: new(ledger.Transfer)})
	attached := allConditions.Attach(operations)
	for index, expected := range []protocol.Conditions{allConditions, {ExchangeID: allConditions.ExchangeID}, {}} {
		operation, conditions, err := protocol.DecodeWithConditions(attached[index].Data)
		require.NoError(t, err)
		require.Equal(t, expected, conditions)
		require.Equal(t, operations[index].Data, protocol.EncodeOperation(operation))
	}
	require.Equal(t, operations[3], attached[3])
	require.Equal(t, protocol.SumWeights(operations), protocol.SumWeights(attached))
	require.Equal(t, attached, protocol.Conditions{NeedsSwitch: true}.Attach(attached))
}

func TestInvalidConditionsAreMalformed(t *testing.T) {
	order, cancel := protocol.EncodeOperation(protocol.PlaceOrder{}), protocol.EncodeOperation(protocol.CancelOrder{})
	for _, payload := range [][]byte{
		slices.Concat(order, []byte{0}), slices.Concat(order, []byte{8}), slices.Concat(order, []byte{4, 4}), slices.Concat(order, []byte{1, 1}),
		slices.Concat(order, []byte{1}, make([]byte, 8)), slices.Concat(order, []byte{2, 0, 1}), slices.Concat(cancel, []byte{4}), slices.Concat(cancel, []byte{2, 1, 1}),
		slices.Concat(protocol.EncodeOperation(protocol.Withdraw{To: ledger.Address{1}}), []byte{16}),
	} {
		if operation, err := protocol.DecodeOperation(payload); err == nil {
			t.Errorf("payload %x decodes to %+v", payload, operation)
		}
	}
}
