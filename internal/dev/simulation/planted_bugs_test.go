//go:build plantedbugs

package simulation

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// edit replaces text that occurs exactly once in a file below internal/.
type edit struct{ path, original, replacement string }

// plantedBugs exist only in a compiler overlay, so the production code has no switch for them. The
// build tag keeps this test, which compiles once for each bug, out of a plain go test.
var plantedBugs = []struct {
	name string
	// expected matches a violation that the bug must cause.
	expected string
	edits    []edit
}{
	{"no_anchor_check", `P4: height`, []edit{
		{"ledgersim/admission.go", "!offered.Anchor.Hash.IsZero() && !l.hasBlock(offered.Anchor)", "false"},
	}},
	{"no_sequence_check", `P[346]: height`, []edit{
		{"ledgersim/admission.go", "\tswitch {\n\tcase offered.Sequence < next:",
			"\tswitch {\n\tcase offered.Sequence < next && l.hasBlock(offered.Anchor):\n\tcase offered.Sequence < next:"},
		{"ledgersim/production.go", "pending.Sequence != stored.sequences[pending.Lane]", "pending.Sequence > stored.sequences[pending.Lane]"},
	}},
	{"no_outbox_rollback", `P5`, []edit{
		{"payout/outbox.go", "func (o *Outbox) Rollback(undo *Undo) {", "func (o *Outbox) Rollback(*Undo) {}\nfunc (o *Outbox) _(undo *Undo) {"},
	}},
	{"no_rollback_on_nodes", `refused a block`, []edit{
		{"replica/blocks.go", "\tblock, err := r.chain.ApplyVerified(",
			"\tif verified.Source().Height <= r.chain.Head().Height { return nil, nil }\n" +
				"\tblock, err := r.chain.ApplyVerified("},
	}},
	{"no_recovery_round", `liveness: batch`, []edit{{"replica/blocks.go", "r.pool.OpenRecoveryRound(block.BlockHash)", ""}}},
	{"no_early_shares", `liveness`, []edit{
		{"cosign/pool.go", "from.early = append(from.early, earlyShare{Share: share})", ""},
	}},
	{"no_signature_verification", `liveness`, []edit{{"cosign/tally.go", "if !isValid {", "if false {"}}},
	{"signing_while_syncing", `signs while syncing`, []edit{
		{"replica/output.go", "r.state == Live &&", "r.state != Halted &&"},
	}},
}

func TestPlantedBugsAreFound(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", writeOverlay(t, bug.edits),
				"-run", "^TestSeedsKeepEveryPromise$", ".", "-seeds", "20").CombinedOutput()
			violation := regexp.MustCompile(`.*` + bug.expected + `.*`).Find(output)
			if err == nil || violation == nil {
				t.Fatalf("no violation matches %q:\n%s", bug.expected, output)
			}
			t.Logf("%s: %s", regexp.MustCompile(`\d+ of \d+ seeds failed`).Find(output), violation)
		})
	}
}

// writeOverlay returns the path of a go build overlay that applies edits.
func writeOverlay(t *testing.T, edits []edit) string {
	writeFile := func(content []byte) string {
		path := filepath.Join(t.TempDir(), "content")
		return requireValue(path, os.WriteFile(path, content, 0o600))
	}
	replacements := map[string]string{}
	for _, change := range edits {
		path := requireValue(filepath.Abs(filepath.Join("..", change.path)))
		source := string(requireValue(os.ReadFile(path)))
		if count := strings.Count(source, change.original); count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1; update the planted bug", change.path, count, change.original)
		}
		replacements[path] = writeFile([]byte(strings.Replace(source, change.original, change.replacement, 1)))
	}
	return writeFile(requireValue(json.Marshal(map[string]any{"Replace": replacements})))
}
