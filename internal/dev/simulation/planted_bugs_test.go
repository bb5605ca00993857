//go:build plantedbugs

package simulation

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/overlaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// edit replaces text that occurs exactly once in a file of the module.
type edit struct{ path, original, replacement string }

type plantedBug struct {
	name string
	// expected matches a violation that the bug must cause.
	expected string
	edits    []edit
}

// extendedPlantedBugs show only in the traffic of the seeds from extendedSeedMin on.
var extendedPlantedBugs = []plantedBug{
	{"exchange_id_is_optional", `exchange id`, []edit{
		{"internal/core/exchange/conditions.go", "x.parameters[protocol.ExchangeIDRequired] == 0", "true"},
	}},
	{"orders_need_no_switch", `switch that it needs`, []edit{{"internal/core/exchange/conditions.go", "x.conditions.NeedsSwitch &&", "false &&"}}},
	{"wallet_is_paid_on_the_simulated_ledger", `lacks the form of this ledger`, []edit{
		{"internal/core/exchange/conditions.go", "return x.chainID.IsEVM()", "return true"},
	}},
	{"predecessor_is_paid", `previous custody`, []edit{{"internal/core/exchange/transfer.go", "|| slices.Contains(x.predecessors, request.To)", "|| slices.Contains(x.predecessors[:0], request.To)"}}},
	{"provisional_bids_displace_nothing", `neither a price nor the limit`, []edit{{"internal/core/exchange/apply.go", "x.admitProvisionalBids()", ""}}},
	{"late_replacement_keeps_its_order", `late replacement`, []edit{{"internal/core/exchange/order_replacement.go", "x.closeOrder(slot, reason)", ""}}},
}

