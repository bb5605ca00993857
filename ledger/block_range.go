package ledger

import (
	"context"
	"errors"
)

var errLastBlockReached = errors.New("last block reached")

// BlockFollower is the part of a Client that streams blocks.
type BlockFollower interface {
	FollowBlocks(ctx context.Context, fromHeight uint64, handle func(BlockUpdate) error) error
}

// FollowBlockRange is client.FollowBlocks up to the first block at lastHeight, after which it returns nil.
func FollowBlockRange(
	ctx context.Context, client BlockFollower, firstHeight, lastHeight uint64, handle func(header *Header, encoded []byte) error,
) error {
	if firstHeight > lastHeight {
		return nil
	}
	err := client.FollowBlocks(ctx, firstHeight, func(update BlockUpdate) error {
		header, err := DecodeHeader(update.Encoded)
		if err != nil {
			return err
		}
		if err := handle(&header, update.Encoded); err != nil || header.Height < lastHeight {
			return err
		}
		return errLastBlockReached
	})
	if errors.Is(err, errLastBlockReached) {
		return nil
	}
	return err
}
