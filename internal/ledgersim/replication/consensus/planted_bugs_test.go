//go:build plantedbugs

package consensus_test

import (
	"os/exec"
	"regexp"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/overlaytest"
)

// The arguments that select the tests of a planted bug.
var (
	outcomeSearch   = []string{"-run", "RandomFaultsReplace", "-seeds", "2000", "-check-causes=false"}
	lostBlockSearch = []string{"-run", "RandomFaultsReplace", "-seeds", "2000", "-check-causes=false", "-check-progress=false"}
	causeSearch     = []string{"-run", "RandomFaultsReplace", "-seeds", "2000"}
	joinTests       = []string{"-run", "Barrier|RoundAfter|WatermarkIsOld"}
	changeSearch    = []string{"-run", "RandomChangesAndFaults", "-first-seed", "300", "-seeds", "500", "-check-causes=false", "-check-progress=false"}
	restoreSearch   = []string{"-run", "RestoredMajorities", "-seeds", "500"}
)

func replaceText(path, original, replacement string) []overlaytest.Edit {
	return []overlaytest.Edit{{Path: path, Original: original, Replacement: replacement}}
}

func sendBeforeWrite(messageType string) []overlaytest.Edit {
	return replaceText("node.go", "case raft.LocalAppendThread:", `case raft.LocalAppendThread:
		for _, response := range message.Responses {
			if response.GetType() == raftpb.`+messageType+` && response.GetTo() != response.GetFrom() {
				n.ready.Messages = append(n.ready.Messages, response)
			}
		}`)
}

const lostBlock = "published block replaced|conflict with committed entry|logs have diverged"

