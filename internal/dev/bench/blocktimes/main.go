// Command blocktimes shows where the time of a block goes on many nodes. It reads their logs, which need the level debug and
// the format json, and prints when half, 90% and all of them had finished each stage. Their clocks must agree with the ledger's.
//
//	blocktimes -start UNIX_TIME -duration 30s REGION=LOG_FILE...
package main

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"time"
)

func main() {
	startSeconds := flag.Int64("start", 0, "Unix time of the first block")
	duration := flag.Duration("duration", time.Minute, "length of the period")
	flag.Parse()
	if err := printReport(time.Unix(*startSeconds, 0), *duration, flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "error:", err)
		os.Exit(1)
	}
}

func printReport(startTime time.Time, duration time.Duration, arguments []string) error {
	blocks := blockTable{startMs: startTime.UnixMilli(), endMs: startTime.Add(duration).UnixMilli(), samples: map[blockKey][]sample{}}
	for _, argument := range arguments {
		region, path, found := strings.Cut(argument, "=")
		if !found {
			return fmt.Errorf("argument %q has no region, expected REGION=LOG_FILE", argument)
		}
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		blocks.addLog(region, text)
	}
	if len(blocks.samples) == 0 {
		return fmt.Errorf("none of the %d logs has a JSON record of a block in the %s from %s", len(arguments), duration, startTime.UTC())
	}
	fmt.Print(blocks.formatReport())
	return nil
}
