package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// evmCoinDecimalsMax is the most that a catalog allows.
	evmCoinDecimalsMax = 9
	// scaleDigitsMax keeps a coin's scale within 64 bits.
	scaleDigitsMax = 19
	evmWordBytes   = 32
)

// EVMOptions holds the inputs that only a launch on an EVM chain has.
type EVMOptions struct {
	Endpoint        *evmrpc.Client
	BlocksPerHeight uint64
	// Tokens holds the ERC-20 token of each coin, by symbol.
	Tokens map[string]ledger.Address
}

// NewDefaultCatalog returns the default catalog, with as many of each token's decimals as a coin can have.
func (e *EVMOptions) NewDefaultCatalog(ctx context.Context) (*protocol.Catalog, error) {
	catalog := protocol.NewDefaultCatalog()
	if err := e.checkSymbols(&catalog); err != nil {
		return nil, err
	}
	for symbol, token := range e.Tokens {
		decimals, err := readTokenNumber(ctx, e.Endpoint, token, "decimals()")
		if err != nil {
			return nil, err
		}
		coin, _ := catalog.FindCoin(symbol)
		catalog.RaiseCoinDecimals(coin, uint8(min(decimals.Uint64(), evmCoinDecimalsMax)))
	}
	return &catalog, nil
}

func (e *EVMOptions) checkSymbols(catalog *protocol.Catalog) error {
	var expected []string
	for _, asset := range catalog.Assets {
		if asset.IsCoin {
			expected = append(expected, asset.Symbol)
		}
	}
	if actual := slices.Sorted(maps.Keys(e.Tokens)); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		return fmt.Errorf("--coin names tokens for %q, but the catalog's coins are %q", actual, expected)
	}
	return nil
}

// AssembleEVM returns the genesis of an exchange whose contract does not exist yet. It starts at the finalized block, and sends nothing.
func AssembleEVM(ctx context.Context, options *Options, evm *EVMOptions, catalog protocol.Catalog, tokens []protocol.Allocation) (*Summary, error) {
	if len(options.Entries) == 0 || !options.Entries[0].ChainID.IsEVM() {
		return nil, errors.New("the first entry is not for an EVM chain")
	}
	genesis := &protocol.Genesis{
		Version: protocol.GenesisFormatVersion, ChainID: options.Entries[0].ChainID, Catalog: catalog,
		Parameters: options.newParameters(ledger.ProfileStandard), EVM: &ledger.EVMParameters{BlocksPerHeight: evm.BlocksPerHeight},
	}
	if err := evm.Endpoint.CheckChain(ctx, genesis.ChainID); err != nil {
		return nil, err
	}
	if err := cmp.Or(options.applyChoices(genesis), applyEntries(genesis, options.Entries)); err != nil {
		return nil, err
	}
	balances, err := addAllocations(genesis, newBalanceSheet(&catalog), tokens)
	if err != nil {
		return nil, err
	}
	genesis.Allocations = balances.listAllocations()
	if err := evm.addCoins(ctx, genesis); err != nil {
		return nil, err
	}
	if genesis.Start, err = evm.selectStart(ctx, genesis.Custody.Address); err != nil {
		return nil, err
	}
	if err := cmp.Or(genesis.Validate(), checkRelayFees(genesis)); err != nil {
		return nil, err
	}
	if options.IsDryRun {
		return summarizeGenesis(genesis), nil
	}
	return summarizeLaunch(genesis), nil
}

func checkRelayFees(genesis *protocol.Genesis) error {
	for _, parameter := range []protocol.Parameter{protocol.OperationFee, protocol.WithdrawalFee} {
		if genesis.Parameters[parameter] == 0 {
			return fmt.Errorf("%s is 0, so free requests could drain the relays' keys; set it with --parameter %[1]s=AMOUNT, in base units of the bond asset", parameter)
		}
	}
	return nil
}

func (e *EVMOptions) addCoins(ctx context.Context, genesis *protocol.Genesis) error {
	if err := e.checkSymbols(&genesis.Catalog); err != nil {
		return err
	}
	for _, asset := range genesis.Assets {
		if asset.IsCoin {
			coin, err := describeCoin(ctx, e.Endpoint, asset, e.Tokens[asset.Symbol])
			if err != nil {
				return err
			}
			genesis.EVM.Coins = append(genesis.EVM.Coins, coin)
		}
	}
	return genesis.EVM.Validate()
}

