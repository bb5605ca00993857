package traderload

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// intervalDuration is one default block interval, so that each Interval holds the results of one block.
	intervalDuration    = 3 * time.Second
	listedViolationsMax = 20
	// generatorDelayMsMax is the delay from which the generator distorts the figures.
	generatorDelayMsMax = 100
)

// Report is the result of one shard, or of several that were merged.
type Report struct {
	Load         Load  `json:"load"`
	StartTimeMs  int64 `json:"start_time_ms"`
	ShardCount   int   `json:"shard_count"`
	ShardIndexes []int `json:"shard_indexes"`

	// CallCount, ErrorCount and RequestsPerCall summarize Calls, FirstCalls and Traffic.
	CallCount       int64   `json:"call_count"`
	ErrorCount      int64   `json:"error_count"`
	RequestsPerCall float64 `json:"requests_per_call"`
	// QuoteCount counts the quotes whose outcomes reached their makers, and RejectedQuoteCount those that the exchange rejected.
	QuoteCount         int64 `json:"quote_count"`
	RejectedQuoteCount int64 `json:"rejected_quote_count"`

	Calls callsByKind `json:"calls"`
	// FirstCalls holds the calls that a trader of Load.ColdPercent started before it had any outcome. Calls and Regions omit them.
	FirstCalls callsByKind `json:"first_calls"`
	// Regions divides Calls by the region of the traders, if they have one.
	Regions map[string]callsByKind `json:"regions,omitempty"`
	Traffic Traffic                `json:"traffic"`
	// RefusalMs is the time until a call failed because the gateways were overloaded.
	RefusalMs Histogram `json:"refusal_ms"`
	// PaymentNoticeMs is the time from the paying block's timestamp until the call returned. It compares two machines' clocks.
	PaymentNoticeMs Histogram `json:"payment_notice_ms"`
	// PayoutBlocks and RefundBlocks count from the block of the cause to the paying block.
	PayoutBlocks Histogram `json:"payout_blocks"`
	RefundBlocks Histogram `json:"refund_blocks"`
	// WithdrawalHeights and PaymentHeights count the withdrawals that each block requested and paid.
	WithdrawalHeights Histogram    `json:"withdrawal_heights"`
	PaymentHeights    Histogram    `json:"payment_heights"`
	Timeline          []Interval   `json:"timeline"`
	Chain             ChainSummary `json:"chain"`
	// BlockStagesMs is the time from a block's timestamp to each stage on the ledger's leader. Only a local network has it.
	BlockStagesMs map[ledgerapi.BlockStage]Histogram `json:"block_stages_ms,omitempty"`

	CheckedCount int64 `json:"checked_count"`
	// ChangedByForkCount counts the calls that executed once, but not as the replaced block that they reported had it.
	ChangedByForkCount int64     `json:"changed_by_fork_count"`
	ViolationCount     int64     `json:"violation_count"`
	Violations         []string  `json:"violations"`
	Generator          Generator `json:"generator"`
}

// Calls describes the calls of one kind. A rejection by the exchange is an outcome, and has a latency.
type Calls struct {
	LatencyMs  Histogram        `json:"latency_ms"`
	Rejections map[string]int64 `json:"rejections,omitempty"`
	Errors     map[string]int64 `json:"errors,omitempty"`
}

type callsByKind map[callKind]Calls

func (c callsByKind) addCall(record *callRecord) {
	calls := c[record.Key.Kind]
	if record.ErrorCause == "" {
		calls.LatencyMs.addDuration(record.EndOffset - record.ScheduledOffset)
	} else {
		addCount(&calls.Errors, record.ErrorCause, 1)
	}
	if record.Result.Rejection != "" {
		addCount(&calls.Rejections, record.Result.Rejection, 1)
	}
	c[record.Key.Kind] = calls
}

func (c callsByKind) merge(other callsByKind) {
	for kind, added := range other {
		calls := c[kind]
		calls.LatencyMs.merge(added.LatencyMs)
		mergeCounts(&calls.Errors, added.Errors)
		mergeCounts(&calls.Rejections, added.Rejections)
		c[kind] = calls
	}
}

