package scenario

import (
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/kaldera-market/kaldera/internal/ops/audit"
)

// Report is the audit's report together with what only the runner knows. Its violations also
// include failed expectations, crashed processes and nodes that never caught up.
type Report struct {
	audit.Report
	Seed            uint64         `json:"seed"`
	NodeCount       int            `json:"node_count"`
	WaitForFinality bool           `json:"wait_for_finality"`
	Timing          Timing         `json:"timing"`
	Expectations    []*Expectation `json:"expectations"`
	// Outages lists the blocks for which the injected faults left no threshold able to sign.
	Outages []audit.HeightRange `json:"outages,omitempty"`
	// InjectedViolations holds what the audit found about the transaction of a steal line.
	InjectedViolations []audit.Violation `json:"injected_violations,omitempty"`
	// AdmissionRejections counts, by reason code, the rejected approvals, key registrations and node operations.
	AdmissionRejections map[string]int `json:"admission_rejections,omitempty"`
	// SkippedLines explains the first of the skipped lines.
	SkippedLines []string `json:"skipped_lines,omitempty"`
	// ResubmittedCount counts the trace's transactions that a fork or a ledger restart dropped.
	ResubmittedCount int `json:"resubmitted_count"`
	// EVM is nil on the simulated ledger.
	EVM *EVMReport `json:"evm,omitempty"`
}

// Timing compares the configured block interval with the measured one.
type Timing struct {
	CoreCount           int   `json:"core_count"`
	IsLockstep          bool  `json:"is_lockstep"`
	BlockIntervalMs     int64 `json:"block_interval_ms"`
	BlockIntervalMsMean int64 `json:"block_interval_ms_mean"`
	BlockIntervalMsMax  int64 `json:"block_interval_ms_max"`

	blockCount int64
	total      time.Duration
}

func (t *Timing) addInterval(interval time.Duration) {
	t.blockCount, t.total = t.blockCount+1, t.total+interval
	t.BlockIntervalMsMean = t.total.Milliseconds() / t.blockCount
	t.BlockIntervalMsMax = max(t.BlockIntervalMsMax, interval.Milliseconds())
}

func newReport(options Options) *Report {
	return &Report{
		Seed: options.Seed, WaitForFinality: options.WaitForFinality, Expectations: []*Expectation{},
		Timing: Timing{
			CoreCount: runtime.GOMAXPROCS(0), IsLockstep: options.IsLockstep,
			BlockIntervalMs: options.BlockInterval.Milliseconds(),
		},
	}
}

func (r *Report) addViolation(promise audit.Promise, height uint64, format string, arguments ...any) {
	r.ViolationCount++
	r.Violations = append(r.Violations, audit.Violation{
		Promise: promise, Height: height, Message: fmt.Sprintf(format, arguments...),
	})
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(output io.Writer) {
	r.writeExpectations(output)
	fmt.Fprintln(output)
	r.Report.WriteText(output)
	if len(r.Violations) > 0 && r.NodeCount > r.Timing.CoreCount && !r.Timing.IsLockstep {
		fmt.Fprintln(output, "\nThe nodes shared cores. If a payout was late, --lockstep shows whether that was the cause.")
	}
}

func (r *Report) writeExpectations(output io.Writer) {
	fmt.Fprintf(output, "%d nodes on %d cores, %d final blocks, %d ms apart on average\n",
		r.NodeCount, r.Timing.CoreCount, r.FinalHeight, r.Timing.BlockIntervalMsMean)
	if r.EVM != nil {
		r.EVM.writeText(output)
	}
	for _, expectation := range r.Expectations {
		fmt.Fprintf(output, "  %s  %s\n", formatOutcome(expectation.IsMet), expectation)
	}
	for _, description := range r.SkippedLines {
		fmt.Fprintf(output, "  SKIP  %s\n", description)
	}
	if otherCount := r.SkippedLineCount - len(r.SkippedLines); otherCount > 0 {
		fmt.Fprintf(output, "  SKIP  %d more lines\n", otherCount)
	}
	for _, violation := range r.InjectedViolations {
		fmt.Fprintf(output, "  %s  the audit found the injected theft: %s\n", formatOutcome(true), violation.Message)
	}
}

func formatOutcome(hasPassed bool) string {
	if hasPassed {
		return "PASS"
	}
	return "FAIL"
}

// CheckViolations returns the error with which a command ends after violationCount violations.
func CheckViolations(violationCount int, directory string) error {
	if violationCount == 0 {
		return nil
	}
	return fmt.Errorf("violations: %d; the logs are in %s", violationCount, directory)
}