var plantedBugs = []struct {
	name      string
	edits     []overlaytest.Edit
	arguments []string
	expected  string
}{
	{"an old disk is trusted", replaceText("watermark.go", "	switch {", "switch {\ncase state.HasHadLeader && applied.Index >= state.Compacted.Index:"), lostBlockSearch, lostBlock},
	{"replicas leave Raft with a fixed period", replaceText("node.go", "-jitterTicks,", "0 * jitterTicks,"), []string{"-run", "TakeTurns"}, "no progress"},
	{"the vote is not stored", replaceText("storage.go", "err = log.SaveState()", ""), causeSearch, "lacks the replica's vote"},
	{"the log is not synced", replaceText("../../store/raft_log.go", "Commit(pebble.Sync)", "Commit(pebble.NoSync)"), outcomeSearch, lostBlock + "|no progress"},
	{"a vote precedes its write", sendBeforeWrite("MsgVoteResp"), causeSearch, "unsaved vote"},
	{"an acknowledgement precedes its write", sendBeforeWrite("MsgAppResp"), causeSearch, "unsaved acknowledgement"},
	{"the barrier is skipped", replaceText("join.go", "err := remote.CommitBarrier(ctx, leader.Index)\n", "err := s.applied, error(nil)\n"), joinTests, "FAIL: TestReplicaThatJoins"},
	{"a rejoined replica votes again", replaceText("storage.go", "state.Vote = s.config.getRaftID()", "state.Vote = 0"), joinTests, "FAIL: TestReplicaThatJoins"},
	{"a heartbeat reveals no rollback", replaceText("node.go", "isRolledBack: true", "isRolledBack: false"), joinTests, "FAIL: TestReplicaWhoseWatermark"},
	{"the watermark's entry is not compared", replaceText("watermark.go", "!log.HasEntry(w.Last)", "false"), lostBlockSearch, lostBlock},
	{"the unapplied tail is not adopted", replaceText("status.go", "if log.HasEntry(s.applied) {", "if s.config.ReplicaCount == 1 && log.HasEntry(s.applied) {"), outcomeSearch, lostBlock + "|no progress"},
	{"one round of queries", replaceText("resume.go", `return wrapNotJoined(cause, fmt.Errorf("it asks the nodes to confirm block %d", proposed.chain.Head.Height))`, "open = proposed"), joinTests, "FAIL: TestProposalPassesOnly"},
	{"a read does not wait for its entries", replaceText("reads.go", "read.commitIndex > appliedIndex", "false"), causeSearch, "stale read"},
	{"a read omits what only a follower has committed", replaceText("acknowledgements.go", "message.Index = new(n.lastIndex)", ""), causeSearch, "stale read"},
	{"half of the replicas commit", replaceText("acknowledgements.go", "sorted[(len(sorted)-1)/2]", "sorted[(len(sorted)+1)/2]"), lostBlockSearch, lostBlock},
	{"reports have no nonce", replaceText("proposal.go", "report.Nonce != open.nonce", "false"), restoreSearch, "final block replaced"},
	{"a timeout replaces the threshold", replaceText("proposal.go", "SupportWeight < progress.Threshold", "SupportWeight < progress.Threshold && open.age < SeatTimeout"), restoreSearch, "final block replaced"},
	{"objections are ignored", replaceText("proposal.go", "case progress.Objection != nil:", "case false:"), []string{"-run", "OneObjection"}, "FAIL: TestOneObjection"},
	{"a replica stays in its old group", replaceText("node.go", "n.leaderlessTicks > leaderlessTicksMax", "false"), outcomeSearch, "no progress"},
	{"a group without a majority is never left", replaceText("join.go", "case answers.isComplete() && !answers.hasGroupWithMajority():", "case false:"), []string{"-run", "GroupWithoutAMajority"}, "no progress"},
	{"groups exchange messages", replaceText("node.go", "message.GetTerm() != 0 && getGroup", "false && getGroup"), []string{"-run", "AnotherGroup"}, "FAIL: TestMessagesOfAnotherGroup"},
	{"a restarted member enters the group", replaceText("join.go", "resumed.Members[own.Index] == own.Nonce &&", ""), []string{"-run", "RestartedMember"}, "FAIL: TestRestartedMember"},
	{"a bare majority resumes", replaceText("resume.go", "s.selectStatuses(Status.isResumable)", "s.statuses"), []string{"-run", "BareMajority"}, "FAIL: TestBareMajority"},
	{"a resume counts by the first membership", replaceText("survey.go", "selectNewest(s.statuses)[0].Memberships", `memberships{NewMembers(3, []string{"machine0", "machine1", "machine2"})}`), []string{"-run", "OldDiskAndTwoLagging"}, "(?s)FAIL: TestOldDiskAndTwo.*-expected"},
	{"a follower counts the acknowledgements of learners", replaceText("acknowledgements.go", "sorted[(len(sorted)-1)/2]", "slices.Sorted(slices.Values(a.indexes[:]))[IndexCount-1-len(sorted)/2]"), changeSearch, lostBlock},
	{"a restarted replica campaigns two changes behind", replaceText("members.go", "l.memberships.getCommitted().Position.Index", "0"), []string{"-run", "TwoChangesBehind"}, "FAIL: TestReplicaTwoChanges"},
	{"a change passes on no incarnation", replaceText("change.go", "Incarnations: s.GetStatus().Incarnations,", ""), []string{"-run", "LearnTheIncarnations"}, "FAIL: TestNewMembers"},
	{"an orphan objects", replaceText("evidence.go", "len(heads) > ledger.FinalityDepth &&", ""), []string{"-run", "OnlyAHigherHeader"}, "orphans alone"},
}

func TestPlantedBugsAreFound(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			arguments := append([]string{"test", "-vet=off", "-overlay", overlaytest.Save(t, bug.edits), "."}, bug.arguments...)
			output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
			violation := regexp.MustCompile(bug.expected).Find(output)
			if err == nil || violation == nil {
				t.Fatalf("expected a failure that matches %q:\n%.3000s", bug.expected, output)
			}
			t.Logf("%s %s", regexp.MustCompile(`seed_\d+`).Find(output), violation)
		})
	}
}
