package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/evm/internal/chaincheck"
	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/evm/internal/deriver"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	endpointVariable = "KALDERA_EVM_WS"
	// launchSampleCount blocks show a chain's usual types of receipts.
	launchSampleCount = 16
)

// addEndpointFlag leaves the variable out of the flag's default, which --help shows, because the URL may hold a credential.
func addEndpointFlag(command *cobra.Command) (getAddress func() string) {
	address := command.Flags().String("rpc", "", "WebSocket `URL` or Unix socket of an EVM node (env "+endpointVariable+")")
	return func() string { return cmp.Or(*address, os.Getenv(endpointVariable)) }
}

func addCustodyKeyFlag(command *cobra.Command) (path *string) {
	path = command.Flags().String("custody-key", "", "`file` from kaldera key new --evm, whose first transaction creates the contract")
	cobra.CheckErr(command.MarkFlagRequired("custody-key"))
	return path
}

func newChainIDCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "chain-id",
		Short:   "Check an EVM chain, and print the chain id of an exchange on it",
		Long:    "The id names the contract that the custody key will create. The command spends nothing.",
		Example: "  kaldera-evm chain-id --custody-key custody.key --rpc ws://127.0.0.1:8546",
		Args:    cobra.NoArgs,
	}
	getAddress, keyPath := addEndpointFlag(command), addCustodyKeyFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		key, err := deriver.LoadWalletKey(*keyPath)
		if err != nil {
			return err
		}
		ctx, creator := command.Context(), crypto.PubkeyToAddress(key.PublicKey)
		endpoint, chainNumber, err := chaincheck.Connect(ctx, getAddress(), launchSampleCount)
		if err != nil {
			return err
		}
		defer endpoint.Close()
		timing, err := chaincheck.MeasureTiming(ctx, endpoint)
		if err != nil {
			return err
		}
		nonce, err := endpoint.PendingNonceAt(ctx, creator)
		blocksPerHeight, lagBlocksMax := timing.SelectBlocksPerHeight(), protocol.NewDefaultParameters()[protocol.LagBlocksMax]
		err = cmp.Or(err, timing.CheckBlocksPerHeight(blocksPerHeight), timing.CheckPeriods(chainNumber, blocksPerHeight),
			timing.CheckFinality(blocksPerHeight, lagBlocksMax), chaincheck.CheckFeeLimit(ctx, endpoint, chainNumber))
		if err != nil {
			return err
		}
		if nonce > 0 {
			return fmt.Errorf("the custody key %s has sent %d transactions, expected 0; create a new key", creator, nonce)
		}
		custody := deployment.PredictCustody(creator)
		fmt.Fprintf(command.ErrOrStderr(), "Chain %d has a block every %s and finality after %s: use --blocks-per-height %d.\nFund %s, which will create the contract %s.\n",
			chainNumber, timing.BlockTime, timing.FinalityDelay, blocksPerHeight, creator, custody)
		fmt.Fprintln(command.OutOrStdout(), ledger.FormatEVMChainID(chainNumber, ledger.Address(custody)))
		return nil
	}
	return command
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "init",
		Short:   "Create a deriver's keys, and print the producer key for its node",
		Long:    "Existing keys stay, so the command can be repeated.",
		Example: "  kaldera node init --dir node --producer-key $(kaldera-evm init --dir deriver)",
		Args:    cobra.NoArgs,
	}
	directory := command.Flags().String("dir", ".", "`directory` of the deriver")
	command.RunE = func(command *cobra.Command, _ []string) error {
		files, err := deriver.InitKeys(*directory)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.ErrOrStderr(), "Fund the relay: %s pays for bundles, and %s for batches.\n",
			crypto.PubkeyToAddress(files.BundleKey.PublicKey), crypto.PubkeyToAddress(files.BatchKey.PublicKey))
		fmt.Fprintln(command.OutOrStdout(), files.ProducerKey.PublicKey())
		return nil
	}
	return command
}

// launchSession is a genesis, and an endpoint of a chain that suits it.
type launchSession struct {
	genesis  *protocol.Genesis
	deployed *deployment.Deployment
	endpoint *ethclient.Client
	timing   chaincheck.Timing
}