// Traffic counts the HTTP requests of the calls, which excludes the one with which each trader connects, and what the pages did.
type Traffic struct {
	CallRequestCount int64 `json:"call_request_count"`
	Pages            Pages `json:"pages"`
}

// Interval is intervalDuration of a run.
type Interval struct {
	// StartedCount and LatencyMs describe the calls that started in it, and the other fields those that ended.
	StartedCount   int64     `json:"started_count"`
	LatencyMs      Histogram `json:"latency_ms"`
	CompletedCount int64     `json:"completed_count"`
	FailedCount    int64     `json:"failed_count"`
}

// Generator says whether the generator itself kept up. The delays are those of its worst process.
type Generator struct {
	IsLimit         bool    `json:"is_limit"`
	StartDelayMs    int64   `json:"start_delay_ms"`
	TimerDelayMsP99 int64   `json:"timer_delay_ms_p99"`
	CPUSeconds      float64 `json:"cpu_seconds"`
}

func newReport(config *Config, outputs []workerOutput) *Report {
	r := &Report{
		Load: config.Load, StartTimeMs: config.StartTime.UnixMilli(), ShardCount: config.ShardCount, ShardIndexes: []int{config.ShardIndex},
		Calls: callsByKind{}, FirstCalls: callsByKind{}, Violations: []string{},
	}
	for _, output := range outputs {
		r.addProcesses(output.Traffic, output.Generator)
		calls := callsByKind{}
		for index := range output.Records {
			record := &output.Records[index]
			if r.addCall(record); record.IsFirst {
				r.FirstCalls.addCall(record)
			} else {
				calls.addCall(record)
			}
		}
		r.Calls.merge(calls)
		r.addRegion(output.Region, calls)
	}
	return r
}

func (r *Report) addRegion(region string, calls callsByKind) {
	if region == "" {
		return
	}
	if r.Regions == nil {
		r.Regions = map[string]callsByKind{}
	}
	if r.Regions[region] == nil {
		r.Regions[region] = callsByKind{}
	}
	r.Regions[region].merge(calls)
}

// addTimings adds the blocks of the load that a replica built itself.
func (r *Report) addTimings(timings []ledgerapi.BlockTiming) {
	r.BlockStagesMs = map[ledgerapi.BlockStage]Histogram{}
	for _, timing := range timings {
		offsetMs := int64(timing.TimestampMs) - r.StartTimeMs
		if _, isBuilt := timing.StagesMs[ledgerapi.StageBuilt]; isBuilt && offsetMs >= 0 && offsetMs < r.Load.Duration.Milliseconds() {
			for stage, delayMs := range timing.StagesMs {
				delays := r.BlockStagesMs[stage]
				delays.addValue(delayMs, 1)
				r.BlockStagesMs[stage] = delays
			}
		}
	}
}

func (r *Report) addProcesses(traffic Traffic, generator Generator) {
	r.Traffic.CallRequestCount += traffic.CallRequestCount
	r.Traffic.Pages.merge(traffic.Pages)
	r.Generator.CPUSeconds += generator.CPUSeconds
	r.Generator.StartDelayMs = max(r.Generator.StartDelayMs, generator.StartDelayMs)
	r.Generator.TimerDelayMsP99 = max(r.Generator.TimerDelayMsP99, generator.TimerDelayMsP99)
}

func (r *Report) extendTimeline(length int) {
	r.Timeline = append(r.Timeline, make([]Interval, max(length-len(r.Timeline), 0))...)
}

func (r *Report) addCall(record *callRecord) {
	r.extendTimeline(1 + int(max(record.EndOffset, record.ScheduledOffset)/intervalDuration))
	first, last := &r.Timeline[record.ScheduledOffset/intervalDuration], &r.Timeline[max(record.EndOffset, 0)/intervalDuration]
	latency := record.EndOffset - record.ScheduledOffset
	first.StartedCount++
	r.QuoteCount += int64(record.Result.Quotes.QuoteCount)
	r.RejectedQuoteCount += int64(record.Result.Quotes.RejectedCount)
	if record.ErrorCause == "" {
		last.CompletedCount++
		first.LatencyMs.addDuration(latency)
	} else {
		last.FailedCount++
	}
	if record.ErrorCause == causeOverloaded {
		r.RefusalMs.addDuration(latency)
	}
}

