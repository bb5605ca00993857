package panics

import (
	"fmt"
	"log/slog"
	"runtime/debug"
)

// Catch returns the error of work, or one with the value and the stack of its panic. work must release its locks
// in deferred calls.
func Catch(work func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
	}()
	return work()
}

// CatchAndLog calls work, logs its panic as a failure of the task with that name, and reports whether work returned.
func CatchAndLog(logger *slog.Logger, taskName string, work func()) (hasReturned bool) {
	err := Catch(func() error {
		work()
		return nil
	})
	if err != nil {
		logger.Error("a task failed and the process continues; please report this bug", "task", taskName, "error", err)
	}
	return err == nil
}
