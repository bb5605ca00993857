package server

import (
	"context"
	"encoding/json"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/protocol"
)

const cachedBooksMax = 64

// bookKey determines a response completely, so no cached book is ever invalidated.
type bookKey struct {
	asOf   api.AsOf
	market protocol.MarketID
	depth  int
}

// encodedBook is an api.Book in JSON.
type encodedBook []byte

func (b encodedBook) getEncoded() []byte { return b }

type bookInput struct {
	HeightInput
	MarketInput
	Depth int `query:"depth" default:"50" minimum:"1" maximum:"1000" doc:"The number of levels on each side."`
}

func (b *bookInput) getExtraCost() int { return b.Depth / (2 * itemsPerCost) }

// getBook encodes each book once for each block. A cache hit does not wait for the next block's application.
func (s *Server) getBook(_ context.Context, input *bookInput) (encodedBook, error) {
	market, err := s.parseMarket(input.Market)
	if err != nil {
		return nil, err
	}
	if status, err := s.getServingStatus(); err == nil && status.Head.Height >= input.MinHeight {
		if cached, found := s.books.Get(bookKey{status.newAsOf(status.Head, status.Final.Height), market, input.Depth}); found {
			return cached, nil
		}
	}
	depth, asOf, err := s.readDepth(input.MinHeight, market, input.Depth)
	if err != nil {
		return nil, err
	}
	renderer := s.newRenderer(asOf)
	book := api.Book{AsOf: asOf, Market: renderer.FormatMarket(market), Levels: renderer.RenderLevels(market, depth)}
	encoded, err := json.Marshal(book)
	if err == nil {
		s.books.Add(bookKey{asOf, market, input.Depth}, encoded)
	}
	return encoded, err
}

func (s *Server) readDepth(minHeight uint64, market protocol.MarketID, levelCountMax int) (render.Depth, api.AsOf, error) {
	return readState(s, minHeight, func(state *exchange.State) render.Depth {
		return render.CopyDepth(state, market, levelCountMax)
	})
}
