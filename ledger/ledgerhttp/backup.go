package ledgerhttp

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// DownloadChain passes a consistent copy of a replica's stored chain to read. It needs the ledger's producer key.
func (c *Client) DownloadChain(ctx context.Context, chainID ledger.ChainID, producer *ledger.PrivateKey, read func(io.Reader) error) error {
	timeMs := uint64(time.Now().UnixMilli())
	signature := producer.Sign(ledgerapi.ComputeBackupDigest(chainID, timeMs))
	return c.runDownload(ctx, fmt.Sprintf("%s?time_ms=%d&signature=%x", ledgerapi.BackupPath, timeMs, signature[:]), func(source *download) error {
		return read(source.input)
	})
}
