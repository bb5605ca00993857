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

// accountTableAgeMs bounds the time for which clients can make the ledger copy its accounts, with its mutex held.
const accountTableAgeMs = ledger.DefaultIntervalMs

// newAccountTableHandler serves this replica's accounts, from which a gateway continues with the blocks.
// It encodes them at most once in the blocks of accountTableAgeMs, unless a fork replaces their block.
func (q queryRoutes) newAccountTableHandler(blocks blockserver.Routes) http.HandlerFunc {
	var mutex sync.Mutex
	var cachedBlock ledger.BlockRef
	var cached []byte
	encodeTable := func(ctx context.Context) ([]byte, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if !q.isRecentBlock(cachedBlock) {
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

func (q queryRoutes) isRecentBlock(block ledger.BlockRef) bool {
	tip := q.feed.GetTip()
	if tip.GetHead().Height-block.Height >= q.genesis.Profile.CountBlocks(accountTableAgeMs) {
		return false
	}
	hash, err := q.describeChain(tip).FindHash(block.Height)
	return err == nil && hash == block.Hash
}
