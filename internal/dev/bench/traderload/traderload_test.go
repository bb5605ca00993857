package traderload

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestShardsTogetherFollowTheRatesAndTheCap(t *testing.T) {
	config := Config{ShardCount: 3, Load: Load{
		TraderCount: 2000, Duration: 10 * time.Second, OrderRate: 1000, DepositRate: 30, WithdrawAll: true,
		BurstRate: 3000, BurstStart: 4 * time.Second, BurstDuration: 2 * time.Second,
	}}
	countsByKind, ordersByTrader, countsBySecond := map[callKind]int{}, map[int]int{}, map[[2]int]int{}
	for config.ShardIndex = range config.ShardCount {
		for _, call := range buildSchedule(&config) {
			require.Equal(t, config.ShardIndex, call.traderIndex%config.ShardCount)
			countsByKind[call.kind]++
			ordersByTrader[call.traderIndex/100]++
			countsBySecond[[2]int{call.traderIndex, int(call.offset.Seconds())}]++
		}
	}
	require.Equal(t, traderRateMax, slices.Max(slices.Collect(maps.Values(countsBySecond))))
	require.Equal(t, config.TraderCount, countsByKind[kindWithdrawal])
	if orders, deposits := countsByKind[kindOrder], countsByKind[kindDeposit]; orders < 13_500 || orders > 14_500 ||
		deposits < 240 || deposits > 360 || ordersByTrader[0] < orders/2 {
		t.Errorf("the counts are %v, with %d for the first 100 traders; expected 14000 orders, 300 deposits and a skew",
			countsByKind, ordersByTrader[0])
	}
}

func TestEachTraderHasThreeGatewaysInAtLeastTwoRegions(t *testing.T) {
	config := Config{Region: "a"}
	for index, region := range "aaaaaaab" {
		config.Gateways = append(config.Gateways, ParseGateway(fmt.Sprintf("%c=http://gateway%d", region, index)))
	}
	for traderIndex := range 100 {
		selected := config.selectGateways(traderIndex)
		require.Equal(t, "aba", selected[0].Region+selected[1].Region+selected[2].Region)
	}
}

func TestCheckFindsEveryDisagreementWithTheChain(t *testing.T) {
	key, result := callKey{Kind: kindWithdrawal}, callResult{TransactionID: ledger.Hash{1}, Height: 5, PaymentHeight: 6}
	moved, rejected := result, result
	moved.PaymentHeight, rejected.Rejection = 7, "insufficient_balance"
	paid := execution{callResult: result, count: 1, paymentCount: 1}
	for name, testCase := range map[string]struct {
		record                 callRecord
		executed               execution
		forkHeight             uint64
		expectedViolationCount int64
	}{
		"equal":                {callRecord{Key: key, Result: result}, paid, 1, 0},
		"unconfirmed":          {callRecord{Key: key, ErrorCause: "timeout", IsUnconfirmed: true}, paid, 1, 0},
		"moved by a fork":      {callRecord{Key: key, Result: moved}, paid, 7, 0},
		"moved without a fork": {callRecord{Key: key, Result: moved}, paid, 1, 1},
		"false rejection":      {callRecord{Key: key, Result: rejected}, paid, 1, 1},
		"lost in a fork":       {callRecord{Key: key, Result: result}, execution{}, 5, 1},
		"executed twice":       {callRecord{Key: key, Result: result}, execution{callResult: result, count: 2}, 1, 1},
		"paid twice":           {callRecord{Key: key, Result: result}, execution{callResult: result, count: 1, paymentCount: 2}, 1, 1},
		"false failure":        {callRecord{Key: key, ErrorCause: causeOverloaded}, paid, 1, 1},
		"sent by no call":      {callRecord{ErrorCause: causeOverloaded}, paid, 1, 1},
	} {
		chain := finalChain{
			executions: map[callKey]*execution{key: &testCase.executed},
			forks:      []ledgerapi.Fork{{FirstHeight: testCase.forkHeight, TipHeight: testCase.forkHeight}},
		}
		var report Report
		chain.checkCalls(&report, []workerOutput{{Records: []callRecord{testCase.record}}})
		if report.ViolationCount != testCase.expectedViolationCount {
			t.Errorf("%s: found the violations %q, expected %d", name, report.Violations, testCase.expectedViolationCount)
		}
	}
}

func encodeTestReport(shardIndex int, records ...callRecord) []byte {
	config := Config{Load: Load{TraderCount: 2, Duration: time.Second}, ShardIndex: shardIndex, ShardCount: 2}
	report := newReport(&config, []workerOutput{{Records: records}})
	report.computeSummary()
	return require.Value(json.Marshal(report))
}

func TestMergedReportsEqualOneReportOfAllCalls(t *testing.T) {
	var records []callRecord
	for index := range 300 {
		records = append(records, callRecord{
			Key: callKey{Kind: kindOrder}, EndOffset: time.Duration(index) * 20 * time.Millisecond,
			ErrorCause: []string{"", causeOverloaded, causeNoSockets}[index%3],
		})
	}
	merged := require.Value(DecodeReport(encodeTestReport(0, records[:2]...)))
	second := require.Value(DecodeReport(encodeTestReport(1, records[2:]...)))
	require.Equal(t, false, merged.Generator.IsLimit)
	require.NoError(t, merged.Merge(second))
	require.ErrorContains(t, merged.Merge(second), "overlap")
	require.Equal(t, 5880, merged.Calls[kindOrder].LatencyMs.FindPercentile(99))
	require.Equal(t, true, merged.Generator.IsLimit)
	merged.ShardIndexes = []int{0}
	require.Equal(t, string(encodeTestReport(0, records...)), string(require.Value(json.Marshal(merged))))
}

func TestFirstCallsHaveTheirOwnFigures(t *testing.T) {
	key := callKey{Kind: kindOrder}
	merged := require.Value(DecodeReport(encodeTestReport(0, callRecord{Key: key, EndOffset: 100 * time.Millisecond})))
	require.NoError(t, merged.Merge(require.Value(DecodeReport(encodeTestReport(1,
		callRecord{Key: key, EndOffset: time.Second, IsFirst: true}, callRecord{Key: key, ErrorCause: causeOverloaded, IsFirst: true})))))
	require.Equal(t, 100, merged.Calls[kindOrder].LatencyMs.FindPercentile(100))
	require.Equal(t, 1000, merged.FirstCalls[kindOrder].LatencyMs.FindPercentile(50))
	require.Equal(t, [2]int64{3, 1}, [2]int64{merged.CallCount, merged.ErrorCount})
}

func FuzzDecodeReport(f *testing.F) {
	f.Add(encodeTestReport(1, callRecord{Key: callKey{Kind: kindOrder}}))
	f.Fuzz(func(t *testing.T, text []byte) {
		report, err := DecodeReport(text)
		if err != nil {
			return
		}
		report.WriteText(io.Discard)
		require.ErrorContains(t, report.Merge(report), "overlap")
	})
}
