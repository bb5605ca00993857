package main

import (
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const printedViolationsMax = 8

type check struct {
	name string
	run  func(*checker, *result)
}

var commonChecks = []check{
	{"ledger-durability", (*checker).checkPublications},
	{"client-outcomes", (*checker).checkRequests},
	{"P1-limit", (*checker).checkLimit},
	{"P2-refund-deadline", (*checker).checkRefundDeadline},
	{"P3-deposits", (*checker).checkDeposits},
	{"P4-authorization", (*checker).checkAuthorization},
	{"P5-state-hashes", (*checker).checkStateHashes},
	{"P6-paid-once", (*checker).checkPayments},
	{"payout-latency", (*checker).checkLatency},
	{"balances", (*checker).checkBalances},
	{"trades", (*checker).checkTrades},
	{"final-lookups", (*checker).checkLookups},
	{"equal-responses", (*checker).checkEqualResponses},
	{"syncing", (*checker).checkSyncing},
	{"restart", (*checker).checkRestarts},
	{"streams", (*checker).checkStreams},
	{"book-streams", (*checker).checkBookStreams},
}

// version2Checks cover the guarantees that rules version 1 does not give.
var version2Checks = []check{
	{"suspension", (*checker).checkSuspension},
	{"posted-signatures", (*checker).checkPostedSignatures},
	{"node-progress", (*checker).checkProgress},
	{"stall-reports", (*checker).checkStallReports},
	{"checkpoints", (*checker).checkCheckpoints},
	{"balance-proofs", (*checker).checkProofs},
	{"snapshot-sources", (*checker).checkSnapshotTrials},
	{"ledger-replicas", (*checker).checkReplicas},
	{"ledger-failover", (*checker).checkFailover},
}

func selectChecks(source *record) []check {
	if source.Genesis.Parameters[protocol.RulesVersion] == 1 {
		return commonChecks
	}
	return slices.Concat(commonChecks, version2Checks)
}

// checker holds a record and what several checks derive from it.
type checker struct {
	*record
	finalChain
	// accountEvents[h] holds the streamed events of block h that no rollback revoked.
	accountEvents []map[ledger.Address]*api.AccountEvents
	debts         map[protocol.PayoutID]debt
	// mustPay holds the heights at which the conditions for a payment were observed.
	mustPay    map[uint64]bool
	departures map[ledger.Address]departure
}

// result is the outcome of one check. Its evidence says how much the record exercised the promise.
type result struct {
	name       string
	evidence   map[string]int
	violations []string
}

func (r *result) require(condition bool, format string, arguments ...any) bool {
	if !condition {
		r.violations = append(r.violations, fmt.Sprintf(format, arguments...))
	}
	return condition
}

func (r *result) recordMax(name string, value int) { r.evidence[name] = max(r.evidence[name], value) }

func runChecks(source *record, checks []check) (results []*result) {
	c := &checker{record: source, finalChain: indexChain(source)}
	c.accountEvents = c.collectAccountEvents()
	c.debts = c.collectDebts()
	c.mustPay = c.findPayingHeights(c.hasThresholdOfPeers)
	c.departures = c.collectDepartures()
	for _, check := range checks {
		outcome := &result{name: check.name, evidence: map[string]int{}}
		check.run(c, outcome)
		results = append(results, outcome)
	}
	return results
}

// writeResults returns an error if any result has a violation.
func writeResults(output io.Writer, results []*result) error {
	violationCount := 0
	for _, outcome := range results {
		verdict := "ok"
		if len(outcome.violations) > 0 {
			verdict = fmt.Sprint("FAIL ", len(outcome.violations))
		} else if len(outcome.evidence) == 0 {
			verdict = "untested"
		}
		fmt.Fprintf(output, "%-9s %-19s", verdict, outcome.name)
		for _, name := range slices.Sorted(maps.Keys(outcome.evidence)) {
			fmt.Fprintf(output, " %s=%d", name, outcome.evidence[name])
		}
		fmt.Fprintln(output)
		for _, violation := range outcome.violations[:min(len(outcome.violations), printedViolationsMax)] {
			fmt.Fprintln(output, "   ", violation)
		}
		violationCount += len(outcome.violations)
	}
	if violationCount > 0 {
		return fmt.Errorf("%d violations", violationCount)
	}
	return nil
}

// decodeResponses yields the successful responses whose path contains pathPart, with their decoded bodies.
func decodeResponses[T any](source *record, pathPart string) iter.Seq2[*response, *T] {
	return func(yield func(*response, *T) bool) {
		for _, received := range source.responses {
			if received.StatusCode != http.StatusOK || !strings.Contains(received.Path, pathPart) {
				continue
			}
			if body := new(T); json.Unmarshal(received.Body, body) == nil && !yield(received, body) {
				return
			}
		}
	}
}

// parseUnits returns the base units of an API amount, which has all of its asset's decimals. Other
// text yields a value that fails the comparison in which it is used.
func parseUnits(amount string) int64 {
	units, _ := strconv.ParseInt(strings.Replace(amount, ".", "", 1), 10, 64)
	return units
}

// getScale returns the base units in one whole unit of the asset symbol.
func (c *checker) getScale(symbol string) int64 {
	asset, _ := c.Genesis.FindAsset(symbol)
	return int64(protocol.ComputeScale(c.Genesis.Assets[asset].Decimals))
}

func splitMarket(market string) (token, coin string) {
	token, coin, _ = strings.Cut(market, "/")
	return token, coin
}

func divideCeil(dividend, divisor int64) int64 { return (dividend + divisor - 1) / divisor }

// String names the response in a violation.
func (r *response) String() string {
	return fmt.Sprintf("node %d, GET %s at %d ms", r.NodeIndex, r.Path, r.ReceivedMs)
}
