package server

import (
	"github.com/danielgtaylor/huma/v2"

	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The inputs that operations share are exported because huma skips unexported embedded fields.

// HeightInput is the parameter of every read of the exchange.
type HeightInput struct {
	MinHeight uint64 `query:"min_height" doc:"Wait up to 5 seconds for a response that reflects this block."`
}

// PageInput selects a page of a list.
type PageInput struct {
	HeightInput
	Limit  int    `query:"limit" default:"100" minimum:"1" maximum:"1000"`
	Cursor Cursor `query:"cursor" doc:"The next_cursor of the previous page, from any node."`
	// startStatus is the node's status when the request arrived, or nil.
	startStatus *NodeStatus
}

func (p *PageInput) setStartStatus(status NodeStatus) { p.startStatus = &status }

func (p *PageInput) getExtraCost() int { return p.Limit / itemsPerCost }

// timeMsMax is the end of the year 9999, as in the tags of TimeInput.
const timeMsMax = 253402300799999

// TimeInput selects a period.
type TimeInput struct {
	FromMs uint64 `query:"from_ms" maximum:"253402300799999" doc:"The earliest time, inclusive."`
	ToMs   uint64 `query:"to_ms" maximum:"253402300799999" default:"253402300799999" doc:"The latest time, inclusive."`
}

// Resolve implements huma.Resolver.
func (t *TimeInput) Resolve(huma.Context) []error {
	if t.FromMs > t.ToMs {
		return []error{&huma.ErrorDetail{Location: "query.from_ms", Message: "expected at most to_ms"}}
	}
	return nil
}

// ListInput selects a page of a list that is ordered by time.
type ListInput struct {
	PageInput
	TimeInput
	Sort string `query:"sort" default:"newest" enum:"newest,oldest" doc:"Which items come first. Keep it for every page."`
}

func (l *ListInput) isAscending() bool { return l.Sort == "oldest" }

// buildQuery returns the query for records of class.
func (l *ListInput) buildQuery(view *history.View, class history.Class) history.PageQuery {
	query := history.PageQuery{Before: history.Newest, IsAscending: l.isAscending(), CountMax: l.Limit}
	if l.FromMs > 0 {
		query.From = history.Position{Height: view.FindFirstHeightAt(class, l.FromMs)}
	}
	if l.ToMs < timeMsMax {
		query.Before = history.Position{Height: view.FindFirstHeightAt(class, l.ToMs+1)}
	}
	if l.Cursor.isSet {
		query.Advance(history.Position{Height: l.Cursor.key, Index: l.Cursor.index})
	}
	return query
}

// AddressInput names an account.
type AddressInput struct {
	Address ledger.Address `path:"address"`
}

// MarketInput names a market.
type MarketInput struct {
	Market string `path:"market" example:"KAL-COIN"`
}

func (s *Server) parseMarket(symbol string) (protocol.MarketID, error) {
	return render.ParseMarket(s.getCatalog(), symbol)
}

// parseMarketFilter returns protocol.AllMarkets for an empty symbol.
func (s *Server) parseMarketFilter(symbol string) (protocol.MarketID, error) {
	if symbol == "" {
		return protocol.AllMarkets, nil
	}
	return s.parseMarket(symbol)
}
