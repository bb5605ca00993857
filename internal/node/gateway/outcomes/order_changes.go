package outcomes

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/node/history"
)

// orderChange is what one block after the including one did to the order of Outcome.Effects[effectIndex].
type orderChange struct {
	effectIndex int
	*orderVersion
}

// orderVersion is an order as one block left it. filledOrigin is the first event of that block with its filled quantity.
type orderVersion struct {
	history.Order
	filledOrigin history.Origin
}

func (e Effect) hasOpenOrder() bool { return e.Order != nil && e.Order.Status == event.OrderOpen }

func computeFilledQuantity(order *history.Order) uint64 { return order.Quantity - order.Remaining }

func (o *Outcome) applyOrderChanges(changes []orderChange) {
	for _, change := range changes {
		effect := &o.Effects[change.effectIndex]
		if change.Status != event.OrderOpen {
			effect.LastFill = nil
		} else if computeFilledQuantity(&change.Order) > computeFilledQuantity(effect.Order) {
			effect.LastFill = &change.filledOrigin
		}
		effect.Order = &change.Order
	}
}

// recordOrderChanges follows the open orders of retained transactions through added, which has extraction. Their
// outcomes name the head because of their payments, so their orders must be as of the head too.
func (x *Index) recordOrderChanges(added *block, extraction history.Extraction) {
	causesBySequence := make(map[uint64][]cause)
	x.withOpenOrders = slices.DeleteFunc(x.withOpenOrders, func(retained *retainedOutcome) bool {
		return x.retained[retained.id] != retained || !slices.ContainsFunc(retained.Effects, Effect.hasOpenOrder)
	})
	for _, retained := range x.withOpenOrders {
		retained.orderChanges = slices.DeleteFunc(retained.orderChanges, func(change orderChange) bool { return change.Height >= added.Block.Height })
		for len(retained.orderChanges) > 0 && retained.orderChanges[0].Height <= x.finalHeight {
			retained.applyOrderChanges(retained.orderChanges[:1])
			retained.orderChanges = retained.orderChanges[1:]
		}
		for effectIndex, effect := range retained.Effects {
			if effect.hasOpenOrder() {
				causesBySequence[effect.Order.Sequence] = append(causesBySequence[effect.Order.Sequence], cause{retained, effectIndex})
			}
		}
	}
	// Many operations can name one order, so its events are merged before they are distributed.
	versionsBySequence := make(map[uint64]*orderVersion)
	for index, events := 0, extraction.ListOrderEvents(); index < len(events) && len(causesBySequence) > 0; index++ {
		if causesBySequence[events[index].Sequence] == nil {
			continue
		}
		order := new(extraction.BuildOrder(&events[index]))
		if version := versionsBySequence[order.Sequence]; version != nil && computeFilledQuantity(&version.Order) == computeFilledQuantity(order) {
			version.Order = *order
		} else {
			versionsBySequence[order.Sequence] = &orderVersion{*order, order.Origin}
		}
	}
	for sequence, version := range versionsBySequence {
		for _, changed := range causesBySequence[sequence] {
			changed.outcome.orderChanges = append(changed.outcome.orderChanges, orderChange{changed.effectIndex, version})
		}
	}
}
