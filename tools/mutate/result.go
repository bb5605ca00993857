package main

import (
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
)

const (
	statusKilled    = "killed"
	statusSurvived  = "survived"
	statusUnreached = "unreached"
	statusUndecided = "undecided"
)

var statuses = []string{statusKilled, statusSurvived, statusUnreached, statusUndecided}

type result struct{ status, failedTest string }

func encodeResult(target mutant, outcome result) string {
	return fmt.Sprintf("%s\t%s:%d\t%s\t%s\n", outcome.status, target.path, target.line, outcome.failedTest, target.key)
}

// loadResults returns the results in the output file of an earlier run, by mutant key.
func loadResults(path string) (map[string]result, error) {
	text, err := fileio.ReadText(path)
	if err != nil {
		return nil, err
	}
	results := map[string]result{}
	for line := range strings.Lines(string(text)) {
		line = strings.TrimSpace(line)
		if line == "" {
			continue
		}
		fields := strings.Split(line, "\t")
		if len(fields) != 4 || !slices.Contains(statuses, fields[0]) {
			return nil, fmt.Errorf("%s: line %q: expected status, position, test and key, separated by tabs", path, line)
		}
		results[fields[3]] = result{status: fields[0], failedTest: fields[2]}
	}
	return results, nil
}

// writeSummary writes the count of each status by package. results is parallel to mutants.
func writeSummary(output io.Writer, mutants []mutant, results []result) {
	counts := map[string]map[string]int{}
	for index, target := range mutants {
		directory := filepath.Dir(target.path)
		if counts[directory] == nil {
			counts[directory] = map[string]int{}
		}
		counts[directory][results[index].status]++
	}
	for _, directory := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(output, "%-32s", directory)
		for _, status := range statuses {
			fmt.Fprintf(output, " %5d %s", counts[directory][status], status)
		}
		fmt.Fprintln(output)
	}
}
