package scenario

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/ops/audit"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// VerifyBlockInterval fits Verify's roughly 400 blocks into 15 minutes. It gives the nodes less
	// time than the real interval does, so a pass holds for that too.
	VerifyBlockInterval = 2 * time.Second

	verifySteadyBlocks = 75
)

// SelectNodeCount returns the largest network that this machine runs in real time: ten nodes for
// each core, within the sizes that a signer set may have.
func SelectNodeCount() int {
	return min(max(10*runtime.GOMAXPROCS(0), int(protocol.NewDefaultParameters()[protocol.SignersMin])), protocol.SignersMax)
}

// VerifyOptions configures Verify. With an empty Directory it uses a temporary one, which it
// removes if there is no violation.
type VerifyOptions struct {
	Options
	NodeCount int
	// OnStart is called before each scenario.
	OnStart func(name, directory string)
}

// Verification is the result of Verify.
type Verification struct {
	ViolationCount int `json:"violation_count"`
	// Directory is empty if it has been removed.
	Directory string        `json:"directory,omitempty"`
	Claims    []Claim       `json:"claims"`
	Runs      []VerifiedRun `json:"runs"`
}

// Claim is a promise, or a failure that the system must survive.
type Claim struct {
	ID        string `json:"id"`
	Statement string `json:"statement"`
	// Scenario names the run that shows a failure. Every run checks every promise.
	Scenario string `json:"scenario,omitempty"`
	IsMet    bool   `json:"is_met"`
}

// VerifiedRun is one scenario of a Verification.
type VerifiedRun struct {
	Scenario string  `json:"scenario"`
	Summary  string  `json:"summary"`
	Report   *Report `json:"report"`
}

var claims = []Claim{
	{ID: "P1", Statement: "Funds in open orders stay within the collateral limit"},
	{ID: "P2", Statement: "Any excess is refunded within 120 s of blocks (40 in the standard profile)"},
	{ID: "P3", Statement: "Every deposit is credited or refunded exactly once"},
	{ID: "P4", Statement: "Nothing leaves custody without threshold signatures of the replayed state"},
	{ID: "P5", Statement: "All live nodes publish the same state hashes"},
	{ID: "P6", Statement: "Withdrawals may be delayed, but are never duplicated or lost"},
	{ID: "Load", Statement: "A withdrawal that no fork touches is paid in the next block", Scenario: "steady"},
	{ID: "F1", Statement: "A price drop refunds 20,000 orders, each once", Scenario: "refund-storm"},
	{ID: "F2", Statement: "Lagging nodes do not stop payouts", Scenario: "lagging-nodes"},
	{ID: "F3", Statement: "A rotation neither loses nor replays signed transfers", Scenario: "signer-rotation"},
}

// Verify runs the steady load and the three failures, one after another.
func Verify(ctx context.Context, options VerifyOptions) (result *Verification, err error) {
	result = &Verification{Directory: options.Directory, Claims: slices.Clone(claims)}
	if options.Directory == "" {
		result.Directory, err = os.MkdirTemp("", "kaldera-verify-")
		if err != nil {
			return nil, err
		}
	}
	for _, claim := range claims {
		if claim.Scenario == "" {
			continue
		}
		if err := result.addRun(ctx, claim.Scenario, options); err != nil {
			return nil, fmt.Errorf("%s: %w", claim.Scenario, err)
		}
	}
	result.evaluateClaims()
	if options.Directory == "" && result.ViolationCount == 0 {
		err, result.Directory = os.RemoveAll(result.Directory), ""
	}
	return result, err
}

func (v *Verification) addRun(ctx context.Context, name string, options VerifyOptions) error {
	builtin, _ := FindBuiltin(name)
	builtin.Shape.Nodes = options.NodeCount
	if builtin.addLines == nil {
		builtin.Shape.Blocks = verifySteadyBlocks
	}
	trace, err := builtin.Generate(options.Seed)
	if err != nil {
		return err
	}
	options.Directory = filepath.Join(v.Directory, name)
	options.OnStart(name, options.Directory)
	report, err := Run(ctx, trace, options.Options)
	if err != nil {
		return err
	}
	v.Runs = append(v.Runs, VerifiedRun{Scenario: name, Summary: builtin.Summary, Report: report})
	v.ViolationCount += report.ViolationCount
	return nil
}

// evaluateClaims fails a promise that any run violated, and a failure whose run had any violation.
func (v *Verification) evaluateClaims() {
	for index, claim := range v.Claims {
		v.Claims[index].IsMet = !slices.ContainsFunc(v.Runs, func(run VerifiedRun) bool {
			return slices.ContainsFunc(run.Report.Violations, func(violation audit.Violation) bool {
				return run.Scenario == claim.Scenario || string(violation.Promise) == claim.ID
			})
		})
	}
}

// WriteText writes the evidence of each run, and then the outcome of each claim.
func (v *Verification) WriteText(output io.Writer) {
	for _, run := range v.Runs {
		fmt.Fprintf(output, "== %s. %s\n\n", run.Scenario, run.Summary)
		run.Report.WriteText(output)
		fmt.Fprintln(output)
	}
	fmt.Fprint(output, "== Summary\n\n")
	for _, claim := range v.Claims {
		fmt.Fprintf(output, "%s  %-4s  %s\n", formatOutcome(claim.IsMet), claim.ID, claim.Statement)
	}
}
