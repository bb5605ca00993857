package chaincheck

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kaldera-market/kaldera/evm/internal/follower"
	"github.com/kaldera-market/kaldera/internal/util/httpclient"
)

const (
	// responseBytesMax holds the receipts of a block of 500 million gas that has only logs.
	responseBytesMax = 1 << 30
	checkTimeout     = time.Minute
	// sampledBlocksMax bounds the search for blocks with receipts.
	sampledBlocksMax = 32
)

// testChainNumbers holds the chains whose coins have no value: BNB Smart Chain's testnet, two local chains, and Polygon's Amoy.
var (
	localChainNumbers = []uint64{1337, 31337}
	testChainNumbers  = slices.Concat([]uint64{97}, localChainNumbers, []uint64{80002})
)

// Connect returns a client of the WebSocket URL or Unix socket at address, and the id of its chain. It checks the
// encodings in up to sampleCount finalized blocks with receipts.
func Connect(ctx context.Context, address string, sampleCount int) (endpoint *ethclient.Client, chainNumber uint64, err error) {
	if address == "" || strings.HasPrefix(address, "http") {
		return nil, 0, errors.New("the EVM endpoint must be a ws:// or wss:// URL or a Unix socket, because HTTP has no subscriptions")
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	connection, err := rpc.DialOptions(ctx, address, rpc.WithWebsocketMessageSizeLimit(responseBytesMax))
	if err != nil {
		return nil, 0, fmt.Errorf("connect to the EVM endpoint: %w", httpclient.RedactError(err))
	}
	endpoint = ethclient.NewClient(connection)
	number, err := endpoint.ChainID(ctx)
	if err == nil && (!number.IsUint64() || !slices.Contains(testChainNumbers, number.Uint64())) {
		err = fmt.Errorf("its chain id is %d, expected one of the test networks %d: the contract has no external audit, so it must hold no coins of value", number, testChainNumbers)
	}
	if err == nil {
		err = checkFeatures(ctx, endpoint, sampleCount)
	}
	if err != nil {
		endpoint.Close()
		return nil, 0, fmt.Errorf("the EVM endpoint cannot serve a deriver: %w", err)
	}
	return endpoint, number.Uint64(), nil
}

// ConnectTo is Connect for an endpoint that must serve the chain expectedNumber.
func ConnectTo(ctx context.Context, address string, sampleCount int, expectedNumber uint64) (*ethclient.Client, error) {
	endpoint, number, err := Connect(ctx, address, sampleCount)
	if err == nil && number != expectedNumber {
		endpoint.Close()
		return nil, fmt.Errorf("the EVM endpoint has chain id %d, expected %d", number, expectedNumber)
	}
	return endpoint, err
}

func checkFeatures(ctx context.Context, endpoint *ethclient.Client, sampleCount int) error {
	latest, err := fetchHeader(ctx, endpoint, rpc.LatestBlockNumber)
	if err != nil {
		return err
	}
	finalized, err := fetchHeader(ctx, endpoint, rpc.FinalizedBlockNumber)
	switch {
	case err != nil:
		return err
	case latest.BaseFee == nil:
		return errors.New("its blocks have no base fee (EIP-1559)")
	case latest.GasLimit < params.MaxTxGas:
		return fmt.Errorf("its block gas limit is %d, but a batch needs a limit of %d", latest.GasLimit, params.MaxTxGas)
	}
	if _, err := endpoint.NonceAt(ctx, common.Address{}, big.NewInt(rpc.FinalizedBlockNumber.Int64())); err != nil {
		return fmt.Errorf("it has no state for the finalized block: %w", err)
	}
	if err := checkBlockHashHistory(ctx, endpoint, latest); err != nil {
		return err
	}
	if err := checkReceipts(ctx, endpoint, finalized, sampleCount); err != nil {
		return err
	}
	return checkSubscriptions(ctx, endpoint)
}

// fetchHeader refuses a header whose hash the deriver would compute differently.
func fetchHeader(ctx context.Context, endpoint *ethclient.Client, number rpc.BlockNumber) (*types.Header, error) {
	var encoded json.RawMessage
	err := endpoint.Client().CallContext(ctx, &encoded, "eth_getBlockByNumber", number, false)
	if err == nil && string(encoded) == "null" {
		err = ethereum.NotFound
	}
	if err != nil {
		return nil, fmt.Errorf("eth_getBlockByNumber fails for the block %q: %w", number, err)
	}
	var stated struct{ Hash common.Hash }
	header := new(types.Header)
	if err := errors.Join(json.Unmarshal(encoded, header), json.Unmarshal(encoded, &stated)); err != nil {
		return nil, fmt.Errorf("its header encoding is not supported: %w", err)
	}
	if header.Hash() != stated.Hash {
		return nil, fmt.Errorf("its header encoding is not supported: block %d has hash %s, but its fields hash to %s", header.Number, stated.Hash, header.Hash())
	}
	return header, nil
}

func checkBlockHashHistory(ctx context.Context, endpoint *ethclient.Client, latest *types.Header) error {
	if latest.Number.Sign() == 0 { // A new devnet has no history.
		return nil
	}
	parentNumber := new(big.Int).Sub(latest.Number, common.Big1)
	call := ethereum.CallMsg{To: &params.HistoryStorageAddress, Data: common.BigToHash(parentNumber).Bytes()}
	output, err := endpoint.CallContractAtHash(ctx, call, latest.Hash())
	if err != nil {
		return fmt.Errorf("eth_call of the EIP-2935 contract at a block hash fails: %w", err)
	}
	if common.BytesToHash(output) != latest.ParentHash {
		return fmt.Errorf("the chain lacks EIP-2935: contract %s does not return the hash of block %d", params.HistoryStorageAddress, parentNumber)
	}
	return nil
}

// checkReceipts always fetches those of header, so that an idle chain also shows the method.
func checkReceipts(ctx context.Context, endpoint *ethclient.Client, header *types.Header, sampleCount int) (err error) {
	for index := range sampledBlocksMax {
		hasReceipts := header.ReceiptHash != types.EmptyReceiptsHash
		if hasReceipts || index == 0 {
			if _, err := follower.FetchReceipts(ctx, endpoint, header); errors.Is(err, follower.ErrReceiptsRoot) {
				return fmt.Errorf("its receipt encoding is not supported, or it alters receipts: %w", err)
			} else if err != nil {
				return fmt.Errorf("eth_getBlockReceipts fails for a block hash: %w", err)
			}
		}
		if hasReceipts {
			sampleCount--
		}
		if sampleCount <= 0 || header.Number.Sign() == 0 {
			break
		}
		if header, err = fetchHeader(ctx, endpoint, rpc.BlockNumber(header.Number.Int64()-1)); err != nil {
			return err
		}
	}
	return nil
}

// checkSubscriptions requires the pending transactions, without which every collector's relay pays for each batch.
func checkSubscriptions(ctx context.Context, endpoint *ethclient.Client) error {
	for _, arguments := range [][]any{{"newHeads"}, {"newPendingTransactions", true}} {
		subscription, err := endpoint.Client().EthSubscribe(ctx, make(chan json.RawMessage), arguments...)
		if err != nil {
			return fmt.Errorf("eth_subscribe fails for %v: %w", arguments, err)
		}
		subscription.Unsubscribe()
	}
	return nil
}
