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

type traits uint8

const (
	// needsSimulator marks a promise that depends on the simulated ledger's priority, caps or replicas.
	needsSimulator traits = 1 << iota
	needsEVM
	// hasDeadline marks a check that a machine without spare processor time can fail.
	hasDeadline
)

type check struct {
	name string
	// rulesVersion is the first version that makes the promise. The check applies from the block that activates it.
	rulesVersion uint64
	traits       traits
	run          func(*checker, *result)
}

var allChecks = []check{
	{"ledger-durability", 1, 0, (*checker).checkPublications},
	{"client-outcomes", 1, 0, (*checker).checkRequests},
	{"submission-stages", 1, 0, (*checker).checkStages},
	{"P1-limit", 1, 0, (*checker).checkLimit},
	{"P2-refund-deadline", 1, hasDeadline, (*checker).checkRefundDeadline},
	{"P3-deposits", 1, 0, (*checker).checkDeposits},
	{"P4-authorization", 1, 0, (*checker).checkAuthorization},
	{"P5-state-hashes", 1, 0, (*checker).checkStateHashes},
	{"P6-paid-once", 1, 0, (*checker).checkPayments},
	{"payout-latency", 1, needsSimulator | hasDeadline, (*checker).checkLatency},
	{"balances", 1, 0, (*checker).checkBalances},
	{"trades", 1, 0, (*checker).checkTrades},
	{"final-lookups", 1, 0, (*checker).checkLookups},
	{"equal-responses", 1, 0, (*checker).checkEqualResponses},
	{"syncing", 1, 0, (*checker).checkSyncing},
	{"restart", 1, 0, (*checker).checkRestarts},
	{"streams", 1, 0, (*checker).checkStreams},
	{"book-streams", 1, 0, (*checker).checkBookStreams},
	{"node-progress", 1, hasDeadline, (*checker).checkProgress},
	{"ledger-replicas", 1, 0, (*checker).checkReplicas},
	{"ledger-failover", 1, needsSimulator | hasDeadline, (*checker).checkFailover},
	{"rules-upgrade", 1, 0, (*checker).checkUpgrade},
	{"suspension", 2, 0, (*checker).checkSuspension},
	{"posted-signatures", 2, needsSimulator | hasDeadline, (*checker).checkPostedSignatures},
	{"stall-reports", 2, needsSimulator, (*checker).checkStallReports},
	{"checkpoints", 2, 0, (*checker).checkCheckpoints},
	{"balance-proofs", 2, 0, (*checker).checkProofs},
	{"snapshot-sources", 2, needsSimulator, (*checker).checkSnapshotTrials},
	{"G7-full-blocks", 2, needsSimulator | hasDeadline, (*checker).checkFullBlocks},
	{"G5-quotes", 3, 0, (*checker).checkQuotes},
	{"deposit-slots", 3, needsSimulator, (*checker).checkDepositSlots},
	{"account-events", 1, 0, (*checker).checkAccountEvents},
	{"reads", 1, 0, (*checker).checkReads},
	{"pages", 1, 0, (*checker).checkPages},
	{"subscriptions", 1, 0, (*checker).checkSubscriptions},
	{"value-delays", 1, hasDeadline, (*checker).checkValueDelays},
	{"priority", 1, 0, (*checker).checkPriority},
	{"evictions", 5, 0, (*checker).checkEvictions},
	{"stops", 5, 0, (*checker).checkStops},
	{"statements", 1, 0, (*checker).checkStatements},
	{"early-outcomes", 1, 0, (*checker).checkEarlyOutcomes},
	{"ladders", 5, 0, (*checker).checkLadders},
	{"deadlines", 5, 0, (*checker).checkDeadlines},
	{"keys", 5, 0, (*checker).checkKeys},
	{"matching-pause", 5, 0, (*checker).checkMatchingPause},
	{"conditions", 6, 0, (*checker).checkConditions},
	{"other-clients", 6, 0, (*checker).checkOtherClients},
	{"connector", 6, 0, (*checker).checkConnector},
	{"handovers", 5, needsSimulator, (*checker).checkHandovers},
	{"replica-changes", 1, needsSimulator, (*checker).checkReplicaChanges},
	{"restores", 5, needsSimulator, (*checker).checkRestores},
	{"substitutes", 5, needsSimulator, (*checker).checkSubstitutes},
	{"listings", 5, 0, (*checker).checkListings},
	{"closing", 5, 0, (*checker).checkClosing},
	{"token-logs", 5, needsEVM, (*checker).checkTokenLogs},
}

