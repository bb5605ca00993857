package evmrpc

import (
	"context"
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/ledger"
)

// The tags that name a block in place of its number.
const (
	TagLatest    = "latest"
	TagFinalized = "finalized"
	TagPending   = "pending"
)

var (
	// ErrNotFound means that the endpoint has no such block or receipt. It may have one later.
	ErrNotFound = errors.New("not found at the EVM endpoint")
	// ErrNotFinalized means that a reorg can still remove a transaction.
	ErrNotFinalized = errors.New("not in a finalized block")
)

// CheckChain returns an error unless the endpoint serves the EVM chain that chainID names.
func (c *Client) CheckChain(ctx context.Context, chainID ledger.ChainID) error {
	var actual Quantity
	if err := c.Call(ctx, &actual, "eth_chainId"); err != nil {
		return err
	}
	if expected := chainID.GetEVMChainNumber(); uint64(actual) != expected {
		return fmt.Errorf("the EVM endpoint serves chain %d, but the exchange settles on chain %d", actual, expected)
	}
	return nil
}

func getOptional[T any](ctx context.Context, c *Client, description, method string, parameters ...any) (result *T, err error) {
	if err = c.Call(ctx, &result, method, parameters...); err == nil && result == nil {
		err = fmt.Errorf("%s %v is %w", description, parameters[0], ErrNotFound)
	}
	return result, err
}

// GetHeader returns the canonical block with number.
func (c *Client) GetHeader(ctx context.Context, number uint64) (*Header, error) {
	return getOptional[Header](ctx, c, "block", "eth_getBlockByNumber", Quantity(number), false)
}

// GetTaggedHeader returns the block with TagLatest or TagFinalized.
func (c *Client) GetTaggedHeader(ctx context.Context, tag string) (*Header, error) {
	return getOptional[Header](ctx, c, "block", "eth_getBlockByNumber", tag, false)
}

// GetReceipt returns the receipt of the transaction with hash, which a reorg may still remove.
func (c *Client) GetReceipt(ctx context.Context, hash Hash) (*Receipt, error) {
	return getOptional[Receipt](ctx, c, "transaction", "eth_getTransactionReceipt", hash)
}

// GetFinalizedReceipt is GetReceipt with the header of the block, and returns ErrNotFinalized while that block can be replaced.
func (c *Client) GetFinalizedReceipt(ctx context.Context, hash Hash) (*Receipt, *Header, error) {
	receipt, err := c.GetReceipt(ctx, hash)
	if err != nil {
		return nil, nil, err
	}
	finalized, err := c.GetTaggedHeader(ctx, TagFinalized)
	if err != nil {
		return nil, nil, err
	}
	if receipt.BlockNumber <= finalized.Number {
		// This read comes last, because a reorg may have replaced the receipt's block before its height was finalized.
		header, err := c.GetHeader(ctx, uint64(receipt.BlockNumber))
		if err != nil || header.Hash == receipt.BlockHash {
			return receipt, header, err
		}
	}
	return nil, nil, fmt.Errorf("transaction %s is %w", hash, ErrNotFinalized)
}

// CallContract runs input on contract in the state of the block with tag, and returns the output.
func (c *Client) CallContract(ctx context.Context, contract ledger.Address, input []byte, tag string) (output Data, err error) {
	err = c.Call(ctx, &output, "eth_call", map[string]Data{"to": contract[:], "data": input}, tag)
	return output, err
}

// ConvertAddressToTopic returns the topic of an indexed address.
func ConvertAddressToTopic(address ledger.Address) (topic Hash) {
	copy(topic[len(topic)-len(address):], address[:])
	return topic
}

// ConvertToAddress returns the address of an indexed topic.
func (h Hash) ConvertToAddress() ledger.Address { return ledger.Address(h[len(h)-ledger.AddressSize:]) }
