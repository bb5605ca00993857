package audit

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

func encodeAuditor(auditor *Auditor) []byte {
	var encoded bytes.Buffer
	return require.Value(&encoded, auditor.encodeState(&encoded)).Bytes()
}

// auditLongChain returns the report of a chain with late and unpaid payouts across a compaction.
func auditLongChain(t *testing.T, conditions Conditions, afterBlock func(*fixture)) (*fixture, string) {
	f := newFixture(t)
	f.afterBlock = afterBlock
	f.evictTraders(700)
	f.produceEmptyBlocks(50)
	f.drainBatches()
	f.produceBlock(f.NewOperations(replaytest.OwnerKey(3).Address(), protocol.Unbond{}))
	for round := range 72 {
		f.requestWithdrawal()
		f.silentNodeCount = round % 2 * 2
		f.produceEmptyBlocks(80 + round)
		f.silentNodeCount = 0
		f.drainBatches()
	}
	f.requestWithdrawal()
	return f, string(require.Value(json.Marshal(f.expectViolations(conditions, lateViolation, "P6 was paid only"))))
}

func TestCompactedAndResumedAuditGivesTheFullReport(t *testing.T) {
	conditions := Conditions{Forks: []ledgerapi.Fork{{FirstHeight: 70, TipHeight: 72}}, Outages: []HeightRange{{5, 7}}}
	_, expected := auditLongChain(t, conditions, nil)
	f, actual := auditLongChain(t, conditions, func(f *fixture) {
		f.compactHistory(conditions)
		if f.Height() < 60 || f.Height()%1_000 == 0 {
			f.Auditor = require.Value(decodeState(f.genesis, bytes.NewReader(encodeAuditor(f.Auditor))))
		}
	})
	if actual != expected {
		t.Errorf("the report is\n%s\nexpected\n%s", actual, expected)
	}
	if f.Blocks[0].Height != retainedBlocks || len(f.Payouts.byID) > 50 {
		t.Errorf("the blocks from %d on and %d payouts are retained", f.Blocks[0].Height, len(f.Payouts.byID))
	}
	conditions.Outages = append(conditions.Outages, HeightRange{f.Height(), f.Height()})
	if err := f.checkDeclarations(conditions); err != nil {
		t.Errorf("a new outage was refused: %v", err)
	}
	if f.checkDeclarations(Conditions{}) == nil {
		t.Error("an outage of compacted blocks was withdrawn")
	}
}

func TestNetworkAuditResumesFromItsStateFile(t *testing.T) {
	network := startTestNetwork(t, true)
	var blockCount int
	resumed := Network{
		LedgerURL: network.server.URL, StatePath: filepath.Join(t.TempDir(), "state"),
		OnProgress: func(_, _ uint64) { blockCount++ },
	}
	require.Value(AuditNetwork(t.Context(), resumed))
	require.Value(network.server.Step())
	actual := require.Value(json.Marshal(require.Value(AuditNetwork(t.Context(), resumed))))
	expected := require.Value(json.Marshal(require.Value(AuditNetwork(t.Context(), Network{LedgerURL: network.server.URL}))))
	if !bytes.Equal(actual, expected) || blockCount != 3 {
		t.Errorf("after %d blocks the report is\n%s\nexpected 3 blocks and\n%s", blockCount, actual, expected)
	}

	saved := require.Value(os.ReadFile(resumed.StatePath))
	for message, content := range map[string][]byte{
		"checksum":           saved[:len(saved)-1],
		"not an audit state": []byte("{}"),
		"genesis":            encodeAuditor(newFixture(t).Auditor),
	} {
		require.Value(0, os.WriteFile(resumed.StatePath, content, 0o600))
		if _, err := AuditNetwork(t.Context(), resumed); err == nil || !strings.Contains(err.Error(), message) {
			t.Errorf("error is %v, expected one with %q", err, message)
		}
		if !bytes.Equal(require.Value(os.ReadFile(resumed.StatePath)), content) {
			t.Error("a refused file was overwritten")
		}
	}
}

func FuzzDecodeState(f *testing.F) {
	audited := newFixture(f)
	audited.requestWithdrawal()
	f.Add(encodeAuditor(audited.Auditor))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if auditor, err := decodeState(audited.genesis, bytes.NewReader(encoded)); err == nil {
			expectViolations(t, auditor.BuildReport(Conditions{}))
		}
	})
}

func TestStateOfAnEarlierReleaseIsAuditedAgain(t *testing.T) {
	network := startTestNetwork(t, true)
	audited := Network{LedgerURL: network.server.URL, StatePath: filepath.Join(t.TempDir(), "state")}
	saveVersion2 := func(auditor *Auditor) {
		encoded := encodeAuditor(auditor)
		content := append([]byte("kaldera audit state 2\n"), encoded[len(stateHeader):len(encoded)-sha256.Size]...)
		checksum := sha256.Sum256(content)
		require.NoError(t, os.WriteFile(audited.StatePath, append(content, checksum[:]...), 0o600))
	}
	earlier := require.Value(New(network.genesis))
	earlier.addViolation(GuaranteeStake, "a false alarm of an earlier release")
	saveVersion2(earlier)
	expectViolations(t, require.Value(AuditNetwork(t.Context(), audited)))
	require.Equal(t, true, bytes.HasPrefix(require.Value(os.ReadFile(audited.StatePath)), []byte(stateHeader)))

	saveVersion2(newFixture(t).Auditor)
	_, err := AuditNetwork(t.Context(), audited)
	require.ErrorContains(t, err, "genesis")
}

func TestInvalidStateFileIsRefusedWithoutLoadingIt(t *testing.T) {
	const fileBytes = 256 << 20
	audited := Network{LedgerURL: startTestNetwork(t, true).server.URL, StatePath: filepath.Join(t.TempDir(), "state")}
	for _, prefix := range []string{"", stateHeader} {
		require.NoError(t, os.WriteFile(audited.StatePath, []byte(prefix), 0o600))
		require.NoError(t, os.Truncate(audited.StatePath, fileBytes))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := AuditNetwork(t.Context(), audited)
		runtime.ReadMemStats(&after)
		require.ErrorContains(t, err, audited.StatePath)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > fileBytes/4 {
			t.Errorf("refusing a file of %d bytes allocated %d", fileBytes, allocatedBytes)
		}
	}
}