// checker holds a record and what several checks derive from it.
type checker struct {
	*record
	finalChain
	// accountEvents[h] holds the streamed events of block h that no rollback revoked.
	accountEvents []map[ledger.Address]*api.AccountEvents
	*streamModel
	balanceChanges map[holding][]balanceChange
	debts          map[protocol.PayoutID]debt
	// mustPay holds the heights at which the conditions for a payment were observed.
	mustPay    map[uint64]bool
	departures map[ledger.Address]departure
	// activationHeights has the first block of each rules version that the chain reached or skipped.
	activationHeights map[uint64]uint64
	// restoredForkIndex is the index in Forks of the first one after a restore.
	restoredForkIndex uint64
	namedKeys         map[ledger.Address][]namedKey
	// listings has the block in which each listing vote passed.
	listings map[protocol.ListingVote]uint64
	// closingHeight and closedHeight are the results of findClosing.
	closingHeight, closedHeight uint64
	// switchRequests caches listSwitchRequests.
	switchRequests map[ledger.Address][]switchRequest
}

// result is the outcome of one check. Its evidence says how much the record exercised the promise.
type result struct {
	name string
	// firstHeight is the first block to which the check applies.
	firstHeight uint64
	hasDeadline bool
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
	if c.EVM != nil {
		c.Forks = c.inferForks()
	} else if c.HasRestore {
		earlier := c.inferForksBeforeRestore()
		c.Forks, c.restoredForkIndex = append(earlier, c.Forks...), uint64(len(earlier))
	}
	c.activationHeights = c.findActivationHeights()
	c.accountEvents = c.collectAccountEvents()
	c.namedKeys, c.listings = c.collectNamedKeys(), c.collectListings()
	c.closingHeight, c.closedHeight = c.findClosing()
	c.debts = c.collectDebts()
	c.streamModel, c.balanceChanges = buildStreamModel(c.blocks, c.accountEvents), c.collectBalanceChanges()
	c.mustPay = c.findPayingHeights(c.hasThresholdOfPeers)
	c.departures = c.collectDepartures()
	for _, check := range checks {
		if check.traits&needsSimulator != 0 && c.EVM != nil || check.traits&needsEVM != 0 && c.EVM == nil {
			continue
		}
		firstHeight, isActivated := c.activationHeights[check.rulesVersion]
		outcome := &result{name: check.name, firstHeight: firstHeight, hasDeadline: check.traits&hasDeadline != 0, evidence: map[string]int{}}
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
		switch {
		case len(outcome.violations) > 0 && outcome.hasDeadline:
			verdict = fmt.Sprint("LATE ", len(outcome.violations))
		case len(outcome.violations) > 0:
			verdict = fmt.Sprint("FAIL ", len(outcome.violations))
		case len(outcome.evidence) == 0:
			verdict = "untested"
		}
		fmt.Fprintf(output, "%-9s %-19s", verdict, outcome.name)
		for _, name := range slices.Sorted(maps.Keys(outcome.evidence)) {
			fmt.Fprintf(output, " %s=%d", name, outcome.evidence[name])
		}
		fmt.Fprintln(output)
		for _, violation := range outcome.violations[:min(len(outcome.violations), printedViolationsMax)] {
			fmt.Fprintf(output, "    %.600s\n", violation)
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

// getProfile relies on the validation of the genesis.
func (c *checker) getProfile() ledger.Profile {
	profile, _ := ledger.FindProfile(c.Genesis.BlockIntervalMs)
	return profile
}

// describeLoad returns the longest delay of the recorder's timer from the second before the parent of block height until that block.
func (c *checker) describeLoad(height uint64) string {
	publishedMs, delayMs := c.findPublicationTimes(), int64(0)
	for second := publishedMs[height-1]/1000 - 1; second <= publishedMs[height]/1000; second++ {
		delayMs = max(delayMs, c.TimerDelaysMs[second])
	}
	return fmt.Sprintf("(at %d ms; the recorder's timer was up to %d ms late)", publishedMs[height], delayMs)
}