func (r *Report) addPayment(record *callRecord, executed *execution) {
	endTime := time.UnixMilli(r.StartTimeMs).Add(record.EndOffset)
	r.PaymentNoticeMs.addDuration(endTime.Sub(time.UnixMilli(int64(executed.paymentTimestampMs))))
	r.PayoutBlocks.addValue(int64(executed.PaymentHeight-executed.Height), 1)
	r.WithdrawalHeights.addValue(int64(executed.Height), 1)
	r.PaymentHeights.addValue(int64(executed.PaymentHeight), 1)
}

func (r *Report) addViolation(format string, arguments ...any) {
	if r.ViolationCount++; len(r.Violations) < listedViolationsMax {
		r.Violations = append(r.Violations, fmt.Sprintf(format, arguments...))
	}
}

func (r *Report) computeSummary() {
	r.CallCount, r.ErrorCount = 0, 0
	r.Generator.IsLimit = max(r.Generator.StartDelayMs, r.Generator.TimerDelayMsP99) > generatorDelayMsMax
	for _, calls := range slices.AppendSeq(slices.Collect(maps.Values(r.Calls)), maps.Values(r.FirstCalls)) {
		r.CallCount += calls.LatencyMs.CountValues() + sumCounts(calls.Errors)
		r.ErrorCount += sumCounts(calls.Errors)
		r.Generator.IsLimit = r.Generator.IsLimit || calls.Errors[causeNoSockets]+calls.Errors[causeTooManyCalls] > 0
	}
	r.RequestsPerCall = float64(r.Traffic.CallRequestCount) / float64(max(r.CallCount, 1))
}

// DecodeReport parses the JSON form of a Report.
func DecodeReport(text []byte) (*Report, error) {
	report := &Report{FirstCalls: callsByKind{}}
	if err := json.Unmarshal(text, report); err != nil {
		return nil, err
	}
	if report.Calls == nil || report.FirstCalls == nil || len(report.ShardIndexes) == 0 {
		return nil, errors.New("calls, first_calls or shard_indexes is missing, expected the output of `kaldera bench traders --json`")
	}
	return report, report.Load.Validate()
}

// Merge adds other shards of the same run to r.
func (r *Report) Merge(other *Report) error {
	if r.Load != other.Load || r.StartTimeMs != other.StartTimeMs || r.ShardCount != other.ShardCount {
		return errors.New("its load, start time or shard count differs, so it is of another run")
	}
	if slices.ContainsFunc(other.ShardIndexes, func(index int) bool { return slices.Contains(r.ShardIndexes, index) }) {
		return fmt.Errorf("its shards %v overlap the shards %v", other.ShardIndexes, r.ShardIndexes)
	}
	r.ShardIndexes = append(r.ShardIndexes, other.ShardIndexes...)
	r.Calls.merge(other.Calls)
	r.FirstCalls.merge(other.FirstCalls)
	for region, calls := range other.Regions {
		r.addRegion(region, calls)
	}
	r.extendTimeline(len(other.Timeline))
	for index, added := range other.Timeline {
		interval := &r.Timeline[index]
		interval.StartedCount += added.StartedCount
		interval.CompletedCount += added.CompletedCount
		interval.FailedCount += added.FailedCount
		interval.LatencyMs.merge(added.LatencyMs)
	}
	r.RefusalMs.merge(other.RefusalMs)
	r.PaymentNoticeMs.merge(other.PaymentNoticeMs)
	r.PayoutBlocks.merge(other.PayoutBlocks)
	r.RefundBlocks.merge(other.RefundBlocks)
	r.WithdrawalHeights.merge(other.WithdrawalHeights)
	r.PaymentHeights.merge(other.PaymentHeights)
	r.QuoteCount += other.QuoteCount
	r.RejectedQuoteCount += other.RejectedQuoteCount
	r.CheckedCount += other.CheckedCount
	r.ChangedByForkCount += other.ChangedByForkCount
	r.ViolationCount += other.ViolationCount
	r.Violations = append(r.Violations, other.Violations...)
	r.Violations = r.Violations[:min(len(r.Violations), listedViolationsMax)]
	r.addProcesses(other.Traffic, other.Generator)
	r.computeSummary()
	return nil
}
