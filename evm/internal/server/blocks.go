package server

import (
	"cmp"
	"io"
	"math"
	"net/http"
	"strconv"
	"time"

	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func (s *server) getBlock(request *http.Request) (encoded []byte, err error) {
	height, err := parseHeight("height", request.PathValue("height"))
	if err != nil {
		return nil, err
	}
	hashText := request.URL.Query().Get("hash")
	err = s.store.Read(func(view *store.View) {
		if hashText == "" || hashText == view.GetBlockHash(height).String() {
			encoded = view.GetBlock(height)
		}
	})
	if err == nil && encoded == nil {
		return nil, newNotFound("block %d is not in the derived chain, which starts at height %d", height, s.store.Deployment.Start.Height)
	}
	return encoded, err
}

// getHeads returns the signed headers that end at the requested height, or at the head if that is lower.
func (s *server) getHeads(request *http.Request) (heads ledgerapi.SignedHeads, err error) {
	lastHeight, err := parseHeight("height", cmp.Or(request.URL.Query().Get("height"), strconv.FormatUint(math.MaxUint64, 10)))
	if err != nil {
		return heads, err
	}
	err = s.store.Read(func(view *store.View) {
		lastHeight = min(lastHeight, view.Head.Height)
		for height := s.store.ComputeFinalHeight(lastHeight); height <= lastHeight; height++ {
			heads.Headers = append(heads.Headers, ledger.TrimSignedHeader(view.GetBlock(height)))
		}
	})
	if err == nil && len(heads.Headers) == 0 {
		return heads, newNotFound("block %d is not in the derived chain, which starts at height %d", lastHeight, s.store.Deployment.Start.Height)
	}
	return heads, err
}

// cursor is the position of one block stream.
type cursor struct {
	nextHeight uint64
	// sent holds the last blocks before nextHeight, of which a branch can replace all.
	sent []ledger.BlockRef
}

// takeUpdate returns the next block, which after a reorg is the first replaced one, or a keepalive at the head.
func (c *cursor) takeUpdate(view *store.View) ledger.BlockUpdate {
	for index, block := range c.sent {
		if view.GetBlockHash(block.Height) != block.Hash {
			c.nextHeight, c.sent = block.Height, c.sent[:index]
			break
		}
	}
	update := ledger.BlockUpdate{HeadHeight: view.Head.Height, Encoded: view.GetBlock(c.nextHeight)}
	if update.Encoded != nil {
		c.sent = append(c.sent[max(0, len(c.sent)+1-ledger.FinalityDepth):], ledger.BlockRef{Height: c.nextHeight, Hash: view.GetBlockHash(c.nextHeight)})
		c.nextHeight++
	}
	return update
}

// skipKnownBlocks starts after the block with hashText, if that is one of the last three.
func (c *cursor) skipKnownBlocks(view *store.View, finalHeight uint64, hashText string) {
	var known []ledger.BlockRef
	for height := finalHeight; height <= view.Head.Height; height++ {
		known = append(known, ledger.BlockRef{Height: height, Hash: view.GetBlockHash(height)})
		if known[len(known)-1].Hash.String() == hashText && height >= c.nextHeight {
			c.nextHeight, c.sent = height+1, known[1:]
		}
	}
}

// serveStream answers GET /v1/blocks. Every format allows whole blocks, and a deriver runs beside its nodes, so it sends only those.
func (s *server) serveStream(writer http.ResponseWriter, request *http.Request) {
	fromHeight, err := parseHeight("from", cmp.Or(request.URL.Query().Get("from"), "0"))
	position := cursor{nextHeight: max(fromHeight, s.store.Deployment.Start.Height)}
	if err == nil {
		err = s.store.Read(func(view *store.View) {
			position.skipKnownBlocks(view, s.store.ComputeFinalHeight(view.Head.Height), request.URL.Query().Get("after"))
		})
	}
	if err != nil {
		writeError(writer, err)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	// A stream has no normal end, so its client treats any end as an error and reconnects.
	for isKeepaliveDue := true; request.Method != http.MethodHead && request.Context().Err() == nil; {
		_, headChanged := s.store.GetHead()
		var update ledger.BlockUpdate
		if s.store.Read(func(view *store.View) { update = position.takeUpdate(view) }) != nil {
			return
		}
		if update.Encoded == nil && !isKeepaliveDue {
			select {
			case <-time.After(ledgerapi.KeepaliveInterval):
				isKeepaliveDue = true
			case <-headChanged:
			case <-request.Context().Done():
			}
			continue
		}
		isKeepaliveDue = false
		writeFrame := func(output io.Writer) error { return ledgerapi.WriteFrame(output, update) }
		if s.downloads.WriteDownload(writer, request.RemoteAddr, len(update.Encoded), writeFrame) != nil {
			return
		}
	}
}
