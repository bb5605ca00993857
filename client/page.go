package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	pageSizeMax     = 1000
	listRestartsMax = 2
	// ancestorBlocksMax is the number of blocks that may arrive between a page and its ancestor.
	ancestorBlocksMax = 100
)

var errListChanges = fmt.Errorf("%w: the list changes faster than its pages can be read", ErrUnavailable)

// PageRequest selects one page of a list. The zero value selects the first page at the default size.
type PageRequest struct {
	Limit int
	// Cursor is the NextCursor of the previous page.
	Cursor string
	// FromMs and ToMs, unless zero, bound the time of a list from the history. Both are inclusive.
	FromMs, ToMs uint64
	// IsOldestFirst reverses a list from the history. Keep it for every page.
	IsOldestFirst bool
	// ancestor, unless zero, is a block that must be on the chain of the page.
	ancestor ledger.BlockRef
}

func (p PageRequest) encodeQuery() url.Values {
	query := setQuery(setQuery(url.Values{}, "limit", p.Limit), "cursor", p.Cursor)
	if p.IsOldestFirst {
		query.Set("sort", "oldest")
	}
	return setQuery(setQuery(query, "from_ms", p.FromMs), "to_ms", p.ToMs)
}

// setQuery sets a parameter unless value is the zero value, and returns query.
func setQuery[T comparable](query url.Values, name string, value T) url.Values {
	if value != *new(T) {
		query.Set(name, fmt.Sprint(value))
	}
	return query
}

// CollectPages joins the pages of a list into one of at most itemCountMax items. Its NextCursor is empty if the list ended.
//
// The result has the block of its first page, and is stale or incomplete if any page is. A replacement moves an open order
// to the first page, so that list starts again if a block arrives between two pages. If that keeps happening, the result
// is stale: it has every open order, but may have some that have since traded or closed. If more orders have moved than
// one page holds, or a fork replaces the block of a page, it returns ErrUnavailable. So does a history list if a fork
// replaces its first block while the cursor is among records that are not final.
func CollectPages[T any](itemCountMax int, list func(PageRequest) (*api.Page[T], error)) (*api.Page[T], error) {
	if itemCountMax < 1 {
		return nil, fmt.Errorf("the item limit is %d, expected at least 1", itemCountMax)
	}
	collected := &api.Page[T]{Items: []T{}}
	interruptionCount, forkCount := 0, 0
	// newestCursor follows the item that was the newest before the last restart.
	var newestCursor string
	for len(collected.Items) < itemCountMax {
		page, err := list(PageRequest{
			Limit: min(itemCountMax-len(collected.Items), pageSizeMax), Cursor: collected.NextCursor, ancestor: getRequiredAncestor(collected),
		})
		switch {
		case errors.Is(err, errListChanges) && collected.TotalCount != nil && max(forkCount, interruptionCount) < listRestartsMax:
			collected, forkCount = &api.Page[T]{Items: []T{}}, forkCount+1
			continue
		case err != nil:
			return nil, err
		case collected.NextCursor == "":
		case page.TotalCount != nil && page.BlockHash != collected.BlockHash:
			if interruptionCount++; interruptionCount == listRestartsMax {
				list = requireOneChain(list)
				newest, err := list(PageRequest{Limit: 1})
				if err != nil || newest.NextCursor == "" {
					return newest, err
				}
				newestCursor = newest.NextCursor
			}
			if interruptionCount <= listRestartsMax {
				collected = &api.Page[T]{Items: []T{}}
				continue
			}
			fallthrough
		default:
			collected.Stale = collected.Stale || page.Stale
			page.AsOf = collected.AsOf
			if earlier := collected.History; earlier != nil &&
				(!earlier.Complete || (earlier.Pruned && page.History != nil && page.History.Complete && !page.History.Pruned)) {
				page.History = collected.History
			}
		}
		page.Items = append(collected.Items, page.Items...)
		collected = page
		if page.NextCursor == "" {
			break
		}
	}
	if interruptionCount > listRestartsMax {
		return addMovedItems(collected, itemCountMax, newestCursor, list)
	}
	return collected, nil
}

// getRequiredAncestor returns page's block if page ends with a history record that is not final, and otherwise zero.
// A cursor is an index in a block, so after a fork the next page would repeat some records and omit others.
func getRequiredAncestor[T any](page *api.Page[T]) ledger.BlockRef {
	if len(page.Items) == 0 || getRecordHeight(page.Items[len(page.Items)-1]) <= page.FinalHeight {
		return ledger.BlockRef{}
	}
	return getBlockRef(page.AsOf)
}

