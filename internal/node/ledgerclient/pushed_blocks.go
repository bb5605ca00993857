package ledgerclient

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// In a push, the recipient writes its first height that is not final, as 8 big-endian bytes. The sender writes a frame with each
// header from the ledger's head down to that height, and then one with each final block from that height up.
//
// The sender may be anybody, and the producer has also signed the blocks that a recovery abandoned. An abandoned branch never
// grows, so the recipient takes only ancestors of a head that is dated now.

const (
	// pushedHeadAgeMax covers a block interval and the offset between the clocks of the ledger and the recipient.
	pushedHeadAgeMax = 30 * time.Second
	// pushedHeadersMax bounds the recipient's hashes to 32 MiB.
	pushedHeadersMax = 1 << 20
	// pushTimeout bounds one push. The next continues from the recipient's new height.
	pushTimeout      = 2 * time.Minute
	pushPollInterval = 10 * time.Millisecond
)

// PushBlocks sends the final blocks that the node at the other end of connection lacks to its ReceivePushedBlocks.
func (c *Client) PushBlocks(ctx context.Context, connection net.Conn) error {
	var firstHeight uint64
	if err := errors.Join(connection.SetDeadline(time.Now().Add(pushTimeout)), binary.Read(connection, binary.BigEndian, &firstHeight)); err != nil {
		return err
	}
	heads, err := c.GetHeads(ctx, math.MaxInt64)
	if err != nil || len(heads.Headers) != ledgerapi.SignedHeadsMax {
		return err
	}
	final, err := ledger.DecodeHeader(heads.Headers[0])
	if err != nil || final.Height < firstHeight {
		return err
	}
	for headers, lowestHeight := heads.Headers, final.Height; ; {
		var frames []byte
		for _, header := range slices.Backward(headers) {
			frames = peer.AppendFrame(frames, header)
		}
		if _, err := connection.Write(frames); err != nil {
			return err
		}
		count := min(lowestHeight-firstHeight, ledgerapi.HeaderPageLengthMax)
		if lowestHeight -= count; count == 0 {
			break
		}
		pageHeight := lowestHeight
		headers, err = CallFirst(ctx, c, func(ctx context.Context, endpoint ledgerapi.Client) ([][]byte, error) {
			return endpoint.ListHeaders(ctx, pageHeight, int(count))
		})
		if err != nil {
			return err
		}
	}
	for height := firstHeight; height <= final.Height; height++ {
		encoded, err := c.GetBlock(ctx, height)
		if err != nil {
			return err
		}
		if _, err := connection.Write(peer.AppendFrame(nil, encoded)); err != nil {
			return err
		}
	}
	return nil
}

// AcceptsPushedBlocks reports whether no push is in progress, and no endpoint has answered for the time that IsLedgerUnreachable
// requires. The blocks of an EVM chain are signed by each node's own deriver.
func (f *Follower) AcceptsPushedBlocks() bool {
	return !f.config.ChainID.IsEVM() && !f.isReceivingPush.Load() && f.IsLedgerUnreachable() &&
		time.Since(f.startTime) > silentProbesMax*f.config.ProbeInterval
}

// ReceivePushedBlocks delivers the blocks of a Client's PushBlocks, until another source is ahead of them.
func (f *Follower) ReceivePushedBlocks(ctx context.Context, connection net.Conn) error {
	if !f.isReceivingPush.CompareAndSwap(false, true) {
		return errors.New("another push is in progress")
	}
	defer f.isReceivingPush.Store(false)
	ctx, cancel := context.WithTimeout(ctx, pushTimeout)
	defer cancel()
	firstHeight := f.GetHeights().Final + 1
	if err := errors.Join(connection.SetDeadline(time.Now().Add(pushTimeout)), binary.Write(connection, binary.BigEndian, firstHeight)); err != nil {
		return err
	}
	hashes, err := f.readPushedHashes(connection, firstHeight)
	if err != nil {
		return err
	}
	for offset, expected := range hashes[:max(0, len(hashes)-ledger.FinalityDepth)] {
		height := firstHeight + uint64(offset)
		encoded, err := peer.ReadFrame(connection, ledgerapi.EncodedBlockBytesMax)
		if err != nil || f.GetHeights().Final >= height {
			return err
		}
		if header, err := ledger.DecodeHeader(encoded); err != nil || header.ComputeHash(f.config.ChainID) != expected {
			return errors.Join(fmt.Errorf("pushed block %d does not have the expected hash %s", height, expected), err)
		}
		if err := f.offerPushedBlock(ctx, encoded); err != nil {
			return err
		}
	}
	return nil
}

// readPushedHashes returns the hashes of the blocks from firstHeight up to a current head.
func (f *Follower) readPushedHashes(connection io.Reader, firstHeight uint64) (hashes []ledger.Hash, _ error) {
	encoded, err := peer.ReadFrame(connection, ledger.SignedHeaderBytesMax)
	if err != nil {
		return nil, err
	}
	header, err := f.config.Verifier.VerifyHeader(encoded)
	if err != nil {
		return nil, err
	}
	if headTime := time.UnixMilli(int64(header.TimestampMs)); headTime.Before(f.startTime) || time.Since(headTime).Abs() > pushedHeadAgeMax {
		return nil, fmt.Errorf("the pushed head is dated %s, expected a time after the node's start and within %s of now", headTime, pushedHeadAgeMax)
	}
	if epochMin := max(f.GetHeights().Epoch, f.config.GetView().EpochMin); header.GetEpoch() < epochMin {
		return nil, fmt.Errorf("the pushed head has epoch %d, expected at least %d", header.GetEpoch(), epochMin)
	}
	if header.Height < firstHeight || header.Height-firstHeight >= pushedHeadersMax {
		return nil, fmt.Errorf("the pushed head has height %d, expected one of the %d from %d on", header.Height, pushedHeadersMax, firstHeight)
	}
	hashes = append(hashes, header.ComputeHash(f.config.ChainID))
	for range header.Height - firstHeight {
		expected := header.Parent
		if encoded, err = peer.ReadFrame(connection, ledger.SignedHeaderBytesMax); err != nil {
			return nil, err
		}
		if header, err = ledger.DecodeHeader(encoded); err != nil || header.ComputeHash(f.config.ChainID) != expected {
			return nil, errors.Join(fmt.Errorf("a pushed header does not have the expected hash %s", expected), err)
		}
		hashes = append(hashes, expected)
	}
	slices.Reverse(hashes)
	return hashes, nil
}

// offerPushedBlock polls, because heightSignal wakes only one goroutine, which must be the stream's.
func (f *Follower) offerPushedBlock(ctx context.Context, encoded []byte) (err error) {
	for {
		f.runStep(func() { err = f.engine.HandlePushedBlock(encoded) })
		if !errors.Is(err, delivery.ErrHeightNotOpen) || !wait.Sleep(ctx, pushPollInterval) {
			return err
		}
	}
}
