package scenario

import (
	"context"
	"fmt"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
)

// Expectation is an expect line and what the run measured for it.
type Expectation struct {
	Metric    string  `json:"metric"`
	FromBlock uint64  `json:"from_block"`
	Block     uint64  `json:"block"`
	Min       *uint64 `json:"min,omitempty"`
	Max       *uint64 `json:"max,omitempty"`
	// Value is nil if the blocks held nothing to measure, which fails the expectation.
	Value *uint64 `json:"value"`
	IsMet bool    `json:"is_met"`
}

func newExpectation(line *workload.Line) *Expectation {
	e := &Expectation{
		Metric: line.Metric, FromBlock: max(line.FromBlock, 1), Block: line.Block, Min: line.Min, Max: line.Max,
	}
	if metrics[e.Metric].probe != nil {
		e.FromBlock = e.Block
	}
	return e
}

func (e *Expectation) setValue(value uint64) {
	e.Value, e.IsMet = &value, (e.Min == nil || value >= *e.Min) && (e.Max == nil || value <= *e.Max)
}

// measure sets the value of a metric of the final chain, on which trace block N has height N+heightOffset.
func (e *Expectation) measure(report *Report, records []blockRecord, heightOffset uint64) {
	measure := metrics[e.Metric].measure
	if measure == nil {
		return
	}
	if value, isDefined := measure(newWindow(report, records, e.FromBlock+heightOffset, e.Block+heightOffset)); isDefined {
		e.setValue(uint64(value))
	}
}

func (e *Expectation) String() string {
	blocks, value := fmt.Sprintf("blocks %d to %d", e.FromBlock, e.Block), "undefined"
	if e.FromBlock == e.Block {
		blocks = fmt.Sprintf("block %d", e.Block)
	}
	if e.Value != nil {
		value = fmt.Sprint(*e.Value)
	}
	return fmt.Sprintf("%s in %s is %s, expected %s", e.Metric, blocks, value, e.formatRange())
}

func (e *Expectation) formatRange() string {
	switch {
	case e.Min == nil:
		return fmt.Sprintf("at most %d", *e.Max)
	case e.Max == nil:
		return fmt.Sprintf("at least %d", *e.Min)
	case *e.Min == *e.Max:
		return fmt.Sprint(*e.Min)
	default:
		return fmt.Sprintf("%d to %d", *e.Min, *e.Max)
	}
}

// probeExpectations measures the head's expectations about the running network, at the end of the
// interval that the nodes had for that block.
func (r *runner) probeExpectations(ctx context.Context) error {
	for _, expectation := range r.report.Expectations {
		if probe := metrics[expectation.Metric].probe; probe != nil && expectation.Block == r.getHeadHeight() {
			value, err := probe(r, ctx)
			if err != nil {
				return err
			}
			expectation.setValue(uint64(value))
		}
	}
	return nil
}

// evaluateExpectations measures the expectations about the final chain, and reports all that failed.
func (r *runner) evaluateExpectations() {
	for _, expectation := range r.report.Expectations {
		expectation.measure(r.report, r.blocks, 0)
		if !expectation.IsMet {
			r.report.addViolation("expectation", expectation.Block, "%s", expectation)
		}
	}
}
