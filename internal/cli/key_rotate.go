package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

// rotationAttemptsMax bounds the repetitions after another user of the key, such as a thief, has taken the sequence number.
const rotationAttemptsMax = 10

func newKeyRotateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate",
		Short: "Replace a leaked key, and keep the account",
		Long: `Give the account to a new key. The same transaction revokes every trade-only key, ends the
dead-man switch and cancels every order. The address and the balances stay, and the old key and its
phrase can no longer sign.

The new key waits in KEY_FILE` + keyfile.NextSuffix + ` until the change is final, and then replaces the key file. The old
file is kept beside it. If the command fails or is interrupted, run it again: it resumes.`,
		Example: "  kaldera key rotate",
		Args:    cobra.NoArgs,
	}
	var flag keyFlag
	flag.register(command)
	waiting := waitFlags{confirmationName: "final"}
	waiting.registerTimeout(command)
	return waiting.runWithOptions(command, func(ctx context.Context, nodes *client.Client, options client.TraderOptions, _ []string) error {
		keyLock := flock.New(flag.path, flock.SetFlag(os.O_RDONLY))
		defer keyLock.Close()
		if err := lockKeyFile(ctx, command, keyLock); err != nil {
			return addMissingKeyHint(fmt.Errorf("lock key file %s: %w", flag.path, err))
		}
		options.IsKeyShared = true
		return rotateKeyFile(ctx, command, &flag, func(key *ledger.PrivateKey) (*client.Trader, error) {
			return connectToNetwork(command, nodes, flag.path, func(nodes *client.Client) (*client.Trader, error) { return nodes.NewTrader(ctx, key, options) })
		})
	})
}

type traderConnector func(key *ledger.PrivateKey) (*client.Trader, error)

func rotateKeyFile(ctx context.Context, command *cobra.Command, flag *keyFlag, connect traderConnector) error {
	key, err := flag.loadKey()
	if err != nil {
		return err
	}
	trader, err := connect(key)
	if err != nil {
		return err
	}
	defer trader.Close()
	if err := trader.CheckKeyRotation(ctx); err != nil {
		return err
	}
	path, err := filepath.EvalSymlinks(flag.path) // A rename would replace the link, and leave the old key in its target.
	if err != nil {
		return err
	}
	successor, err := keyfile.PrepareSuccessor(path, key.Address())
	if err != nil {
		return err
	}
	var outcome *receipt
	for attempt := 1; ; attempt++ {
		if outcome, err = sendRotation(ctx, trader.Client(), connect, key, successor); attempt == rotationAttemptsMax || !isRotationRepeatable(err) {
			break
		}
	}
	var replacedPath string
	if err == nil {
		replacedPath, err = keyfile.InstallSuccessor(path)
	}
	if err != nil {
		return addHint(err, fmt.Sprintf("keep both %s and %s, because either may be the valid key; run this command again to resume", path, path+keyfile.NextSuffix))
	}
	result := map[string]any{
		"address": successor.Address(), "public_key": successor.PublicKey(), "key_file": flag.path, "replaced_key_file": replacedPath, "transaction": outcome,
	}
	printSuccess(command, outcome.ID, result, func(output io.Writer) {
		fmt.Fprintf(output, "The account has a new key, no trade-only key, no dead-man switch and no open order.\nTransaction %s %s\n", outcome.ID, formatInclusion(outcome.Inclusion))
		fmt.Fprintf(output, "Address     %s\nPublic key  %s\nKey file    %s\nOld key     %s\n", successor.Address(), successor.PublicKey(), flag.path, replacedPath)
	})
	printNewPhrase(command, successor)
	return nil
}

// sendRotation signs with successor if an earlier attempt has installed it. That rotation to the same key is final only if the earlier one is.
func sendRotation(ctx context.Context, nodes *client.Client, connect traderConnector, key, successor *ledger.PrivateKey) (*receipt, error) {
	accountKeys, err := nodes.ListAccountKeys(ctx, key.Address())
	if err != nil {
		return nil, err
	}
	if slices.Contains(accountKeys, successor.PublicKey()) {
		key = successor
	} else if len(accountKeys) > 0 && !slices.Contains(accountKeys, key.PublicKey()) {
		return nil, fmt.Errorf("account %s already has another key, %s; nothing was sent", key.Address(), accountKeys[0])
	}
	trader, err := connect(key)
	if err != nil {
		return nil, err
	}
	defer trader.Close()
	return trader.RotateKey(ctx, successor)
}

// isRotationRepeatable accepts an unconfirmed attempt, as behind a pending one, because every attempt installs the same key.
func isRotationRepeatable(err error) bool {
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return false
	}
	_, isUnconfirmed := errors.AsType[*client.UnconfirmedError](err)
	refusal, isRefused := errors.AsType[*client.RefusedError](err)
	return isUnconfirmed || isSequenceTaken(err) || (isRefused && (refusal.Code == ledger.SubmitWrongAuthority || refusal.Code == ledger.SubmitUnauthorized))
}
