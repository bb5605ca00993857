package main

import (
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/evm/internal/deriver"
	"github.com/kaldera-market/kaldera/evm/internal/follower"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	feeCapGweiMax = 1_000_000
	// shortestBlockAge exceeds the 5 s by which a deriver warns its nodes early, and one height.
	shortestBlockAge = 10 * time.Second
)

func newRunCommand() *cobra.Command {
	var options deriver.Options
	var getAddress func() string
	var listenAddress, ownerText string
	var tipGwei, feeCapGwei float64
	command := &cobra.Command{
		Use:   "run",
		Short: "Derive ledger blocks from an EVM chain, serve them, and relay the nodes' transactions",
		Long: `Run one operator's deriver. DIR holds the keys of init and the deployment.json of verify. The API has no
authentication and its relay pays the fees, so only the operator's own nodes may reach it.`,
		Example: "  kaldera-evm run --dir devnet-evm/nodes/0/deriver --rpc ws://127.0.0.1:8545",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if ownerText != "" && !common.IsHexAddress(ownerText) {
				return fmt.Errorf("--owner is %.60q, expected 0x and 40 hexadecimal digits", ownerText)
			}
			if !(tipGwei*params.GWei >= 1 && 4*tipGwei <= feeCapGwei && feeCapGwei <= feeCapGweiMax) {
				return fmt.Errorf("--tip-gwei is %g and --fee-cap-gwei %g, expected a tip of at least 1 wei, and a cap from 4 tips to %d", tipGwei, feeCapGwei, feeCapGweiMax)
			}
			if options.BlockAgeMax != 0 && options.BlockAgeMax < shortestBlockAge {
				return fmt.Errorf("--block-age-max is %s, expected 0 or at least %s", options.BlockAgeMax, shortestBlockAge)
			}
			options.Fees = wallet.Fees{Tip: uint64(tipGwei * params.GWei), Cap: uint64(feeCapGwei * params.GWei)}
			options.Owner, options.Logger = ledger.Address(common.HexToAddress(ownerText)), slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			options.Endpoint = getAddress()
			if options.Listener, err = net.Listen("tcp", listenAddress); err != nil {
				return err
			}
			return deriver.Run(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", ".", "`directory` of the deployment, the keys and the store")
	getAddress = addEndpointFlag(command)
	flags.StringVar(&listenAddress, "listen", "127.0.0.1:8600", "`address` of the ledger API")
	flags.StringVar(&ownerText, "owner", "", "`address` of the seat's owner, which sets the relay's turn to send a batch")
	flags.Float64Var(&tipGwei, "tip-gwei", 1, "least tip of a bundle, for each unit of gas; a batch offers twice as much")
	flags.Float64Var(&feeCapGwei, "fee-cap-gwei", 1000, "most that the relay pays for a unit of gas, base fee and tip together")
	flags.DurationVar(&options.BlockAgeMax, "block-age-max", follower.DefaultBlockAgeMax, "age of the latest EVM block at which the nodes are stale; 0 for a local chain that produces blocks on demand")
	return command
}
