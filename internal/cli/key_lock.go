package cli

import (
	"context"
	"errors"
	"time"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	keyLockRetryInterval = 10 * time.Millisecond
	// keyLockNoticeDelay is how long a command waits silently for another with its key. An urgent one then proceeds.
	keyLockNoticeDelay = 2 * time.Second
)

// lockKeyFile may return nil without the lock for an urgent command. The lock only avoids conflicts of sequence numbers,
// which are safe to repeat.
func lockKeyFile(ctx context.Context, command *cobra.Command, keyLock *flock.Flock) error {
	silentCtx, cancel := context.WithTimeout(ctx, keyLockNoticeDelay)
	defer cancel()
	if _, err := keyLock.TryLockContext(silentCtx, keyLockRetryInterval); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	if command.Annotations[urgentAnnotation] != "" {
		printNotice(command, "another command is using %s; continuing without waiting for it", keyLock.Path())
		return nil
	}
	printNotice(command, "waiting for another command that is using %s", keyLock.Path())
	_, err := keyLock.TryLockContext(ctx, keyLockRetryInterval)
	return err
}

func isSequenceTaken(err error) bool {
	refusal, isRefused := errors.AsType[*client.RefusedError](err)
	return isRefused && (refusal.Code == ledger.SubmitSequenceConflict || refusal.Code == ledger.SubmitSequenceConsumed)
}
