package apiload

import (
	"context"
	"fmt"
	"maps"

	"github.com/kaldera-market/kaldera/api"
)

// streamedBook is a market's book as built from a snapshot and updates.
type streamedBook struct {
	market string
	// quantities is keyed by side and price.
	quantities map[string]string
	checkCount int
}

func (b *streamedBook) applyLevels(changes api.Levels) {
	for side, levels := range map[string][]api.Level{"bid ": changes.Bids, "ask ": changes.Asks} {
		for _, level := range levels {
			b.quantities[side+level.Price()] = level.Quantity()
		}
	}
	maps.DeleteFunc(b.quantities, func(_, quantity string) bool { return parseUnits(quantity) == 0 })
}

// applyAndVerify applies message and compares the result with the HTTP response, if that is of the same block.
func (b *streamedBook) applyAndVerify(ctx context.Context, node *target, message *api.StreamMessage) error {
	if message.Type == api.MessageSnapshot || b.quantities == nil {
		b.quantities = make(map[string]string)
	}
	b.applyLevels(*message.Book)
	response, err := fetchJSON[api.Book](ctx, node,
		fmt.Sprintf("/v1/markets/%s/book?depth=%d", b.market, api.StreamBookDepth))
	if err != nil || message.Cursor != api.NewStreamCursor(response.AsOf).String() {
		return err
	}
	expected := streamedBook{quantities: make(map[string]string)}
	expected.applyLevels(response.Levels)
	if !maps.Equal(b.quantities, expected.quantities) {
		return fmt.Errorf("the streamed book differs from the HTTP response at block %d", response.Height)
	}
	b.checkCount++
	return nil
}
