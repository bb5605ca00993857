package submit

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// TestScripts runs the cases whose format testdata/client/README.md describes.
func TestScripts(t *testing.T) {
	paths := require.Value(filepath.Glob("../../../testdata/client/delivery/*.txt"))
	if len(paths) == 0 {
		t.Fatal("found no script")
	}
	for _, path := range paths {
		for _, text := range strings.Split("\n"+string(require.Value(os.ReadFile(path))), "\n== ")[1:] {
			name, body, _ := strings.Cut(text, "\n")
			t.Run(filepath.Base(path)+"/"+name, func(t *testing.T) { runScript(t, body) })
		}
	}
}

func runScript(t *testing.T, body string) {
	runner := &scriptRunner{t: t}
	runner.applyInput("config")
	var input string
	var expected, actual []string
	for line := range strings.Lines(body + "\nend") {
		line, _, _ = strings.Cut(line, "#")
		if line = strings.TrimSpace(line); strings.HasPrefix(line, ">") {
			expected = append(expected, strings.TrimSpace(line[1:]))
		} else if line != "" {
			slices.Sort(expected)
			if slices.Sort(actual); !slices.Equal(expected, actual) {
				t.Fatalf("the outputs of %q at %s are %q, expected %q", input, runner.now, actual, expected)
			}
			input, expected, actual = line, nil, runner.applyInput(line)
		}
	}
}

type scriptRunner struct {
	t *testing.T
	*Machine
	// words holds the arguments of the current input.
	words []string
}

// findOption returns the value of the argument name=value, or defaultValue.
func (r *scriptRunner) findOption(name, defaultValue string) string {
	for _, word := range r.words {
		if value, found := strings.CutPrefix(word, name+"="); found {
			return value
		}
	}
	return defaultValue
}

func (r *scriptRunner) parseNumber(name string, defaultValue uint64) uint64 {
	return require.Value(strconv.ParseUint(r.findOption(name, fmt.Sprint(defaultValue)), 10, 64))
}

func (r *scriptRunner) parseDuration(name string, defaultMs uint64) time.Duration {
	return time.Duration(r.parseNumber(name, defaultMs)) * time.Millisecond
}

func (r *scriptRunner) parseLane() Lane { return Lane{Index: uint8(r.parseNumber("lane", 1))} }

func (r *scriptRunner) parseRequest() RequestID {
	return RequestID(require.Value(strconv.Atoi(r.words[0][1:])))
}

func (r *scriptRunner) hasFlag(name string) bool { return slices.Contains(r.words[1:], name) }

func parseID(name string) (id ledger.Hash) {
	copy(id[:], name)
	return id
}

func formatID(id ledger.Hash) string { return string(bytes.TrimRight(id[:], "\x00")) }

var (
	kindNames    = []string{KindOther: "other", KindOrder: "order", KindUrgent: "urgent", KindNoOp: "no_op"}
	failureNames = []string{FailureLost: "lost", FailureDeclined: "declined", FailureInvalid: "invalid", FailureClosed: "closed"}
	verdictNames = []string{VerdictUnproven: "unproven", VerdictExecuted: "executed", VerdictFailed: "failed"}
)

