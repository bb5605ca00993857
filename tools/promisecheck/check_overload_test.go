package main

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// leaderSilence is a period in which replica 0, the leader until then, neither answers nor refuses a connection.
type leaderSilence struct {
	durationMs int64
	// restartOffsetMs is the time from the start of the silence to a restart of replica 0, or 0 if there is none.
	restartOffsetMs int64
}

func findSilenceStart(f *record) int64 {
	return f.replicaResponses[len(f.replicaResponses)*3/4].ReceivedMs
}

// replaceStatuses puts the silence in the last quarter of f. Replica 1 leads from its start.
func (s leaderSilence) replaceStatuses(f *record) {
	silenceMs := findSilenceStart(f)
	f.replicaResponses, f.responses = nil, nil
	for offsetMs := int64(-3 * recoveryMs); offsetMs < 3*recoveryMs; offsetMs += replicaPollInterval.Milliseconds() {
		for index := range 2 {
			status := ledgerapi.ReplicaStatus{IsServing: true, IsLeader: index == 0, Term: 1, StartTimeMs: int64(1 + index)}
			if offsetMs > 0 {
				status.IsLeader, status.Term = index == 1, 2
			}
			if index == 0 && s.restartOffsetMs != 0 && offsetMs >= s.restartOffsetMs {
				status.StartTimeMs = 3
			}
			if index != 0 || offsetMs <= 0 || offsetMs >= s.durationMs {
				f.replicaResponses = append(f.replicaResponses,
					&response{NodeIndex: index, ReceivedMs: silenceMs + offsetMs, Body: require.Value(json.Marshal(status))})
			}
		}
	}
}

func TestOnlyARestartBeforeTheOverloadExcusesAnElectionAtAFullBlock(t *testing.T) {
	for name, test := range map[string]struct {
		silence leaderSilence
		// isFullBefore keeps the full blocks that precede the silence.
		isFullBefore, isViolation bool
	}{
		"restart during the silence":   {leaderSilence{2300, 2000}, false, false},
		"restart amid full blocks":     {leaderSilence{2300, 2000}, true, true},
		"no restart":                   {leaderSilence{2300, 0}, false, true},
		"restart long before":          {leaderSilence{2300, -2 * recoveryMs}, false, true},
		"restart after an answer":      {leaderSilence{2300, 10_000}, false, true},
		"restart after a long silence": {leaderSilence{2 * recoveryMs, 2 * recoveryMs}, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			edited := loadFixture(t, upgradeFixture)
			silenceMs := findSilenceStart(edited)
			resizeBlocks(ledger.DefaultBlockBytesMax, test.silence.replaceStatuses)(edited)
			for _, block := range edited.publications {
				if !test.isFullBefore && block.ReceivedMs <= silenceMs {
					edited.EncodedBlocks[block.Height] = nil
				}
			}
			index := slices.IndexFunc(allChecks, func(candidate check) bool { return candidate.name == "G7-full-blocks" })
			violations := runChecks(edited, allChecks[index:index+1])[0].violations
			if strings.Contains(strings.Join(violations, "\n"), "leader changed") != test.isViolation {
				t.Errorf("violations are %q, expected a change of leader among them: %t", violations, test.isViolation)
			}
		})
	}
}
