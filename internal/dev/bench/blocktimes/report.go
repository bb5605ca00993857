package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/internal/util/percentile"
)

// tailPercent is the share of the nodes after which the long tail begins.
const tailPercent = 90

var (
	stageNames    = [stageCount]string{"Arrived", "Verified", "Applied", "Signed"}
	activityNames = [stageCount]string{"waiting for the block", "verifying or behind an earlier block", "applying", "signing"}
)

func (s sample) getProcessingMs() int64 { return s.stagesMs[stageSigned] - s.stagesMs[stageArrived] }

func findPercentile(samples []sample, percent int, getValue func(sample) int64) int64 {
	values := make([]int64, len(samples))
	for index := range samples {
		values[index] = getValue(samples[index])
	}
	slices.Sort(values)
	return percentile.FindNearestRank(values, percent)
}

func (t *blockTable) formatReport() string {
	var report strings.Builder
	fmt.Fprintf(&report, "%d blocks. Milliseconds after the timestamp, for the median block and the slowest 1%%:\n\n", len(t.samples))
	report.WriteString("| Stage | Half of the nodes | 90% | The last |\n|---|---|---|---|\n")
	for stage, name := range stageNames {
		fmt.Fprintf(&report, "| %s | %s | %s | %s |\n", name, t.formatCell(stage, 50), t.formatCell(stage, tailPercent), t.formatCell(stage, 100))
	}
	totalsMs, sampleCount, causeCounts := t.splitAtTail()
	report.WriteString("\nMean of the first 90%:\n")
	for stage, name := range activityNames {
		fmt.Fprintf(&report, "%7.1f ms %s\n", float64(totalsMs[stage])/float64(sampleCount), name)
	}
	report.WriteString("\nThe last 10%:\n")
	for _, cause := range slices.Sorted(maps.Keys(causeCounts)) {
		fmt.Fprintf(&report, "%7d %s\n", causeCounts[cause], cause)
	}
	return report.String()
}

func (t *blockTable) formatCell(stage, nodePercent int) string {
	var delaysMs []int64
	for _, samples := range t.samples {
		delaysMs = append(delaysMs, findPercentile(samples, nodePercent, func(s sample) int64 { return s.stagesMs[stage] }))
	}
	slices.Sort(delaysMs)
	return fmt.Sprintf("%d, %d", percentile.FindNearestRank(delaysMs, 50), percentile.FindNearestRank(delaysMs, 99))
}

// splitAtTail sums the duration of each stage over the nodes that signed first. It counts each other node under the part of
// its time that exceeds the block's median by more.
func (t *blockTable) splitAtTail() (totalsMs [stageCount]int64, sampleCount int, causeCounts map[string]int) {
	causeCounts = map[string]int{}
	for _, samples := range t.samples {
		slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.stagesMs[stageSigned], b.stagesMs[stageSigned]) })
		firstCount := (len(samples)*tailPercent + 99) / 100
		sampleCount += firstCount
		for _, first := range samples[:firstCount] {
			previousMs := int64(0)
			for stage, endMs := range first.stagesMs {
				totalsMs[stage], previousMs = totalsMs[stage]+endMs-previousMs, endMs
			}
		}
		arrivalMs := findPercentile(samples, 50, func(s sample) int64 { return s.stagesMs[stageArrived] })
		processingMs := findPercentile(samples, 50, sample.getProcessingMs)
		for _, last := range samples[firstCount:] {
			cause := "slow processing"
			if last.stagesMs[stageArrived]-arrivalMs > last.getProcessingMs()-processingMs {
				cause = "late arrival"
			}
			causeCounts[cause+" in region "+last.region]++
		}
	}
	return totalsMs, sampleCount, causeCounts
}
