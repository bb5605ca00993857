package main

import (
	"bytes"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// clockErrorMsMax bounds the difference between the wall clock, which a client reads, and the recorder's monotonic one.
const clockErrorMsMax = 1000

// removeConditions returns the operations of final without the conditions that the client has attached to sent, and checks each of those.
func (c *checker) removeConditions(r *result, id ledger.Hash, final finalTransaction, sent *request) []ledger.Operation {
	operations := slices.Clone(final.Operations)
	for index := range operations {
		operation, conditions, err := protocol.DecodeWithConditions(operations[index].Data)
		if err != nil || conditions.IsZero() || index < len(sent.Operations) && bytes.Equal(operations[index].Data, sent.Operations[index].Data) {
			continue
		}
		r.evidence["operations_with_conditions"]++
		r.require(conditions.ExchangeID.IsZero() || conditions.ExchangeID == protocol.ComputeExchangeID(c.Genesis.Custody.Address),
			"operation %d of transaction %s names the exchange %x", index, id, conditions.ExchangeID)
		r.require(conditions.PlacementDeadline.IsZero() || c.isDefaultDeadline(conditions.PlacementDeadline, sent),
			"operation %d of transaction %s has the placement deadline %+v, but its call lasted from %d to %d",
			index, id, conditions.PlacementDeadline, c.StartTimeMs+sent.StartMs, c.StartTimeMs+sent.EndMs)
		if conditions.NeedsSwitch || !conditions.PlacementDeadline.IsZero() {
			c.checkNeedsSwitch(r, sent, index, conditions.NeedsSwitch)
		}
		r.require(!conditions.NamesWallet || (c.EVM != nil && protocol.GetPayee(operation) != final.Sender),
			"operation %d of transaction %s names a wallet, but pays no other account on an EVM chain", index, id)
		operations[index].Data = protocol.EncodeOperation(operation)
	}
	return operations
}

// isDefaultDeadline reports whether deadline starts during the call of sent and has the documented duration. A client counts
// the profile's interval until a header has told it the ledger's, and none on an EVM chain.
func (c *checker) isDefaultDeadline(deadline protocol.Deadline, sent *request) bool {
	startMs := deadline.ComputeStartMs()
	elapsedMs := int64(startMs) - c.StartTimeMs
	return sent.StartMs-clockErrorMsMax <= elapsedMs && elapsedMs <= sent.EndMs+clockErrorMsMax &&
		slices.ContainsFunc([]uint64{0, c.Genesis.Profile().IntervalMs(), uint64(c.BlockIntervalMs)}, func(intervalMs uint64) bool {
			return deadline == protocol.NewPlacementDeadline(startMs, intervalMs)
		})
}
