package follower

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/ethereum/go-ethereum/trie"
)

// transactionTypeMax is the bound of EIP-2718, which keeps a type apart from the first byte of a legacy receipt.
const transactionTypeMax = 0x7f

// ErrReceiptsRoot means that an endpoint has altered a block's receipts, or that the chain encodes them in another way.
var ErrReceiptsRoot = errors.New("the receipts do not match the header")

// receiptList gives a receipt of any type the envelope of EIP-2718 and Ethereum's four fields. go-ethereum encodes only the
// types that it knows, so one transaction of a newer type would stop every deriver. A wrong guess only fails the root's check.
type receiptList struct{ types.Receipts }

func (l receiptList) EncodeIndex(index int, output *bytes.Buffer) {
	untyped := *l.Receipts[index]
	if untyped.Type != types.LegacyTxType && untyped.Type <= transactionTypeMax {
		output.WriteByte(untyped.Type)
		untyped.Type = types.LegacyTxType
	}
	types.Receipts{&untyped}.EncodeIndex(0, output)
}

// FetchReceipts returns the receipts of header's block, after checking them against its receipts root.
func FetchReceipts(ctx context.Context, endpoint Endpoint, header *types.Header) ([]*types.Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	receipts, err := endpoint.BlockReceipts(ctx, rpc.BlockNumberOrHashWithHash(header.Hash(), false))
	if err != nil {
		return nil, fmt.Errorf("fetch the receipts of block %d: %w", header.Number, err)
	}
	if slices.ContainsFunc(receipts, func(receipt *types.Receipt) bool { return receipt == nil || slices.Contains(receipt.Logs, nil) }) {
		return nil, fmt.Errorf("a receipt or a log of block %d is null", header.Number)
	}
	if root := types.DeriveSha(receiptList{receipts}, trie.NewStackTrie(nil)); root != header.ReceiptHash {
		return nil, fmt.Errorf("%w: those of block %d have root %s, expected %s", ErrReceiptsRoot, header.Number, root, header.ReceiptHash)
	}
	return receipts, nil
}
