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
	// rulesVersion is the first version that makes the promise. The check applies from the block that activates it.
	rulesVersion uint64
	run          func(*checker, *result)
}

var allChecks = []check{
	{"ledger-durability", 1, (*checker).checkPublications},
	{"client-outcomes", 1, (*checker).checkRequests},
	{"submission-stages", 1, (*checker).checkStages},
	{"P1-limit", 1, (*checker).checkLimit},
	{"P2-refund-deadline", 1, (*checker).checkRefundDeadline},
	{"P3-deposits", 1, (*checker).checkDeposits},
	{"P4-authorization", 1, (*checker).checkAuthorization},
	{"P5-state-hashes", 1, (*checker).checkStateHashes},
	{"P6-paid-once", 1, (*checker).checkPayments},
	{"payout-latency", 1, (*checker).checkLatency},
	{"balances", 1, (*checker).checkBalances},
	{"trades", 1, (*checker).checkTrades},
	{"final-lookups", 1, (*checker).checkLookups},
	{"equal-responses", 1, (*checker).checkEqualResponses},
	{"syncing", 1, (*checker).checkSyncing},
	{"restart", 1, (*checker).checkRestarts},
	{"streams", 1, (*checker).checkStreams},
	{"book-streams", 1, (*checker).checkBookStreams},
	{"node-progress", 1, (*checker).checkProgress},
	{"ledger-replicas", 1, (*checker).checkReplicas},
	{"ledger-failover", 1, (*checker).checkFailover},
	{"rules-upgrade", 1, (*checker).checkUpgrade},
	{"suspension", 2, (*checker).checkSuspension},
	{"posted-signatures", 2, (*checker).checkPostedSignatures},
	{"stall-reports", 2, (*checker).checkStallReports},
	{"checkpoints", 2, (*checker).checkCheckpoints},
	{"balance-proofs", 2, (*checker).checkProofs},
	{"snapshot-sources", 2, (*checker).checkSnapshotTrials},
	{"G7-full-blocks", 2, (*checker).checkFullBlocks},
	{"G5-quotes", 3, (*checker).checkQuotes},
	{"deposit-slots", 3, (*checker).checkDepositSlots},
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
	// activationHeights has the first block of each rules version that the chain reached or skipped.
	activationHeights map[uint64]uint64
}

// result is the outcome of one check. Its evidence says how much the record exercised the promise.
type result struct {
	name string
	// firstHeight is the first block to which the check applies.
	firstHeight uint64
	evidence    map[string]int
	violations  []string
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
	c.activationHeights = c.findActivationHeights()
	c.accountEvents = c.collectAccountEvents()
	c.debts = c.collectDebts()
	c.mustPay = c.findPayingHeights(c.hasThresholdOfPeers)
	c.departures = c.collectDepartures()
	for _, check := range checks {
		firstHeight, isActivated := c.activationHeights[check.rulesVersion]
		outcome := &result{name: check.name, firstHeight: firstHeight, evidence: map[string]int{}}
		if isActivated {
			check.run(c, outcome)
		}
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