// selectStart refuses an existing contract, because the genesis would omit its earlier deposits and batches.
func (e *EVMOptions) selectStart(ctx context.Context, custody ledger.Address) (start ledger.BlockRef, err error) {
	finalized, err := e.Endpoint.GetTaggedHeader(ctx, evmrpc.TagFinalized)
	if err != nil {
		return start, err
	}
	var code evmrpc.Data
	if err := e.Endpoint.Call(ctx, &code, "eth_getCode", evmrpc.Data(custody[:]), evmrpc.TagLatest); err != nil {
		return start, err
	}
	if len(code) > 0 {
		return start, fmt.Errorf("contract %s already exists; use its genesis, or a new custody key and new entries", custody.FormatEVM())
	}
	start.Height = uint64(finalized.Number) / e.BlocksPerHeight
	header, err := e.Endpoint.GetHeader(ctx, start.Height*e.BlocksPerHeight)
	if err == nil {
		start.Hash = ledger.Hash(header.Hash)
	}
	return start, err
}

// describeCoin returns the coin whose whole unit is that of token.
func describeCoin(ctx context.Context, endpoint *evmrpc.Client, asset protocol.Asset, token ledger.Address) (coin ledger.EVMCoin, err error) {
	decimals, decimalsErr := readTokenNumber(ctx, endpoint, token, "decimals()")
	if decimalsErr != nil {
		return coin, decimalsErr
	}
	if !decimals.IsUint64() || decimals.Uint64() < uint64(asset.Decimals) || decimals.Uint64() > uint64(asset.Decimals)+scaleDigitsMax {
		return coin, fmt.Errorf("token %s has %d decimals, but %s has %d in the catalog, which needs %[4]d to %d",
			token.FormatEVM(), decimals, asset.Symbol, asset.Decimals, asset.Decimals+scaleDigitsMax)
	}
	scale := new(big.Int).Exp(big.NewInt(10), big.NewInt(decimals.Int64()-int64(asset.Decimals)), nil)
	supply, err := readTokenNumber(ctx, endpoint, token, "totalSupply()")
	if err == nil && !supply.Div(supply, scale).IsUint64() {
		err = fmt.Errorf("token %s has a supply of %d base units of %s, and custody can count fewer than 2^64; give %[3]s fewer decimals with --catalog",
			token.FormatEVM(), supply, asset.Symbol)
	}
	return ledger.EVMCoin{Symbol: asset.Symbol, Token: token, Scale: scale.Uint64()}, err
}

func readTokenNumber(ctx context.Context, endpoint *evmrpc.Client, token ledger.Address, function string) (*big.Int, error) {
	selector := evmrpc.ComputeTopic(function)
	output, err := endpoint.CallContract(ctx, token, selector[:4], evmrpc.TagLatest)
	if err != nil {
		return nil, fmt.Errorf("call %s of token %s: %w", function, token.FormatEVM(), err)
	}
	if len(output) != evmWordBytes {
		return nil, fmt.Errorf("%s is no ERC-20 token on this chain: %s returns %d bytes, expected %d", token.FormatEVM(), function, len(output), evmWordBytes)
	}
	return new(big.Int).SetBytes(output), nil
}

// VerifyEVM is Verify for an EVM chain. It checks the coins; "kaldera-evm verify" checks the contract and the start block.
func VerifyEVM(ctx context.Context, endpoint *evmrpc.Client, genesis *protocol.Genesis, entries []*Entry) (*Summary, error) {
	if err := cmp.Or(checkEntries(genesis, entries), checkRelayFees(genesis)); err != nil {
		return nil, err
	}
	if err := endpoint.CheckChain(ctx, genesis.ChainID); err != nil {
		return nil, err
	}
	if genesis.Custody.Sequence != 0 || genesis.Custody.AuthorityVersion != 0 || genesis.Profile() != ledger.ProfileStandard {
		return nil, errors.New("an EVM chain needs custody.sequence 0, custody.authority_version 0 and the standard profile")
	}
	supplies := genesis.ComputeSupplies()
	for _, coin := range genesis.EVM.Coins {
		asset, _ := genesis.FindCoin(coin.Symbol)
		if supplies[asset] > 0 {
			return nil, fmt.Errorf("the genesis allocates %s %s, but a new contract holds none", genesis.FormatAmount(asset, supplies[asset]), coin.Symbol)
		}
		expected, err := describeCoin(ctx, endpoint, genesis.Assets[asset], coin.Token)
		if err != nil {
			return nil, err
		}
		if coin != expected {
			return nil, fmt.Errorf("the scale of %s is %d, but its token's decimals need %d", coin.Symbol, coin.Scale, expected.Scale)
		}
	}
	return summarizeLaunch(genesis), nil
}
