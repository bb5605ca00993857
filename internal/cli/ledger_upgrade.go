package cli

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

func newLedgerUpgradeCommand() *cobra.Command {
	var ledgerURLs []string
	var directory string
	var isForced bool
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "Switch a running ledger to header version 2",
		Long: `Switch a running ledger to header version 2, which receipts and rules version 5 need. It cannot be undone,
and releases before 0.5.0 cannot read the new blocks. So it refuses until every signer has announced a
later release. It reads only the producer key from --dir, and the signers' releases from --node.`,
		Example: "  kaldera ledger upgrade --dir ledger --node https://node.example.com",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			producerKey, err := keyfile.Load(filepath.Join(directory, datadir.ProducerKeyFileName))
			if err != nil {
				return err
			}
			ledgerClient, err := connectLedgerAdmin(command.Context(), ledgerURLs)
			if err != nil {
				return err
			}
			details, err := ledgerClient.GetDetails(command.Context())
			if err != nil {
				return err
			}
			head, err := ledger.VerifyHeader(details.SignedHead, details.ChainID, producerKey.PublicKey())
			if err != nil {
				return addHint(err, "--dir must belong to the ledger at --ledger")
			}
			if head.Version() == ledger.Version1 && !isForced && len(details.PriorityAccounts) > 0 {
				if err := checkSignerReleases(command, details.ChainID); err != nil {
					return addHint(err, "name a live node with --node; --force skips this check")
				}
			}
			block, err := ledgerClient.UpgradeHeaders(command.Context(), ledgerapi.SignUpgradeRequest(details.ChainID, producerKey, isForced))
			if err != nil {
				return err
			}
			return printResult(command, block, func(output io.Writer) {
				fmt.Fprintf(output, "Block %d and all later ones have header version 2.\n", block.Height)
			})
		},
	}
	addLedgerURLsFlag(command, &ledgerURLs)
	addLedgerDirectoryFlag(command, &directory)
	command.Flags().StringSlice("node", []string{client.DefaultNodeURL}, "API `URL` of a node of the ledger's exchange")
	command.Flags().BoolVar(&isForced, "force", false, "do not wait for the signers to announce their releases")
	return command
}

// checkSignerReleases finds the signers that may be unable to read header version 2.
// A node can decode the headers of the rules version that it announces.
func checkSignerReleases(command *cobra.Command, chainID ledger.ChainID) error {
	nodes, err := newNodeClient(command)
	if err != nil {
		return err
	}
	network, err := nodes.GetNetwork(command.Context())
	if err != nil {
		return err
	}
	if network.ChainID != chainID {
		return fmt.Errorf("the node follows chain %q, but the ledger has %q", network.ChainID, chainID)
	}
	signers, err := nodes.GetSigners(command.Context())
	if err != nil {
		return err
	}
	var owners []string
	for _, operator := range signers.Operators {
		announced := min(max(operator.SupportedRulesVersion, 1), protocol.SupportedRulesVersion)
		if operator.IsSigner && protocol.GetRules(announced).HeaderVersionMin < ledger.Version2 {
			owners = append(owners, operator.Owner.String())
		}
	}
	if len(owners) > 0 {
		return fmt.Errorf("the signers of these owners have not announced a release that reads header version 2: %s", strings.Join(owners, ", "))
	}
	return nil
}
