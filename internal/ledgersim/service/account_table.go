package service

import (
	"context"
	"net/http"
	"sync"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/blockserver"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/ledger"
)

// newAccountTableHandler serves this replica's accounts, from which a gateway continues with the blocks.
// It encodes them at most once for each block.
func (q queryRoutes) newAccountTableHandler(blocks blockserver.Routes) http.HandlerFunc {
	var mutex sync.Mutex
	var cachedBlock ledger.BlockRef
	var cached []byte
	encodeTable := func(ctx context.Context) ([]byte, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if cachedBlock != q.feed.GetTip().GetHead().Ref() {
			table, uncommitted, err := readLedger(&q.state, (*ledgersim.Ledger).CopyAccountTable)
			if uncommitted != nil {
				err = uncommitted.waitForCommit(ctx)
			}
			if err != nil {
				return nil, err
			}
			cachedBlock, cached = table.Block, table.Encode()
		}
		return cached, nil
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		encoded, err := encodeTable(request.Context())
		if err != nil {
			httpapi.WriteError(writer, err)
			return
		}
		blocks.ServeDownload(writer, request, encoded)
	}
}