// plantedBugs exist only in a compiler overlay, so the production code has no switch for them. The
// build tag keeps this test, which compiles once for each bug, out of a plain go test.
var plantedBugs = []plantedBug{
	{"no_anchor_check", `P4: height`, []edit{
		{"internal/ledgersim/admission.go", "!l.hasBlock(offered.Anchor)", "false"},
	}},
	{"no_sequence_check", `P[346]: height`, []edit{
		{"internal/ledgersim/admission.go", "\tswitch {\n\tcase offered.Sequence < next:",
			"\tswitch {\n\tcase offered.Sequence < next && l.hasBlock(offered.Anchor):\n\tcase offered.Sequence < next:"},
		{"internal/ledgersim/schedule.go", "pending.Sequence != cursor.sequences[pending.Lane]", "pending.Sequence > cursor.sequences[pending.Lane]"},
	}},
	{"no_outbox_rollback", `P5`, []edit{
		{"internal/core/payout/outbox.go", "func (o *Outbox) Rollback(undo *Undo) {", "func (o *Outbox) Rollback(*Undo) {}\nfunc (o *Outbox) _(undo *Undo) {"},
		// The core's own invariant would end almost every run before the simulation's check.
		{"internal/core/exchange/apply.go", "s.checkInvariants(&x.events.Exposure); err != nil", "s.checkInvariants(&x.events.Exposure); false"},
	}},
	{"no_rollback_on_nodes", `refused a block`, []edit{
		{"internal/controller/blocks.go", "\tblock, err := c.chain.ApplyVerified(",
			"\tif verified.Source().Height <= c.chain.Head().Height { return nil, nil }\n" +
				"\tblock, err := c.chain.ApplyVerified("},
	}},
	{"no_recovery_round", `liveness: batch`, []edit{{"internal/controller/blocks.go", "c.pool.OpenRecoveryRound(c.chain.Head().BlockHash)", ""}}},
	{"no_early_shares", `liveness`, []edit{
		{"internal/controller/cosign/pool.go", "from.early = append(from.early, earlyShare{Share: share})", ""},
	}},
	{"no_signature_verification", `liveness`, []edit{{"internal/controller/cosign/tally.go", "if !isValid {", "if false {"}}},
	{"signing_while_syncing", `signs while syncing`, []edit{
		{"internal/controller/output.go", "c.state == Live &&", "c.state != Halted &&"},
	}},
	{"no_posted_signatures", `G4`, []edit{{"internal/controller/blocks.go", "c.collectPostedSignatures(block.Source)", ""}}},
	{"posts_read_from_one_lane", violationUnusedPosts, []edit{
		{"protocol/posted_signatures.go", "; isPost {", "; isPost && transaction.Lane == LaneSignatures {"},
		{"internal/controller/cosign/posting.go", "entry == nil || entry.isComplete()", "true"},
	}},
	{"substitute_counts_for_another_seat", violationMinorityControl, []edit{
		{"internal/ledgersim/signatures.go", "e.addSigner(index, stored.key)", "e.addSigner((index+1)%len(e.authority.Keys), stored.key)"},
	}},
	{"collectors_ignore_substitutes", `P6: batch|` + violationUnusedPosts, []edit{
		{"internal/controller/cosign/submission.go", "!e.usesSubstitutes ||", "true ||"},
	}},
	{"seated_substitute_stays_in_the_rules", violationUnknownSubstitute, []edit{
		{"internal/core/registry/substitutes.go", "r.endSubstitutes(authority, operation.Authority)", "_ = authority"},
	}},
	{"no_relayed_blocks", `G4.*relay`, []edit{
		{"internal/controller/delivery/repair.go", "\te.requestChain()\n", ""},
	}},
	{"no_relayed_reports", `sent no report`, []edit{{"internal/controller/resumption/reporter.go", "r.sendReport(r.offer.source, report)", ""}}},
	{"outdated_reports", `G8`, []edit{{"internal/controller/epoch.go", "if c.appliedHeads.IsAbove(c.highestHeads) {", "if block.Height%7 == 0 {"}}},
	{"loss_without_a_final_block", `G4|liveness`, []edit{
		{"internal/controller/epoch.go", "!c.highestHeads.IsLossProvedBy(&proof.Header)", "proof.Height == 0"},
	}},
	{"unbounded_suspension", violationMinorityControl, []edit{
		{"internal/core/registry/suspension.go", "plan.activeWeight-weight >= activeWeightMin", "activeWeightMin > 0"},
	}},
	{"majority_approves_bonds", violationMinorityControl, []edit{
		{"internal/core/registry/approval.go", ", r.Elected().Authority.Threshold", ", r.Elected().TotalWeight/2"},
	}},
	{"ballots_outlast_decisions", `threshold of valid ballots`, []edit{
		{"internal/core/registry/approval.go", "r.voidBallots(isVoid)", ""},
	}},
	{"median_raises_price", violationMovedPrice, []edit{
		{"internal/core/registry/price.go", "weight-quorum+1", "weight"},
	}},
	{"rotation_before_refunds", violationLowStake, []edit{
		{"protocol/rules.go", "RotatesBehindRefunds = true", "RotatesBehindRefunds = false"},
	}},
	{"no_vote_floors", violationWeakerParameter, []edit{
		{"protocol/parameters_votes.go", "rule == notBelowGenesis && value < genesis[p]", "false"},
	}},
	{"no_notice", violationWeakerParameter, []edit{{
		"internal/core/registry/vote.go", "vote.Parameter.ComputeNoticeBlocks(vote.Value, &r.parameters, r.genesisParameters)", "1",
	}}},
	{"suspension_lowers_collateral", violationLostCollateral, []edit{
		{"internal/core/registry/set.go", "Collateral: s.Collateral,", "Collateral: s.Collateral - uint64(len(owners)),"},
	}},
	{"checkpoint_from_any_sender", `P[45]: node|suspects theft`, []edit{
		{"proof/certificate.go", "transaction.Sender == v.network.CustodyAddress &&", ""},
	}},
	{"feed_follows_fills", violationMovedPrice, []edit{
		{"internal/controller/pricefeed/feed.go", "\tf.height, f.blockHash = block.Height,",
			"for _, trade := range block.Trades { added.spreads[trade.Market] = priceRange{trade.Price, trade.Price} }\n" +
				"f.height, f.blockHash = block.Height,"},
	}},
}

// seedsMax bounds a search, which ends at its first match. CI simulates as many seeds.
const seedsMax = 200

var (
	expectedViolation = flag.String("violation", "", "the pattern that TestSearch must find")
	firstSearchSeed   = flag.Uint64("first-seed", 1, "the first seed of TestSearch")
	searchOptions     = flag.String("options", "{}", "the Options of TestSearch, in JSON")
)