func (r *scriptRunner) applyInput(line string) (outputs []string) {
	words := strings.Fields(line)
	switch r.words = words[1:]; words[0] {
	case "config":
		r.Machine = New(Config{
			NodeCount: int(r.parseNumber("nodes", 1)), RetryDelay: r.parseDuration("retry_delay_ms", 500),
			AddJitter: func(delay time.Duration) time.Duration { return delay }, SubmitTimeout: r.parseDuration("submit_timeout_ms", 30_000),
			OpenRequestsMax: int(r.parseNumber("open_requests_max", 256)), RequestLengthMax: 100, RequestBytesMax: 511 << 10, GapLengthMax: 1000,
			ShedTimeout: r.parseDuration("shed_timeout_ms", 0), RefusalBlocksMax: r.parseNumber("refusal_blocks_max", 0),
		})
	case "add":
		r.Add(Delivery{
			ID: parseID(r.words[0]), Lane: r.parseLane(), Sequence: r.parseNumber("sequence", 0),
			Kind: Kind(slices.Index(kindNames, r.findOption("kind", "other"))), NeedsReceipt: r.hasFlag("payment"),
			IsResumed: r.hasFlag("resumed"), IsKeyless: r.hasFlag("keyless"), Group: r.findOption("group", ""), SizeBytes: int(r.parseNumber("size", 0)),
		})
	case "wait":
		endTime := r.now + time.Duration(require.Value(strconv.Atoi(r.words[0])))*time.Millisecond
		for wakeTime := r.GetWakeTime(); wakeTime <= endTime; wakeTime = r.GetWakeTime() {
			r.SetTime(max(r.now, wakeTime))
			r.Tick()
		}
		r.SetTime(endTime)
	case "update":
		r.ApplyUpdate(r.parseRequest(), r.parseUpdate())
	case "error":
		r.ApplyFailure(r.parseRequest(), Failure{
			Kind: FailureKind(slices.Index(failureNames, r.words[1])), Code: r.findOption("code", "refused"),
			RetryAfter: r.parseDuration("retry_after_ms", 0), PausesOrders: r.hasFlag("pause"),
		})
	case "verdict":
		r.ApplyVerdict(parseID(r.words[0]), Verdict(slices.Index(verdictNames, r.words[1])))
	case "account":
		r.FillGaps(r.parseLane(), r.parseNumber("sequence", 0))
	case "select":
		r.Node = require.Value(strconv.Atoi(r.words[0]))
	case "remove":
		r.Remove(parseID(r.words[0]))
	case "next_sequence":
		return []string{fmt.Sprint("sequence ", r.GetNextSequence(r.parseLane(), r.parseNumber("sequence", 0)))}
	case "paused":
		return []string{fmt.Sprint("paused ", r.IsPaused())}
	case "end":
	default:
		r.t.Fatalf("input %q is unknown", line)
	}
	for _, output := range r.TakeOutputs() {
		outputs = append(outputs, formatOutput(output))
	}
	return outputs
}

func (r *scriptRunner) parseUpdate() *api.SubmissionUpdate {
	update := &api.SubmissionUpdate{
		AsOf: api.AsOf{Height: r.parseNumber("height", 0), Stale: r.hasFlag("stale")}, NextUpdateMs: r.parseNumber("next_ms", 0), PauseOrdersMs: r.parseNumber("pause_ms", 0),
	}
	for _, word := range r.words {
		if parts := append(strings.Split(word, ":"), "", ""); strings.Contains(word, ":") {
			refusal := &api.Refusal{Code: ledger.SubmitCode(cmp.Or(parts[2], "refused")), Final: parts[3] == "final"}
			update.Transactions = append(update.Transactions, api.TransactionProgress{ID: parseID(parts[0]), Stage: api.Stage(parts[1]), Refusal: refusal})
		}
	}
	return update
}

func formatOutput(output Output) string {
	id := formatID(output.ID)
	var ids string
	for _, member := range output.IDs {
		ids += " " + formatID(member)
	}
	return map[OutputType]string{
		OutputSend:        fmt.Sprintf("send r%d node=%d%s", output.Request, output.Node, ids),
		OutputClose:       fmt.Sprintf("close r%d", output.Request),
		OutputProgress:    fmt.Sprintf("progress %s %s", id, output.Stage),
		OutputVerify:      fmt.Sprintf("verify %s node=%d %s", id, output.Node, verdictNames[output.Claim]),
		OutputSignNoOp:    fmt.Sprintf("sign_no_op lane=%d sequence=%d", output.Lane.Index, output.Sequence),
		OutputReadAccount: fmt.Sprintf("read_account lane=%d", output.Lane.Index),
		OutputUnconfirmed: "unconfirmed " + id,
		OutputFinal:       "final " + id,
		OutputFailed:      fmt.Sprintf("failed %s %s", id, output.Code),
		OutputShed:        "shed " + id,
	}[output.Type]
}
