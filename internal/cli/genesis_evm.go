package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/ops/launch"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
)

// evmLaunchFlags are the flags of genesis assemble for entries of an EVM chain.
type evmLaunchFlags struct {
	tokens          map[string]string
	blocksPerHeight uint64
}

func (f *evmLaunchFlags) register(command *cobra.Command) {
	addEVMEndpointFlag(command)
	command.Flags().StringToStringVar(&f.tokens, "coin", nil, "on an EVM chain, a coin's ERC-20 token: `SYMBOL=ADDRESS` (repeatable)")
	command.Flags().Uint64Var(&f.blocksPerHeight, "blocks-per-height", 0, "on an EVM chain, the `count` that kaldera-evm chain-id prints")
}

// loadOptions returns nil unless chainID names an EVM chain. It refuses the flags of the other kind of ledger.
func (f *evmLaunchFlags) loadOptions(command *cobra.Command, chainID ledger.ChainID) (options *launch.EVMOptions, err error) {
	refusedNames := []string{"coin", "blocks-per-height", evmEndpointFlag}
	if chainID.IsEVM() {
		refusedNames = []string{"custody-key", "funding-key", "ledger", "profile"}
	}
	for _, name := range refusedNames {
		if command.Flags().Changed(name) {
			return nil, fmt.Errorf("--%s does not apply to the entries' chain %q", name, chainID)
		}
	}
	if !chainID.IsEVM() {
		return nil, nil
	}
	options = &launch.EVMOptions{BlocksPerHeight: f.blocksPerHeight, Tokens: map[string]ledger.Address{}}
	for symbol, text := range f.tokens {
		if options.Tokens[symbol], err = ledger.ParseEVMAddress(text); err != nil {
			return nil, fmt.Errorf("--coin %s: %w", symbol, err)
		}
	}
	options.Endpoint, err = requireEVMEndpoint(command)
	return options, err
}

func requireEVMEndpoint(command *cobra.Command) (*evmrpc.Client, error) {
	endpoint, err := loadEVMEndpoint(command)
	if err == nil && endpoint == nil {
		err = errors.New("an EVM chain needs --" + evmEndpointFlag + " URL or " + evmEndpointVariable)
	}
	return endpoint, err
}
