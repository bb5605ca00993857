package client

import (
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/protocol"
)

// callIndex finds the calls that a later one would undo, so that a burst of cancels beside a burst of orders stays linear.
// A call enters byOrderID and others only at the next search, so orders alone cost no decoding.
type callIndex struct {
	unindexed map[*callRegistration]bool
	byOrderID map[uint64][]*callRegistration
	// others holds the calls with a ladder, a grant, a switch, or an operation that is not yet known.
	others map[*callRegistration]bool
}

func newCallIndex() callIndex {
	return callIndex{map[*callRegistration]bool{}, map[uint64][]*callRegistration{}, map[*callRegistration]bool{}}
}

func (i *callIndex) addCall(call *callRegistration) { i.unindexed[call] = true }

func (i *callIndex) removeCall(call *callRegistration) {
	delete(i.unindexed, call)
	delete(i.others, call)
	for _, id := range call.orderIDs {
		if i.byOrderID[id] = slices.DeleteFunc(i.byOrderID[id], func(other *callRegistration) bool { return other == call }); len(i.byOrderID[id]) == 0 {
			delete(i.byOrderID, id)
		}
	}
	call.orderIDs = nil
}

func (i *callIndex) indexCall(call *callRegistration) {
	for _, operation := range call.listOperations() {
		switch operation := operation.(type) {
		case protocol.PlaceOrder:
			call.orderIDs = append(call.orderIDs, operation.ID)
		case protocol.ReplaceOrder:
			call.orderIDs = append(call.orderIDs, operation.Order.ID)
		case protocol.ReplaceLadder, protocol.GrantTradeKey, protocol.ScheduleCancelAll, nil:
			i.others[call] = true
		}
	}
	for _, id := range call.orderIDs {
		i.byOrderID[id] = append(i.byOrderID[id], call)
	}
}

// listSupersededCalls returns each call for which isSupersededBy(later) holds.
func (i *callIndex) listSupersededCalls(later *callRegistration) (superseded []*callRegistration) {
	for call := range i.unindexed {
		i.indexCall(call)
	}
	i.unindexed = map[*callRegistration]bool{} // A cleared map would keep its size, and so the cost of ranging over it.
	candidates := maps.Clone(i.others)
	addCandidates := func(calls []*callRegistration) {
		for _, call := range calls {
			candidates[call] = true
		}
	}
	operations := later.listOperations()
	if slices.ContainsFunc(operations, cancelsMarket) {
		for _, calls := range i.byOrderID {
			addCandidates(calls)
		}
	}
	for _, operation := range operations {
		if cancel, isCancel := operation.(protocol.CancelOrder); isCancel {
			addCandidates(i.byOrderID[cancel.ID])
		}
	}
	for call := range candidates {
		if call.isSupersededBy(later) {
			superseded = append(superseded, call)
		}
	}
	return superseded
}

// cancelsMarket reports whether operation cancels orders whatever their ids.
func cancelsMarket(operation protocol.Operation) bool {
	switch operation.(type) {
	case protocol.CancelAll, protocol.ReplaceLadder:
		return true
	default:
		return false
	}
}
