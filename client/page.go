package client

import (
	"fmt"
	"net/url"

	"github.com/kaldera-market/kaldera/api"
)

const (
	pageSizeMax     = 1000
	listRestartsMax = 10
)

// PageRequest selects one page of a list. The zero value selects the first page at the default size.
type PageRequest struct {
	Limit int
	// Cursor is the NextCursor of the previous page.
	Cursor string
}

func (p PageRequest) encodeQuery() url.Values {
	return setQuery(setQuery(url.Values{}, "limit", p.Limit), "cursor", p.Cursor)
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
// Open orders come from one block: it starts again if a block arrives between two pages, because a replacement moves an
// order to the first page. Any other list has the block of its first page, and is stale or incomplete if any page is.
func CollectPages[T any](itemCountMax int, list func(PageRequest) (*api.Page[T], error)) (*api.Page[T], error) {
	if itemCountMax < 1 {
		return nil, fmt.Errorf("the item limit is %d, expected at least 1", itemCountMax)
	}
	collected := &api.Page[T]{Items: []T{}}
	for restartCount := 0; len(collected.Items) < itemCountMax; {
		page, err := list(PageRequest{
			Limit: min(itemCountMax-len(collected.Items), pageSizeMax), Cursor: collected.NextCursor,
		})
		switch {
		case err != nil:
			return nil, err
		case collected.NextCursor == "":
		case page.TotalCount != nil && page.BlockHash != collected.BlockHash:
			if restartCount++; restartCount > listRestartsMax {
				return nil, fmt.Errorf("%w: a new block interrupted the list %d times", ErrUnavailable, restartCount)
			}
			collected = &api.Page[T]{Items: []T{}}
			continue
		default:
			collected.Stale = collected.Stale || page.Stale
			page.AsOf = collected.AsOf
			if collected.History != nil && !collected.History.Complete {
				page.History = collected.History
			}
		}
		page.Items = append(collected.Items, page.Items...)
		collected = page
		if page.NextCursor == "" {
			break
		}
	}
	return collected, nil
}