// getRecordHeight returns the height by which a history list sorts item, or 0 for an item of another list.
func getRecordHeight(item any) uint64 {
	switch record := item.(type) {
	case api.Trade:
		return record.Height
	case api.Fill:
		return record.Height
	case api.Deposit:
		return record.Height
	case api.TokenTransfer:
		return record.Height
	case api.Rejection:
		return record.Height
	case api.Payout:
		return record.Cause.Height
	case api.Order:
		if record.Closed != nil {
			return record.Closed.Height
		}
	}
	return 0
}

// readPage is readState for a page whose chain must contain ancestor, unless that is zero.
func readPage[T any](ctx context.Context, c *Client, path string, query url.Values, ancestor ledger.BlockRef) (*api.Page[T], error) {
	page, err := readState[api.Page[T]](ctx, c, path, query)
	if nodepool.HasCode(err, api.CodeCursorExpired) {
		return nil, fmt.Errorf("%w: %w", errListChanges, err)
	}
	if err != nil {
		return nil, err
	}
	if err := c.checkAncestor(ctx, ancestor, getBlockRef(page.AsOf)); err != nil {
		return nil, err
	}
	return page, nil
}

// requireOneChain makes the block of each page the ancestor of the next request. Along one chain an open order moves only
// toward the first page. A fork, or a failover to a node that lags, can move it back behind a cursor.
func requireOneChain[T any](list func(PageRequest) (*api.Page[T], error)) func(PageRequest) (*api.Page[T], error) {
	var previous ledger.BlockRef
	return func(request PageRequest) (*api.Page[T], error) {
		request.ancestor = previous
		page, err := list(request)
		if err == nil {
			previous = getBlockRef(page.AsOf)
		}
		return page, err
	}
}

func getBlockRef(asOf api.AsOf) ledger.BlockRef {
	return ledger.BlockRef{Height: asOf.Height, Hash: asOf.BlockHash}
}

// checkAncestor returns an error unless ancestor is zero, or is block, or precedes block on its chain.
func (c *Client) checkAncestor(ctx context.Context, ancestor, block ledger.BlockRef) error {
	if ancestor == (ledger.BlockRef{}) || ancestor == block {
		return nil
	}
	recent, err := readState[api.Page[api.Block]](ctx, c.WithMinHeight(block.Height), "/v1/blocks", PageRequest{Limit: ancestorBlocksMax}.encodeQuery())
	if err != nil {
		return err
	}
	isListed := func(expected ledger.BlockRef) bool {
		return slices.ContainsFunc(recent.Items, func(listed api.Block) bool { return listed.BlockHash == expected.Hash })
	}
	if ancestor.Height >= block.Height || !isListed(ancestor) || !isListed(block) {
		return fmt.Errorf("%w: a fork or a lagging node has changed the list between two pages; read it again", ErrUnavailable)
	}
	return nil
}

// addMovedItems reads the first page again, and merges it into collected.
func addMovedItems[T any](
	collected *api.Page[T], itemCountMax int, newestCursor string, list func(PageRequest) (*api.Page[T], error),
) (*api.Page[T], error) {
	if collected.Stale = true; collected.NextCursor != "" {
		return collected, nil
	}
	first, err := list(PageRequest{Limit: pageSizeMax})
	if err != nil {
		return nil, err
	}
	getKey := func(item T) string {
		if order, isOrder := any(item).(api.Order); isOrder {
			return fmt.Sprint(order.ID)
		}
		return fmt.Sprint(item)
	}
	isOnFirstPage := map[string]bool{}
	for _, item := range first.Items {
		isOnFirstPage[getKey(item)] = true
	}
	hasAllMoved := first.NextCursor == ""
	if !hasAllMoved {
		// Every moved item precedes the newest one that has not moved.
		unmoved, err := list(PageRequest{Limit: 1, Cursor: newestCursor})
		if err != nil {
			return nil, err
		}
		hasAllMoved = len(unmoved.Items) == 1 && isOnFirstPage[getKey(unmoved.Items[0])]
	}
	collected.Items = slices.Concat(first.Items, slices.DeleteFunc(collected.Items, func(item T) bool { return isOnFirstPage[getKey(item)] }))
	// A list function that does not pass its PageRequest on to ListOrders has only this check against a fork.
	isShort := first.TotalCount != nil && len(collected.Items) < *first.TotalCount
	if !hasAllMoved || isShort || len(collected.Items) > itemCountMax {
		return nil, errListChanges
	}
	return collected, nil
}
