package ledgerload

import (
	"context"
	"errors"
	"sync"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

var errHeadReached = errors.New("the download has reached the head")

// DownloadResult counts what all downloads received.
type DownloadResult struct {
	// BlockBytes is the size of the blocks after decompression.
	BlockBytes int `json:"block_bytes"`
	BlockCount int `json:"block_count"`
	// ChainCount counts the downloads that reached the head.
	ChainCount int `json:"chain_count"`
	RequestFailures
}

// RunDownloads makes connectionCount clients download the chain from block 0 until ctx ends. One that reaches the
// head follows it if followsHead is set, and otherwise starts again.
func RunDownloads(ctx context.Context, ledgerURLs []string, connectionCount int, followsHead bool) (result DownloadResult, _ error) {
	clients, err := newClients(ledgerURLs, connectionCount)
	if err != nil {
		return result, err
	}
	var mutex sync.Mutex
	countBlock := func(update ledger.BlockUpdate) error {
		header, err := ledger.DecodeHeader(update.Encoded)
		mutex.Lock()
		defer mutex.Unlock()
		result.BlockBytes += len(update.Encoded)
		result.BlockCount++
		if err == nil && !followsHead && header.Height == update.HeadHeight {
			result.ChainCount++
			return errHeadReached
		}
		return err
	}
	repeatOnEach(ctx, clients, func(client *ledgerhttp.Client) error {
		err := client.FollowBlocks(ctx, 0, countBlock)
		if errors.Is(err, errHeadReached) {
			return nil
		}
		mutex.Lock()
		defer mutex.Unlock()
		result.recordFailure(ctx, err)
		return err
	})
	return result, nil
}
