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
	"github.com/kaldera-market/kaldera/internal/ops/launch"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	waitVariable     = "KALDERA_WAIT"
	allowStalledFlag = "allow-stalled"

	// These annotations of a command select the flags that runWithTrader adds.
	delegableAnnotation    = "delegable"
	signsNothingAnnotation = "signs-nothing"
	// urgentAnnotation marks a command that lowers a risk, and so waits only briefly for other commands with its key.
	urgentAnnotation = "urgent"
)

var confirmationsByName = map[string]client.Confirmation{
	"final": client.ConfirmFinal, "included": client.ConfirmIncluded, "submitted": client.ConfirmSubmitted,
}

type (
	// receipt is the outcome of a transaction that a command sent.
	receipt = api.TransactionLookup

	optionsAction func(ctx context.Context, nodes *client.Client, options client.TraderOptions, arguments []string) error
	traderAction  func(ctx context.Context, trader *client.Trader, arguments []string) error
	sendAction    func(ctx context.Context, trader *client.Trader, arguments []string) (*receipt, error)
)

// waitFlags say how long a command waits for its transaction.
type waitFlags struct {
	confirmationName string
	timeout          time.Duration
}

func (f *waitFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.confirmationName, "wait", cmp.Or(os.Getenv(waitVariable), "final"),
		"`stage` to wait for: final, or included or submitted, which a fork can still undo (env "+waitVariable+")")
	completeFlag(command, "wait", slices.Sorted(maps.Keys(confirmationsByName))...)
	f.registerTimeout(command)
}

func (f *waitFlags) registerTimeout(command *cobra.Command) {
	command.Flags().DurationVar(&f.timeout, "timeout", 5*time.Minute, "how long to wait")
}

// runWithOptions is runWithClient with the timeout and the options that f selects.
func (f *waitFlags) runWithOptions(command *cobra.Command, run optionsAction) *cobra.Command {
	addNetworkFlags(command)
	return runWithClient(command, func(nodes *client.Client, arguments []string) error {
		confirmation, isKnown := confirmationsByName[f.confirmationName]
		if !isKnown {
			return fmt.Errorf("--wait is %q, expected final, included or submitted", f.confirmationName)
		}
		options := client.TraderOptions{Confirmation: confirmation, OnProgress: newProgressPrinter(command)}
		options.AllowStalledDeposits, _ = command.Flags().GetBool(allowStalledFlag) // False without the flag.
		ctx, cancel := context.WithTimeoutCause(command.Context(), f.timeout, fmt.Errorf("--timeout %s elapsed", f.timeout))
		defer cancel()
		defer ignoreBrokenPipes()() // The status of a process that SIGPIPE ends would invite a repetition.
		return run(ctx, nodes, options, arguments)
	})
}

func addAllowStalledFlag(command *cobra.Command) {
	command.Flags().Bool(allowStalledFlag, false, "deposit although payouts are stalled or the price is stale")
}

// runWithTrader adds the flags that select a key, a node and a confirmation level to command, and
// makes run its action.
func runWithTrader(command *cobra.Command, run traderAction) *cobra.Command {
	var key keyFlag
	var waiting waitFlags
	var unsigned unsignedFlags
	key.register(command)
	waiting.register(command)
	if command.Annotations[signsNothingAnnotation] == "" {
		unsigned.register(command)
	}
	if command.Annotations[delegableAnnotation] != "" {
		key.registerAccount(command)
	}
	return waiting.runWithOptions(command,
		func(ctx context.Context, nodes *client.Client, options client.TraderOptions, arguments []string) (err error) {
			options.Account = key.account
			var trader *client.Trader
			switch {
			case command.Flags().Changed("unsigned"):
				trader, err = connectOfflineTrader(ctx, command, nodes, unsigned.sender, options)
			case command.Flags().Changed("sequence"):
				err = errors.New("--sequence needs --unsigned")
			default:
				keyLock := flock.New(key.path, flock.SetFlag(os.O_RDONLY))
				defer keyLock.Close()
				trader, err = key.connectTrader(ctx, command, nodes, keyLock, options)
			}
			if err != nil {
				return err
			}
			defer trader.Close()
			err = run(ctx, trader, arguments)
			for command.Annotations[urgentAnnotation] != "" && isSequenceTaken(err) {
				err = run(ctx, trader, arguments)
			}
			if request, needsSignature := errors.AsType[*client.SignatureRequiredError](err); needsSignature {
				return unsigned.saveTransaction(command, request.File)
			}
			return err
		})
}

// allowTradeKeys makes runWithTrader add --account to command.
func allowTradeKeys(command *cobra.Command) *cobra.Command {
	return addAnnotation(command, delegableAnnotation)
}

func addAnnotation(command *cobra.Command, name string) *cobra.Command {
	if command.Annotations == nil {
		command.Annotations = map[string]string{}
	}
	command.Annotations[name] = "true"
	return command
}

