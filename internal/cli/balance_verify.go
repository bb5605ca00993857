package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/evmrpc"
	"github.com/kaldera-market/kaldera/proof"
)

const (
	// defaultCheckpointWait exceeds the 14 blocks of 3 seconds after which any change is in a final checkpoint.
	defaultCheckpointWait  = time.Minute
	checkpointPollInterval = 200 * time.Millisecond
)

// verifyFlags are the flags of `balance --verify`.
type verifyFlags struct {
	isEnabled      bool
	genesisPath    string
	checkpointWait time.Duration
}

func (f *verifyFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&f.isEnabled, "verify", false, "trust no node: print only exchange balances that a checkpoint on the ledger proves")
	flags.StringVar(&f.genesisPath, "genesis", "", "with --verify, the network's genesis `file`, from a source that you trust")
	flags.DurationVar(&f.checkpointWait, "wait", defaultCheckpointWait,
		"with --verify, how long to wait for a checkpoint that includes the latest change of the balances")
	flags.String(networkIDFlag, "",
		"with --verify, the `id` that the operators have last published, which excludes retired producer keys (env "+networkIDVariable+")")
	addEVMEndpointFlag(command)
}

func (f *verifyFlags) validateFlags(command *cobra.Command) error {
	switch {
	case f.isEnabled && f.genesisPath == "":
		return errors.New("--verify needs --genesis FILE")
	case !f.isEnabled && slices.ContainsFunc([]string{"genesis", networkIDFlag, "wait"}, command.Flags().Changed):
		return errors.New("--genesis, --network-id and --wait need --verify")
	case f.checkpointWait < 0:
		return fmt.Errorf("--wait is %s, expected at least 0s", f.checkpointWait)
	default:
		return nil
	}
}

// printVerifiedBalances refuses a proof by a producer key that the network id excludes, or whose handover is stored beside keyPath.
// The id is that of --network-id, or else the one that the user has confirmed for the key.
func (f *verifyFlags) printVerifiedBalances(command *cobra.Command, nodes *client.Client, address ledger.Address, keyPath string) error {
	genesis, err := config.LoadGenesis(f.genesisPath)
	if err != nil {
		return err
	}
	endpoint, err := loadEVMEndpoint(command)
	if err != nil {
		return err
	}
	networks, err := keyfile.LoadNetworks(keyPath)
	if err != nil {
		return err
	}
	givenID, err := parseNetworkID(command)
	if err != nil {
		return err
	}
	stored, verifier := networks[genesis.ChainID], proof.NewVerifier(genesis)
	networkID := givenID
	if len(stored.SuppliedDescriptor) == 0 {
		networkID = cmp.Or(givenID, stored.ID)
	}
	nodes = nodes.WithEVMEndpoint(endpoint).WithNetworkID(networkID).WithHandoverProof(stored.HandoverProof)
	balances, err := f.verifyLatestBalances(command, nodes, verifier, address)
	if errors.Is(err, client.ErrEVMEndpointRequired) {
		return err
	} else if err != nil {
		return fmt.Errorf("no balance is proved: %v", err) //nolint:errorlint // The hint for an unreachable node would mislead.
	}
	_, handoverProof := verifier.GetHandovers()
	if _, err := os.Stat(keyPath); err == nil && (!givenID.IsZero() || len(handoverProof) > 0) {
		saveNetwork(command, keyPath, genesis.ChainID, keyfile.Network{ID: cmp.Or(networkID, verifier.Network().ComputeID()), HandoverProof: handoverProof})
	}
	return printResult(command, balances, func(output io.Writer) {
		certifiedTime := time.UnixMilli(int64(balances.CertifiedTimestampMs)).UTC().Format(time.DateTime)
		fmt.Fprintf(output, "%s at block %d\nProved by custody's checkpoint in block %d, %s UTC\n",
			address, balances.Height, balances.CertifiedHeight, certifiedTime)
		printTable(output, "ASSET\tAVAILABLE\tIN ORDERS", balances.Balances, func(balance api.Balance) []any {
			return []any{balance.Asset, balance.Available, balance.Held}
		})
	})
}

// verifyLatestBalances uses the node's unproved balances only to decide whether to wait for the next checkpoint.
func (f *verifyFlags) verifyLatestBalances(
	command *cobra.Command, nodes *client.Client, verifier *proof.Verifier, address ledger.Address,
) (*proof.Balances, error) {
	proved, err := nodes.GetVerifiedBalances(command.Context(), verifier, address)
	if err != nil && !isBehind(err) && !client.IsNotFound(err) {
		return nil, err
	}
	claimed, claimErr := nodes.GetBalances(command.Context(), address)
	if claimErr != nil || (!isBehind(err) && !hasChanged(claimed.Balances, proved)) {
		return proved, err
	}
	if f.checkpointWait > 0 {
		printNotice(command, "Waiting up to %s for a checkpoint at or after block %d.", f.checkpointWait, claimed.Height)
		ctx, cancel := context.WithTimeout(command.Context(), f.checkpointWait)
		defer cancel()
		latest, waitErr := waitForProof(ctx, nodes.WithMinHeight(claimed.Height), verifier, address)
		if ctx.Err() == nil || command.Context().Err() != nil {
			return latest, waitErr
		}
	}
	if err == nil {
		printNotice(command, "The node reports other balances at block %d, which no checkpoint proves yet.", claimed.Height)
	}
	return proved, err
}

func waitForProof(ctx context.Context, nodes *client.Client, verifier *proof.Verifier, address ledger.Address) (*proof.Balances, error) {
	for {
		balances, err := nodes.GetVerifiedBalances(ctx, verifier, address)
		if !isBehind(err) || !wait.Sleep(ctx, checkpointPollInterval) {
			return balances, err
		}
	}
}

func isBehind(err error) bool {
	answer, isAnswer := errors.AsType[*api.Error](err)
	return (isAnswer && answer.Code == api.CodeBehind) || errors.Is(err, evmrpc.ErrNotFinalized)
}

// hasChanged takes nil for an address that had no account at the checkpoint.
func hasChanged(claimed []api.Balance, proved *proof.Balances) bool {
	if proved != nil {
		return !slices.Equal(claimed, proved.Balances)
	}
	return slices.ContainsFunc(claimed, func(balance api.Balance) bool { return strings.Trim(balance.Total, "0.") != "" })
}
