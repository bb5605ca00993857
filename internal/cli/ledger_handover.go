package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

func newLedgerHandoverCommand() *cobra.Command {
	command := &cobra.Command{Use: "handover", Short: "Replace the producer key of a running ledger"}
	command.AddCommand(newHandoverApproveCommand(), newHandoverRunCommand())
	return command
}

func newHandoverApproveCommand() *cobra.Command {
	var ledgerURLs []string
	var keyPath, outputPath string
	command := &cobra.Command{
		Use:   "approve NEXT_PUBLIC_KEY",
		Short: "Consent to the next producer key with a signer's key",
		Long: `Consent to the next producer key with a signer's key. Confirm that public key with the ledger's operator first:
whoever holds it can sign any block. The output holds no secret.`,
		Example: "  kaldera ledger handover approve $NEXT --key node/signing.key --output approval.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var next ledger.PublicKey
			if err := next.UnmarshalText([]byte(arguments[0])); err != nil {
				return err
			}
			seatKey, err := keyfile.Load(keyPath)
			if err != nil {
				return err
			}
			_, info, err := fetchLedgerInfo(command, ledgerURLs)
			if err != nil {
				return err
			}
			approval := ledgerapi.ApproveHandover(info.ChainID, seatKey, next)
			encoded, _ := json.Marshal(approval) // No field can fail to encode.
			if err := fileio.SavePublic(outputPath, append(encoded, '\n')); err != nil {
				return err
			}
			return printResult(command, approval, func(output io.Writer) {
				fmt.Fprintf(output, "Key %s approves producer key %s of chain %s.\nSend %s to the ledger's operator.\n", approval.Key, next, info.ChainID, outputPath)
			})
		},
	}
	addLedgerURLsFlag(command, &ledgerURLs)
	command.Flags().StringVar(&keyPath, "key", "", "`file` of the signing key (required)")
	command.Flags().StringVar(&outputPath, "output", "", "`file` for the approval (required)")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("key"), command.MarkFlagRequired("output")))
	return command
}

func fetchLedgerInfo(command *cobra.Command, ledgerURLs []string) (*ledgerhttp.Client, ledger.Info, error) {
	ledgerClient, err := connectLedgerAdmin(command.Context(), ledgerURLs)
	if err != nil {
		return nil, ledger.Info{}, err
	}
	info, err := ledgerClient.GetInfo(command.Context())
	return ledgerClient, info, err
}

func newHandoverRunCommand() *cobra.Command {
	var ledgerURLs []string
	var directory string
	command := &cobra.Command{
		Use:   "run APPROVAL_FILE...",
		Short: "Let " + datadir.NextKeyFileName + " sign the blocks from now on",
		Long: `Let ` + datadir.NextKeyFileName + ` sign the blocks from now on. Every replica's directory needs a copy of it, and the approvals
need custody's threshold. Blocks continue meanwhile. The command returns once the handover is final. Each replica then
replaces its ` + datadir.ProducerKeyFileName + ` by the new key.`,
		Example: "  kaldera ledger handover run --dir ledger approvals/*.json",
		RunE: func(command *cobra.Command, paths []string) error {
			return handOverKey(command, directory, ledgerURLs, paths)
		},
	}
	addLedgerURLsFlag(command, &ledgerURLs)
	addLedgerDirectoryFlag(command, &directory)
	return command
}

func handOverKey(command *cobra.Command, directory string, ledgerURLs, approvalPaths []string) error {
	producerKey, err := keyfile.Load(filepath.Join(directory, datadir.ProducerKeyFileName))
	if err != nil {
		return err
	}
	next, err := keyfile.Load(filepath.Join(directory, datadir.NextKeyFileName))
	if err != nil {
		return addHint(err, "a completed handover has renamed that file; for a new one, create it with `kaldera key new`")
	}
	approvals := make([]ledger.KeySignature, len(approvalPaths))
	for index, path := range approvalPaths {
		encoded, err := fileio.ReadText(path)
		if err == nil {
			err = json.Unmarshal(encoded, &approvals[index])
		}
		if err != nil {
			return fmt.Errorf("read approval %s: %w", path, err)
		}
	}
	ledgerClient, info, err := fetchLedgerInfo(command, ledgerURLs)
	if err != nil {
		return err
	}
	if _, err := ledgerClient.HandOverKey(command.Context(), ledgerapi.SignHandoverRequest(info.ChainID, producerKey, next.PublicKey(), approvals)); err != nil {
		return err
	}
	const pollInterval = 200 * time.Millisecond
	for wait.Sleep(command.Context(), pollInterval) {
		current, _ := ledgerClient.GetInfo(command.Context()) // After a failure the header is invalid, and the next poll follows.
		head, _ := ledger.VerifyHeader(current.SignedHead, info.ChainID, next.PublicKey())
		if index, isFinal := head.GetFinalHandovers().FindKey(next.PublicKey()); isFinal {
			height := head.Handovers.Get(index).Height
			return printResult(command, map[string]any{"height": height, "producer_key": next.PublicKey()}, func(output io.Writer) {
				fmt.Fprintf(output, "Key %s signs block %d and all later ones.\nBack it up, and take new backups. Keep a copy of key %s until `kaldera archive verify`\n"+
					"shows block %d in every archive, because a restore of earlier blocks needs it. Then destroy every copy.\n",
					next.PublicKey(), height, producerKey.PublicKey(), height)
			})
		}
	}
	return command.Context().Err()
}