// connectTrader holds keyLock until the ledger has the first transaction, so that commands that run at the same time
// with one key take different sequence numbers.
func (f *keyFlag) connectTrader(
	ctx context.Context, command *cobra.Command, nodes *client.Client, keyLock *flock.Flock, options client.TraderOptions,
) (*client.Trader, error) {
	key, account, err := f.loadKeyWithAccount()
	if err != nil {
		return nil, err
	}
	options.Account = account
	if err := lockKeyFile(ctx, command, keyLock); err != nil {
		return nil, fmt.Errorf("lock key file %s: %w", f.path, err)
	}
	options.IsKeyShared = true
	printProgress := options.OnProgress
	options.OnProgress = func(progress client.Progress) {
		if progress.Err == nil && progress.Stage != api.StageQueued {
			_ = keyLock.Unlock() // The end of the command releases it in any case.
		}
		printProgress(progress)
	}
	return connectToNetwork(command, nodes, f.path, func(nodes *client.Client) (*client.Trader, error) { return nodes.NewTrader(ctx, key, options) })
}

func connectOfflineTrader(
	ctx context.Context, command *cobra.Command, nodes *client.Client, sender ledger.Address, options client.TraderOptions,
) (*client.Trader, error) {
	return connectToNetwork(command, nodes, "", func(nodes *client.Client) (*client.Trader, error) {
		return nodes.NewOfflineTrader(ctx, sender, options)
	})
}

// runTransaction is runWithTrader for a command that sends one transaction and prints its outcome.
func runTransaction(command *cobra.Command, send sendAction) *cobra.Command {
	return runWithTrader(command, func(ctx context.Context, trader *client.Trader, arguments []string) error {
		outcome, err := send(ctx, trader, arguments)
		return printReceipt(command, outcome, err)
	})
}

// printReceipt prints the result of a Trader's call, and returns its error.
func printReceipt(command *cobra.Command, outcome *receipt, err error) error {
	if err != nil && outcome == nil {
		return err
	} else if err != nil {
		printPartialEffects(command, outcome)
		if rejected, isRejected := errors.AsType[*client.RejectedError](err); isRejected && hasAppliedBond(outcome) {
			err = fmt.Errorf("%w: %s", launch.ErrBondedWithoutKey, rejected.Error())
		}
		return &outcomeError{err, outcome.ID}
	}
	printSuccess(command, outcome.ID, outcome, func(output io.Writer) { printOutcome(output, outcome) })
	return nil
}

func hasAppliedBond(outcome *api.TransactionLookup) bool {
	return outcome != nil && slices.ContainsFunc(outcome.Operations, func(operation api.OperationOutcome) bool {
		return operation.Kind == "bond" && operation.Status == api.OperationApplied
	})
}

// printSuccess is printResult for a transaction that has succeeded. An exit code of 1 would invite a repetition, so
// a failure to write is only a warning.
func printSuccess(command *cobra.Command, id ledger.Hash, result any, printText func(output io.Writer)) {
	if err := printResult(command, result, printText); err != nil {
		printNotice(command, "warning: transaction %s succeeded, but its result could not be written: %v", id, err)
	}
}

// printPartialEffects prints what a transaction did besides its rejection, such as a refund.
func printPartialEffects(command *cobra.Command, outcome *api.TransactionLookup) {
	if outcome == nil {
		return
	}
	for _, operation := range outcome.Operations {
		if operation.Status == api.OperationApplied || operation.Payout != nil || operation.Deposit != nil {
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
	printID := newStagePrinter(command)
	printStage := newStagePrinter(command)
	printWarning := newStagePrinter(command)
	return func(progress client.Progress) {
		if progress.IsEVMTransaction {
			printID("sent EVM transaction 0x" + progress.TransactionID.String())
		} else {
			printID("sent transaction " + progress.TransactionID.String())
		}
		printStage(describeStage(progress))
		if problem := client.DescribeSettlement(progress.Settlement); problem != "" {
			printWarning("warning: " + problem)
		}
	}
}

func describeStage(progress client.Progress) string {
	switch outcome := progress.Outcome; {
	case progress.Err != nil:
		return fmt.Sprintf("%v; retrying", progress.Err)
	case progress.Stage == api.StageQueued:
		return "queued at the node; the ledger does not have it yet"
	case outcome.Inclusion == nil:
		return ""
	case progress.IsEVMTransaction && outcome.Inclusion.Final:
		return fmt.Sprintf("final in block %d; waiting for the custody batch that proves its outcome", outcome.Inclusion.Height)
	case len(outcome.Operations) == 0 || outcome.Operations[0].Payout == nil:
		return fmt.Sprintf("included in block %d; waiting for finality", outcome.Inclusion.Height)
	}
	payout := progress.Outcome.Operations[0].Payout
	if payout.Payment != nil {
		return fmt.Sprintf("paid in block %d; waiting for finality", payout.Payment.Height)
	}
	return fmt.Sprintf("included in block %d; payout %s is %s", payout.Cause.Height, payout.ID, payout.Status)
}
