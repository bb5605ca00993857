package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
)

const (
	evmEndpointFlag     = "evm-rpc"
	evmEndpointVariable = "KALDERA_EVM_RPC"
	// chainIDAnnotation holds, on the root command, the chain in whose form accounts are read and shown.
	chainIDAnnotation = "chain-id"
	// addressTextAnnotation holds, on an address flag, the text that the user has given.
	addressTextAnnotation = "address-text"
)

// addEVMEndpointFlag leaves the variable out of the flag's default, which --help shows, because the URL may hold a credential.
func addEVMEndpointFlag(command *cobra.Command) {
	command.Flags().String(evmEndpointFlag, "", "on an EVM chain, the `URL` of a JSON-RPC endpoint that you trust (env "+evmEndpointVariable+")")
}

// loadEVMEndpoint returns nil if the user has named none.
func loadEVMEndpoint(command *cobra.Command) (*evmrpc.Client, error) {
	rawURL, _ := command.Flags().GetString(evmEndpointFlag) // addEVMEndpointFlag has defined it.
	if rawURL = cmp.Or(rawURL, os.Getenv(evmEndpointVariable)); rawURL == "" {
		return nil, nil
	}
	return evmrpc.New(rawURL, nil)
}

// getChainID returns "" until a node has named its chain.
func getChainID(command *cobra.Command) ledger.ChainID {
	return ledger.ChainID(command.Root().Annotations[chainIDAnnotation])
}

// selectChain makes chainID the result of getChainID, and refuses an account in a flag that has the form of another ledger.
func selectChain(command *cobra.Command, chainID ledger.ChainID) error {
	command.Root().Annotations[chainIDAnnotation] = string(chainID)
	for _, name := range []string{"to", "account", "owner", "issuer"} {
		if text := getAddressText(command, name); text != "" {
			if _, err := parseAccount(command, text); err != nil {
				return fmt.Errorf("--%s: %w", name, err)
			}
		}
	}
	return nil
}

// getAddressText returns what the user has given for a flag of addAddressFlag, or "".
func getAddressText(command *cobra.Command, name string) string {
	if flag := command.Flags().Lookup(name); flag != nil && flag.Annotations[addressTextAnnotation] != nil {
		return flag.Annotations[addressTextAnnotation][0]
	}
	return ""
}

// parseAccount takes only the form of the selected chain, and either form while none is known. A command that signs knows it.
func parseAccount(command *cobra.Command, text string) (ledger.Address, error) {
	if chainID := getChainID(command); chainID != "" {
		return chainID.ParseAddress(text)
	}
	return ledger.ParseAnyAddress(text)
}

func newClaimCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "claim COIN",
		Short: "Collect the payments that an EVM token has refused",
		Long: `If a token refuses a withdrawal or a refund, as for an address on its blocklist, the custody contract
keeps the amount for the recipient. This repeats those payments. Any wallet may send it, and only
the recipient is paid.`,
		Example:           "  kaldera claim USD\n  kaldera claim USD --to ADDRESS",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeArgument(0, completeFromCatalog(listCoinSymbols)),
	}
	var recipient ledger.Address
	addAddressFlag(command, &recipient, "to", "`address` of the refused payments' recipient (default: your own)")
	return runTransaction(addAnnotation(command, paymentAnnotation), func(ctx context.Context, trader *client.Trader, arguments []string) (*receipt, error) {
		return trader.ClaimPayment(ctx, arguments[0], recipient)
	})
}
