package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/protocol"
)

// completionTimeout keeps an unreachable node from blocking the shell.
const completionTimeout = time.Second

func completeFlag(command *cobra.Command, name string, values ...string) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(name,
		cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
}

// completeArgument applies complete only to the argument at argumentIndex.
func completeArgument(argumentIndex int, complete cobra.CompletionFunc) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
		if len(arguments) != argumentIndex {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return complete(command, arguments, prefix)
	}
}

// completeFromCatalog completes with symbols from the catalog of the node that --node names.
func completeFromCatalog(listSymbols func(*protocol.Catalog) []string) cobra.CompletionFunc {
	return func(command *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
		ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
		defer cancel()
		nodes, err := newNodeClient(command)
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		network, err := nodes.GetNetwork(ctx)
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return listSymbols(&network.Catalog), cobra.ShellCompDirectiveNoFileComp
	}
}

func listMarketSymbols(catalog *protocol.Catalog) (symbols []string) {
	for index := range catalog.Markets {
		symbols = append(symbols, catalog.FormatMarket(protocol.MarketID(index)))
	}
	return symbols
}

func listAssetSymbols(catalog *protocol.Catalog) (symbols []string) {
	for _, asset := range catalog.Assets {
		symbols = append(symbols, asset.Symbol)
	}
	return symbols
}

func listCoinSymbols(catalog *protocol.Catalog) (symbols []string) {
	for _, asset := range catalog.Assets {
		if asset.IsCoin {
			symbols = append(symbols, asset.Symbol)
		}
	}
	return symbols
}