// TestSearch runs in the binaries that TestPlantedBugsAreFound compiles.
func TestSearch(t *testing.T) {
	if *expectedViolation == "" {
		t.Skip("-violation is not set")
	}
	var options Options
	require.NoError(t, json.Unmarshal([]byte(*searchOptions), &options))
	searchSeeds(t, options, *expectedViolation)
}

// searchSeeds runs beside the other searches. Its batches grow slowly, because a match wastes the later seeds of its batch.
func searchSeeds(t *testing.T, options Options, expected string) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	pattern := regexp.MustCompile(expected)
	var failures []Result
	for seedCount, batchSize := uint64(0), uint64(1); seedCount < seedsMax; seedCount, batchSize = seedCount+batchSize, 1+(seedCount+batchSize)/3 {
		summary, err := RunSeeds(ctx, *firstSearchSeed+seedCount, min(batchSize, seedsMax-seedCount), options, func(result Result) {
			if index := slices.IndexFunc(result.Violations, pattern.MatchString); index >= 0 && ctx.Err() == nil {
				t.Logf("seed %d: %.200s", result.Seed, result.Violations[index])
				cancel()
			}
		})
		if err != nil {
			return // Only a match cancels ctx.
		}
		failures = append(failures, summary.Failures...)
	}
	t.Errorf("no violation of %d seeds matches %q; the failures are %v", seedsMax, expected, failures)
}

func TestPlantedBugsAreFound(t *testing.T) {
	t.Parallel()
	for firstSeed, bugs := range map[uint64][]plantedBug{1: plantedBugs, extendedSeedMin: extendedPlantedBugs} {
		for _, bug := range bugs {
			t.Run(bug.name, func(t *testing.T) {
				t.Parallel()
				runSearch(t, compileSearch(t, bug.edits), firstSeed, Options{}, bug.expected)
			})
		}
	}
}

// The rules that nodes only replay have real bugs, which the checks must find once nodes sign under them.
func TestPlantedOldRulesShowTheirBugs(t *testing.T) {
	t.Parallel()
	executable := compileSearch(t, []edit{{"protocol/signed_rules.go", "SignedRulesVersionMin = 4", "SignedRulesVersionMin = 1"}})
	for options, kinds := range map[Options][]string{
		{RulesVersion: 1, CoalitionPercent: safePercent}: {violationMinorityControl, violationLostCollateral, violationLowStake},
		{RulesVersion: 1, CoalitionPercent: 90}:          {violationWeakerParameter, violationUnknownRules},
		{RulesVersion: 2, CoalitionPercent: safePercent}: {violationMinorityControl},
		{RulesVersion: 2}: {violationObstructedTaker, violationExcludedDeposits, violationDroppedHalt, violationExpelledStayed},
		{RulesVersion: 3}: {violationFreezableCustody},
		{RulesVersion: 3, NodeCount: 14, LosesKeys: true}: {violationFrozenCustody},
	} {
		for _, kind := range kinds {
			t.Run(fmt.Sprintf("version_%d_%s", options.RulesVersion, kind), func(t *testing.T) {
				t.Parallel()
				runSearch(t, executable, 1, options, kind)
			})
		}
	}
}

// compileSearch returns the path of this package's test binary with edits.
func compileSearch(t *testing.T, edits []edit) string {
	executable := filepath.Join(t.TempDir(), "search")
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-o", executable, "-ldflags=-s", "-vet=off",
		"-overlay", writeOverlay(t, edits), "-tags", "plantedbugs").CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	return executable
}

// runSearch runs TestSearch in executable.
func runSearch(t *testing.T, executable string, firstSeed uint64, options Options, expected string) {
	output, err := exec.CommandContext(t.Context(), executable, "-test.v", "-test.timeout", "30m", "-test.run", "^TestSearch$",
		"-first-seed", fmt.Sprint(firstSeed), "-violation", expected, "-options", string(require.Value(json.Marshal(options)))).CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	t.Logf("%s", regexp.MustCompile(`seed \d+: .*`).Find(output))
}

// writeOverlay returns the path of a go build overlay that applies edits.
func writeOverlay(t *testing.T, edits []edit) string {
	var converted []overlaytest.Edit
	for _, change := range edits {
		path := filepath.Join("../../..", change.path)
		converted = append(converted, overlaytest.Edit{Path: path, Original: change.original, Replacement: change.replacement})
	}
	return overlaytest.Save(t, converted)
}