func runWithGenesis(ctx context.Context, genesisPath, address string, run func(launchSession) error) (err error) {
	var s launchSession
	if s.genesis, err = config.LoadGenesis(genesisPath); err != nil {
		return err
	}
	if s.genesis.EVM == nil {
		return fmt.Errorf("%s has chain_id %q, which names no EVM chain", genesisPath, s.genesis.ChainID)
	}
	if s.endpoint, err = chaincheck.ConnectTo(ctx, address, launchSampleCount, s.genesis.ChainID.GetEVMChainNumber()); err != nil {
		return err
	}
	defer s.endpoint.Close()
	s.timing, err = chaincheck.MeasureTiming(ctx, s.endpoint)
	err = cmp.Or(err, s.timing.CheckBlocksPerHeight(s.genesis.EVM.BlocksPerHeight), chaincheck.CheckFeeLimit(ctx, s.endpoint, s.genesis.ChainID.GetEVMChainNumber()))
	if err != nil {
		return err
	}
	if s.deployed, err = deployment.Describe(ctx, s.endpoint, s.genesis); err != nil {
		return err
	}
	return run(s)
}

func (s launchSession) verifyContract(ctx context.Context, output io.Writer) error {
	creation, err := s.deployed.VerifyCreation(ctx, s.endpoint)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "Genesis hash  %s\nContract      %s, with this release's code\nCreation      %s in block %d\n",
		s.genesis.ComputeHash(), s.deployed.Custody, creation.TransactionHash, creation.BlockNumber)
	for _, coin := range s.deployed.Coins {
		fmt.Fprintf(output, "Coin          %s is token %s\n", coin.Symbol, coin.Token)
	}
	authority, bondAsset := &s.deployed.Authority, s.genesis.BondAsset
	fmt.Fprintf(output, "Threshold     %s\n", s.genesis.FormatAmount(bondAsset, authority.Threshold))
	for _, seat := range authority.Keys {
		fmt.Fprintf(output, "Seat          owner %s, signing address %s, weight %s\n",
			common.Address(seat.Owner), common.Address(seat.Key.Address()), s.genesis.FormatAmount(bondAsset, seat.Weight))
	}
	return nil
}

func newDeployCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "deploy GENESIS",
		Short: "Create the custody contract that a genesis describes",
		Long: `Create the contract with the coins and the operators of GENESIS, and wait for finality. The custody key has no
authority over it. The command can be repeated after an interruption.`,
		Example: "  kaldera-evm deploy genesis.json --custody-key custody.key --rpc ws://127.0.0.1:8546",
		Args:    cobra.ExactArgs(1),
	}
	getAddress, keyPath := addEndpointFlag(command), addCustodyKeyFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		key, err := deriver.LoadWalletKey(*keyPath)
		if err != nil {
			return err
		}
		return runWithGenesis(command.Context(), arguments[0], getAddress(), func(s launchSession) error {
			// verify omits these checks, so that an operator can join any running exchange.
			finalityErr := s.timing.CheckFinality(s.genesis.EVM.BlocksPerHeight, s.genesis.Parameters[protocol.LagBlocksMax])
			periodsErr := s.timing.CheckPeriods(s.deployed.ChainNumber, s.genesis.EVM.BlocksPerHeight)
			if err := cmp.Or(finalityErr, periodsErr, s.deployed.CheckTokens(command.Context(), s.endpoint)); err != nil {
				return err
			}
			reportProgress := func(step string) { fmt.Fprintln(command.ErrOrStderr(), step) }
			if err := s.deployed.CreateContract(command.Context(), s.endpoint, key, reportProgress); err != nil {
				return err
			}
			return s.verifyContract(command.Context(), command.OutOrStdout())
		})
	}
	return command
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify GENESIS",
		Short: "Check the custody contract against a genesis, and write deployment.json",
		Long: `Check that the chain and the endpoint can serve a deriver, and that the contract was created with this release's
code and with the coins and the operators of GENESIS.`,
		Example: "  kaldera-evm verify genesis.json --output deriver/deployment.json --rpc ws://127.0.0.1:8546",
		Args:    cobra.ExactArgs(1),
	}
	getAddress := addEndpointFlag(command)
	outputPath := command.Flags().String("output", "", "`file` to write if the check passes: deployment.json in the deriver's directory")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runWithGenesis(command.Context(), arguments[0], getAddress(), func(s launchSession) error {
			if err := s.verifyContract(command.Context(), command.OutOrStdout()); err != nil || *outputPath == "" {
				return err
			}
			return s.deployed.Save(*outputPath)
		})
	}
	return command
}
