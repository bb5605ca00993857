package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"

	"github.com/spf13/cobra"

	"github.com/kaldera-market/kaldera/internal/dev/bench"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/hugepage"
)

// recordingGCPercent trades time for memory, because recording holds a ledger, a node and every key.
const recordingGCPercent = 40

func newBenchReplayCommand() *cobra.Command {
	var isRecording bool
	var profilePath string
	command := &cobra.Command{
		Use:   "replay TRACE",
		Short: "Time one node's path from block to signature over a trace",
		Long: "Builds the blocks of a trace in a child process, untimed and without its faults. Then times one node over\n" +
			"them: decoding, verification, matching, undo records, the state hash and signing.\n\n" +
			"While 5,000 deposits wait for the transfer cap, the rest of the trace waits too, in additional blocks.",
		Example: "  kaldera scenario generate steady > steady.jsonl\n  kaldera bench replay steady.jsonl --json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if isRecording {
				return replayRecording(command, arguments[0], profilePath)
			}
			directory, err := os.MkdirTemp("", "kaldera-bench-")
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
			recordingPath := filepath.Join(directory, "recording")
			if err := recordInChildProcess(command, arguments[0], recordingPath); err != nil {
				return err
			}
			return replayRecording(command, recordingPath, profilePath)
		},
	}
	command.Flags().BoolVar(&isRecording, "recording", false,
		"the argument is the output of bench record instead of a trace")
	command.Flags().StringVar(&profilePath, "cpu-profile", "", "write a CPU profile of the replay to this `file`")
	return command
}

func recordInChildProcess(command *cobra.Command, tracePath, recordingPath string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	child := exec.CommandContext(command.Context(), executable, "bench", "record", "--json", "--", tracePath, recordingPath)
	child.Stdin, child.Stderr = command.InOrStdin(), command.ErrOrStderr()
	output, err := child.Output()
	var result struct {
		bench.RecordResult
		Error *errorReport
	}
	err = cmp.Or(err, json.Unmarshal(output, &result))
	if result.Error != nil {
		err = errors.New(result.Error.Message)
	}
	if err != nil {
		return fmt.Errorf("build the blocks of %s: %w", tracePath, err)
	}
	if result.RefusedCount > 0 {
		printNotice(command, "warning: the ledger refused %d of the trace's transactions; scenario run lists the reasons",
			result.RefusedCount)
	}
	return nil
}

func replayRecording(command *cobra.Command, recordingPath, profilePath string) error {
	recording, err := os.Open(recordingPath)
	if err != nil {
		return err
	}
	defer recording.Close()
	if profilePath != "" {
		profile, err := os.Create(profilePath)
		if err != nil {
			return err
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	hugepage.AdviseHeap() // As in a node.
	result, err := bench.Replay(command.Context(), recording)
	if err != nil {
		return err
	}
	return printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "Operations   %d in %d blocks (%d rejected, %d trades, %d orders left open)\n",
			result.OperationCount, result.BlockCount, result.RejectionCount, result.TradeCount, result.OpenOrderCount)
		fmt.Fprintf(output, "Throughput   %.0f operations/s (%.2f s on %d cores)\n",
			result.OperationsPerSecond, result.ReplaySeconds, result.CoreCount)
		fmt.Fprintf(output, "Block time   p50 %.2f ms, p99 %.2f ms, max %.2f ms\n",
			result.BlockMsP50, result.BlockMsP99, result.BlockMsMax)
		fmt.Fprintf(output, "Peak memory  %d MiB\nState hash   %s\n", result.PeakRSSBytes>>20, result.StateHash)
	})
}

func newBenchRecordCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "record TRACE RECORDING",
		Short:   "Build the blocks of a trace once, for repeated replays",
		Example: "  kaldera bench record steady.jsonl steady.recording\n  kaldera bench replay --recording steady.recording",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			result, err := recordTrace(command, arguments[0], arguments[1])
			if err != nil {
				return err
			}
			return printResult(command, result, func(output io.Writer) {
				fmt.Fprintf(output, "Built %d blocks with %d operations; the ledger refused %d transactions.\n",
					result.BlockCount, result.LedgerOperationCount, result.RefusedCount)
			})
		},
	}
}

func recordTrace(command *cobra.Command, tracePath, recordingPath string) (bench.RecordResult, error) {
	trace, err := workload.LoadTrace(tracePath)
	if err != nil {
		return bench.RecordResult{}, err
	}
	recording, err := os.OpenFile(recordingPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return bench.RecordResult{}, err
	}
	defer debug.SetGCPercent(debug.SetGCPercent(recordingGCPercent))
	progress := newProgressBar(command, -1, "building blocks")
	result, err := bench.Record(command.Context(), trace, recording, func() { _ = progress.Add(1) })
	_ = progress.Finish()
	err = errors.Join(err, recording.Close())
	if err != nil {
		return bench.RecordResult{}, errors.Join(err, os.Remove(recordingPath))
	}
	return result, nil
}
