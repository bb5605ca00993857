package main

import (
	"encoding/json"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestOnlyARebootOfAMajorityExcusesTheWaitForObjections(t *testing.T) {
	const previousMs, restartMs = 1000, 2000
	for name, test := range map[string]struct {
		restartedCount, rebootCount int
		delayMs                     int64
		isViolation                 bool
	}{
		"prompt block":          {3, 1, 3000, false},
		"late without the wait": {3, 1, 7000, true},
		"wait":                  {2, 1, objectionMs + 2000, false},
		"wait without a reboot": {3, 0, objectionMs + 2000, true},
		"late after the wait":   {3, 1, objectionMs + failoverMsMax, true},
		"restart of a minority": {1, 1, objectionMs + 2000, true},
	} {
		t.Run(name, func(t *testing.T) {
			source := &record{rebootCount: test.rebootCount, trailer: trailer{ReplicaHashes: make([]ledger.Hash, 3)}, publications: []*publication{
				{BlockRef: ledger.BlockRef{Height: 1}, ReceivedMs: previousMs},
				{BlockRef: ledger.BlockRef{Height: 2}, ReceivedMs: restartMs + test.delayMs},
			}}
			for timeMs := int64(0); timeMs < 30_000; timeMs += replicaPollInterval.Milliseconds() {
				for index := range 3 {
					status := ledgerapi.ReplicaStatus{StartTimeMs: 1}
					if index < test.restartedCount && timeMs >= restartMs {
						status.StartTimeMs = 2
					}
					source.replicaResponses = append(source.replicaResponses,
						&response{NodeIndex: index, ReceivedMs: timeMs, Body: require.Value(json.Marshal(status))})
				}
			}
			outcome := &result{evidence: map[string]int{}}
			(&checker{record: source}).checkFailover(outcome)
			require.Equal(t, test.isViolation, len(outcome.violations) > 0)
		})
	}
}

func TestOnlyALongOutageOfAMajorityExcusesTheWaitWithoutAReboot(t *testing.T) {
	const previousMs = 1000
	for name, test := range map[string]struct {
		silentCount       int
		outageMs, delayMs int64
		isViolation       bool
	}{
		"long outage":          {2, objectionMs, objectionMs + 2000, false},
		"short outage":         {2, 3000, objectionMs + 2000, true},
		"late after the wait":  {2, objectionMs, objectionMs + failoverMsMax + 1000, true},
		"outage of a minority": {1, objectionMs, objectionMs + 2000, true},
	} {
		t.Run(name, func(t *testing.T) {
			source := &record{trailer: trailer{ReplicaHashes: make([]ledger.Hash, 3)}, publications: []*publication{
				{BlockRef: ledger.BlockRef{Height: 1}, ReceivedMs: previousMs},
				{BlockRef: ledger.BlockRef{Height: 2}, ReceivedMs: previousMs + test.outageMs + test.delayMs},
			}}
			for timeMs := int64(0); timeMs < 40_000; timeMs += replicaPollInterval.Milliseconds() {
				for index := range 3 {
					if index >= test.silentCount || timeMs <= previousMs || timeMs >= previousMs+test.outageMs {
						source.replicaResponses = append(source.replicaResponses, &response{NodeIndex: index, ReceivedMs: timeMs})
					}
				}
			}
			outcome := &result{evidence: map[string]int{}}
			(&checker{record: source}).checkFailover(outcome)
			require.Equal(t, test.isViolation, len(outcome.violations) > 0)
		})
	}
}
