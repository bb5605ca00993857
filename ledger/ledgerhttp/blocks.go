package ledgerhttp

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// FollowBlocks implements ledger.Client. The time that handle takes does not count as idle time.
func (c *Client) FollowBlocks(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error {
	path := fmt.Sprintf("/v1/blocks?from=%d&format=%s&%s", fromHeight, ledgerapi.FormatCompressed, ledgerapi.WholeDifferencesParameter)
	return followStream(ctx, c, path, new(ledgerapi.StreamDecoder).DecodeBlock, handle)
}

// FollowBlockRange is ledger.FollowBlockRange on c.
func (c *Client) FollowBlockRange(
	ctx context.Context, firstHeight, lastHeight uint64, handle func(header *ledger.Header, encoded []byte) error,
) error {
	return ledger.FollowBlockRange(ctx, c, firstHeight, lastHeight, handle)
}

// FollowShards implements shard.Source.
func (c *Client) FollowShards(ctx context.Context, fromHeight uint64, keys []*ledger.PrivateKey, handle func(shard.Update) error) error {
	path := fmt.Sprintf("/v1/blocks?from=%d&format=%s&%s&%s&%s", fromHeight, ledgerapi.FormatShards,
		ledgerapi.DifferencesParameter, ledgerapi.WholeDifferencesParameter, ledgerapi.RegionalShardsParameter)
	return followStream(WithSigningKeys(ctx, keys), c, path, new(ledgerapi.StreamDecoder).DecodeUpdate, handle)
}

// FetchShards implements shard.Source.
func (c *Client) FetchShards(ctx context.Context, request shard.Request, keys []*ledger.PrivateKey, handle func(shard.Update) error) error {
	query := url.Values{"format": {ledgerapi.FormatCompressed}}
	if !request.Block.Hash.IsZero() {
		query.Set("hash", request.Block.Hash.String())
	}
	for _, index := range request.Indexes {
		query.Set("format", ledgerapi.FormatShards)
		query.Add("index", strconv.Itoa(index))
	}
	return c.fetchUpdates(WithSigningKeys(ctx, keys), request.Block.Height, query, handle)
}

// GetBlock returns the encoded block at height, or ErrNotFound.
func (c *Client) GetBlock(ctx context.Context, height uint64) (encoded []byte, err error) {
	err = c.fetchUpdates(ctx, height, url.Values{"format": {ledgerapi.FormatCompressed}}, func(update shard.Update) error {
		if encoded = update.Block; encoded == nil {
			return fmt.Errorf("the ledger sent a shard of block %d, expected the whole block", height)
		}
		return nil
	})
	return encoded, err
}

// fetchUpdates calls handle at least once, and at most once for each index of query, unless it returns an error.
func (c *Client) fetchUpdates(ctx context.Context, height uint64, query url.Values, handle func(shard.Update) error) error {
	return c.runDownload(ctx, fmt.Sprintf("/v1/blocks/%d?%s", height, query.Encode()), func(source *download) error {
		if source.response.Header.Get("Content-Type") != ledgerapi.FramesContentType {
			// A ledger of an earlier release ignores the query.
			encoded, err := io.ReadAll(http.MaxBytesReader(nil, io.NopCloser(source.input), ledgerapi.EncodedBlockBytesMax))
			if err != nil {
				return fmt.Errorf("read block %d (at most %d bytes): %w", height, ledgerapi.EncodedBlockBytesMax, err)
			}
			return handle(shard.Update{Block: encoded})
		}
		frameCount, frameCountMax := 0, max(1, len(query["index"]))
		err := readFrames(source, ledgerapi.Frame.DecodeUpdate, func(update shard.Update) error {
			if frameCount++; frameCount > frameCountMax {
				return fmt.Errorf("the ledger sent more than the %d requested frames of block %d", frameCountMax, height)
			}
			return handle(update)
		})
		if err == nil && frameCount == 0 {
			return fmt.Errorf("read block %d: %w", height, io.ErrUnexpectedEOF)
		}
		return err
	})
}
