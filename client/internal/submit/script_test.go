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
	runner := &scriptRunner{t: t, credits: map[int]int{}}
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
	words   []string
	credits map[int]int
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

func (r *scriptRunner) parseNode() int { return int(r.parseNumber("node", 0)) }

func (r *scriptRunner) parseDeadline() time.Duration {
	return r.now + r.parseDuration("timeout_ms", uint64(time.Hour.Milliseconds()))
}

func (r *scriptRunner) takeCredit(node int) bool {
	if r.credits[node] == 0 {
		return false
	}
	r.credits[node]--
	return true
}

func (r *scriptRunner) hasFlag(name string) bool { return slices.Contains(r.words[1:], name) }

func parseID(name string) (id ledger.Hash) {
	copy(id[:], name)
	return id
}

func formatID(id ledger.Hash) string { return string(bytes.TrimRight(id[:], "\x00")) }

var (
	kindNames    = []string{KindOther: "other", KindUrgent: "urgent", KindNoOp: "no_op"}
	failureNames = []string{FailureLost: "lost", FailureDeclined: "declined", FailureInvalid: "invalid", FailurePostponed: "postponed"}
	verdictNames = []string{VerdictUnproven: "unproven", VerdictExecuted: "executed", VerdictFailed: "failed"}
)

func (r *scriptRunner) applyInput(line string) (outputs []string) {
	words := strings.Fields(line)
	switch r.words = words[1:]; words[0] {
	case "config":
		responseTime := r.parseDuration("response_ms", 1750)
		r.Machine = New(Config{
			NodeCount: int(r.parseNumber("nodes", 1)), RetryDelay: r.parseDuration("retry_delay_ms", 500),
			AddJitter: func(delay time.Duration) time.Duration { return delay }, HasCredit: r.takeCredit,
			GetResponseTime:    func(int) time.Duration { return responseTime },
			InclusionBlocksMax: r.parseNumber("inclusion_blocks_max", 3), GapLengthMax: 1000, RefusalBlocksMax: r.parseNumber("refusal_blocks_max", 0),
		})
	case "add":
		r.Add(Delivery{
			ID: parseID(r.words[0]), Lane: r.parseLane(), Sequence: r.parseNumber("sequence", 0),
			Kind: Kind(slices.Index(kindNames, r.findOption("kind", "other"))), NeedsReceipt: r.hasFlag("payment"),
			CancelsAll: r.hasFlag("cancels_all"), IsResumed: r.hasFlag("resumed"), IsKeyless: r.hasFlag("keyless"), Deadline: r.parseDeadline(),
		})
	case "call":
		r.RequestCredit(&Ticket{Deadline: r.parseDeadline(), Call: r.words[0]})
	case "credit":
		r.credits[r.parseNode()] += int(r.parseNumber("amount", 0))
		r.RetryCredit()
	case "wait":
		endTime := r.now + time.Duration(require.Value(strconv.Atoi(r.words[0])))*time.Millisecond
		for wakeTime := r.GetWakeTime(); wakeTime <= endTime; wakeTime = r.GetWakeTime() {
			r.SetTime(max(r.now, wakeTime))
			r.Tick()
		}
		r.SetTime(endTime)
	case "sleep":
		r.SetTime(r.now + time.Duration(require.Value(strconv.Atoi(r.words[0])))*time.Millisecond)
	case "update":
		r.ApplyUpdate(r.parseNode(), r.parseUpdate())
	case "error":
		var ids []ledger.Hash
		for _, word := range r.words[1:] {
			ids = append(ids, parseID(word)) // An option is the id of no transaction.
		}
		r.ApplyFailure(r.parseNode(), ids, Failure{
			Kind: FailureKind(slices.Index(failureNames, r.words[0])), Code: r.findOption("code", "refused"),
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
	case "end":
	default:
		r.t.Fatalf("input %q is unknown", line)
	}
	for _, output := range r.TakeOutputs(nil) {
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
	if output.Ticket != nil {
		id = output.Ticket.Call.(string)
	}
	var ids string
	for _, member := range output.IDs {
		ids += " " + formatID(member)
	}
	return map[OutputType]string{
		OutputSign:        "sign " + id,
		OutputNoCredit:    "no_credit " + id,
		OutputSend:        fmt.Sprintf("send node=%d%s", output.Node, ids),
		OutputRelease:     fmt.Sprintf("release node=%d%s", output.Node, ids),
		OutputProgress:    fmt.Sprintf("progress %s %s", id, output.Stage),
		OutputVerify:      fmt.Sprintf("verify %s node=%d %s", id, output.Node, verdictNames[output.Claim]),
		OutputSignNoOp:    fmt.Sprintf("sign_no_op lane=%d sequence=%d", output.Lane.Index, output.Sequence),
		OutputReadAccount: fmt.Sprintf("read_account lane=%d", output.Lane.Index),
		OutputUnconfirmed: "unconfirmed " + id,
		OutputFinal:       "final " + id,
		OutputFailed:      fmt.Sprintf("failed %s %s", id, output.Code),
	}[output.Type]
}
