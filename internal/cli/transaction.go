package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
)

const (
	waitVariable         = "KALDERA_WAIT"
	keyLockRetryInterval = 10 * time.Millisecond
)

var confirmationsByName = map[string]client.Confirmation{
	"final": client.ConfirmFinal, "included": client.ConfirmIncluded, "submitted": client.ConfirmSubmitted,
}

// traderFlags are the flags of a command that sends transactions.
type traderFlags struct {
	keyFlag
	confirmationName string
	timeout          time.Duration
}

type (
	// receipt is the outcome of a transaction that a command sent.
	receipt = api.TransactionLookup

	traderAction func(ctx context.Context, trader *client.Trader, arguments []string) error
	sendAction   func(ctx context.Context, trader *client.Trader, arguments []string) (*receipt, error)
)

// runWithTrader adds the flags that select a key, a node and a confirmation level to command, and
// makes run its action.
func runWithTrader(command *cobra.Command, run traderAction) *cobra.Command {
	var flags traderFlags
	flags.register(command)
	command.Flags().StringVar(&flags.confirmationName, "wait", cmp.Or(os.Getenv(waitVariable), "final"),
		"`stage` to wait for: final, or included or submitted, which a fork can still undo (env "+waitVariable+")")
	command.Flags().DurationVar(&flags.timeout, "timeout", 5*time.Minute, "how long to wait")
	completeFlag(command, "wait", slices.Sorted(maps.Keys(confirmationsByName))...)
	return runWithClient(command, func(nodes *client.Client, arguments []string) error {
		ctx, cancel := context.WithTimeoutCause(command.Context(), flags.timeout,
			fmt.Errorf("--timeout %s elapsed", flags.timeout))
		defer cancel()
		keyLock := flock.New(flags.path, flock.SetFlag(os.O_RDONLY))
		defer keyLock.Close()
		trader, err := flags.connectTrader(ctx, nodes, keyLock, newProgressPrinter(command))
		if err != nil {
			return err
		}
		defer trader.Close()
		return run(ctx, trader, arguments)
	})
}

// connectTrader holds keyLock until the first submission, so that commands that run at the same time
// with one key take different sequence numbers.
func (f *traderFlags) connectTrader(
	ctx context.Context, nodes *client.Client, keyLock *flock.Flock, printProgress func(client.Progress),
) (*client.Trader, error) {
	confirmation, isKnown := confirmationsByName[f.confirmationName]
	if !isKnown {
		return nil, fmt.Errorf("--wait is %q, expected final, included or submitted", f.confirmationName)
	}
	key, err := f.loadKey()
	if err != nil {
		return nil, err
	}
	if _, err := keyLock.TryLockContext(ctx, keyLockRetryInterval); err != nil {
		return nil, fmt.Errorf("lock key file %s: %w", f.path, err)
	}
	onProgress := func(progress client.Progress) {
		_ = keyLock.Unlock() // The end of the command releases it in any case.
		printProgress(progress)
	}
	return nodes.NewTrader(ctx, key, client.TraderOptions{Confirmation: confirmation, OnProgress: onProgress})
}

// runTransaction is runWithTrader for a command that sends one transaction and prints its outcome.
func runTransaction(command *cobra.Command, send sendAction) *cobra.Command {
	return runWithTrader(command, func(ctx context.Context, trader *client.Trader, arguments []string) error {
		outcome, err := send(ctx, trader, arguments)
		if err != nil {
			printPartialEffects(command, outcome)
			return err
		}
		return printResult(command, outcome, func(output io.Writer) { printOutcome(output, outcome) })
	})
}

// printPartialEffects prints what a transaction did besides its rejection, such as a refund.
func printPartialEffects(command *cobra.Command, outcome *api.TransactionLookup) {
	if outcome == nil {
		return
	}
	for _, operation := range outcome.Operations {
		if operation.Status == api.OperationApplied || operation.Payout != nil {
			printNotice(command, "%s", operation.Summary)
		}
	}
}

func printOutcome(output io.Writer, outcome *api.TransactionLookup) {
	if len(outcome.Operations) == 0 {
		fmt.Fprintln(output, outcome.Summary)
	}
	for _, operation := range outcome.Operations {
		fmt.Fprintln(output, operation.Summary)
	}
	fmt.Fprintf(output, "Transaction %s %s\n", outcome.ID, formatInclusion(outcome.Inclusion))
}

func formatInclusion(inclusion *api.Inclusion) string {
	switch {
	case inclusion == nil:
		return "(not yet in a block)"
	case inclusion.Final:
		return fmt.Sprintf("(block %d, final)", inclusion.Height)
	default:
		return fmt.Sprintf("(block %d, not yet final)", inclusion.Height)
	}
}

// newProgressPrinter returns a function that prints each new stage of a transaction.
func newProgressPrinter(command *cobra.Command) func(client.Progress) {
	printID, printStage := newStagePrinter(command), newStagePrinter(command)
	return func(progress client.Progress) {
		printID("sent transaction " + progress.TransactionID.String())
		printStage(describeStage(progress))
	}
}

func describeStage(progress client.Progress) string {
	switch outcome := progress.Outcome; {
	case errors.Is(progress.Err, client.ErrUnavailable):
		return fmt.Sprintf("%v; retrying", progress.Err)
	case progress.Err != nil:
		return "the ledger does not have the transaction; resubmitting"
	case outcome.Inclusion == nil:
		return ""
	case len(outcome.Operations) == 0 || outcome.Operations[0].Payout == nil:
		return fmt.Sprintf("included in block %d; waiting for finality", outcome.Inclusion.Height)
	}
	payout := progress.Outcome.Operations[0].Payout
	if payout.Payment != nil {
		return fmt.Sprintf("paid in block %d; waiting for finality", payout.Payment.Height)
	}
	return fmt.Sprintf("included in block %d; payout %s is %s", payout.Cause.Height, payout.ID, payout.Status)
}
