package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// checkStateHashes requires one state hash for each block, in statuses, block responses, streams and heartbeats.
func (c *checker) checkStateHashes(r *result) {
	stateHashes := map[ledger.Hash]ledger.Hash{}
	compareHash := func(source any, blockHash, stateHash ledger.Hash) {
		if expected, found := stateHashes[blockHash]; found {
			r.evidence["comparisons"]++
			r.require(stateHash == expected, "%s: block %s has state hash %s, elsewhere %s",
				source, blockHash, stateHash, expected)
		} else {
			stateHashes[blockHash] = stateHash
		}
	}
	for received, block := range decodeResponses[api.Block](c.record, blockPathPrefix) {
		compareHash(received, block.BlockHash, block.StateHash)
		r.require(!block.Final || !c.isOrphan(block.Height, block.BlockHash), "%s: an orphaned block is marked final",
			received)
	}
	for received, status := range decodeResponses[api.Status](c.record, statusPath) {
		compareHash(received, status.BlockHash, status.StateHash)
		r.require(status.State != api.StateHalted, "%s: halted: %q", received, status.Detail)
	}
	for _, message := range c.messages {
		if message.Block != nil {
			compareHash("stream", message.Block.BlockHash, message.Block.StateHash)
		}
	}
	for _, final := range c.transactions {
		for _, operation := range final.Operations {
			decoded, _ := protocol.DecodeOperation(operation.Data)
			if heartbeat, isHeartbeat := decoded.(protocol.Heartbeat); isHeartbeat && heartbeat.FinalHeight <= c.lastHeight {
				compareHash(final.Sender, c.hashes[heartbeat.FinalHeight], heartbeat.StateHash)
			}
		}
	}
}

var namedBlock = regexp.MustCompile(`as of block (\d+)`)

// checkLookups requires that a final outcome names the real payment, and that no node later contradicts or forgets it.
func (c *checker) checkLookups(r *result) {
	outcomes := map[string]*api.TransactionLookup{}
	for _, sent := range c.requests {
		if sent.Outcome != nil {
			outcomes[lookupPathPrefix+sent.Outcome.ID.String()] = sent.Outcome
			c.checkReportedPayments(r, sent.Outcome)
		}
	}
	for received, lookup := range decodeResponses[api.TransactionLookup](c.record, lookupPathPrefix) {
		if expected := outcomes[received.Path]; expected != nil && lookup.FinalHeight >= expected.Inclusion.Height {
			r.evidence["repeated_lookups"]++
			r.require(formatOutcome(lookup) == formatOutcome(expected), "%s: the final outcome changed from %q to %q",
				received, formatOutcome(expected), formatOutcome(lookup))
			for index, operation := range lookup.Operations[:min(len(lookup.Operations), len(expected.Operations))] {
				if actual, first := operation.OrderCount, expected.Operations[index].OrderCount; actual != nil && first != nil {
					r.require(*actual == *first, "%s: the final order count changed from %d to %d", received, *first, *actual)
				}
			}
			c.checkReportedPayments(r, lookup)
		}
	}
	for _, received := range c.responses {
		if expected := outcomes[received.Path]; received.StatusCode == http.StatusNotFound && expected != nil {
			// On an EVM chain a node can ask only its own deriver, which may lag. Its answer must then name an earlier block.
			named := namedBlock.FindSubmatch(received.Body)
			r.require(c.EVM != nil && named != nil && uint64(parseUnits(string(named[1]))) < expected.Inclusion.Height,
				"%s: a final transaction was not found", received)
		}
	}
}

func (c *checker) checkReportedPayments(r *result, lookup *api.TransactionLookup) {
	for _, operation := range lookup.Operations {
		if payout := operation.Payout; payout != nil && payout.Payment != nil && payout.Payment.Final {
			r.evidence["reported_payments"]++
			paid := c.payments[payout.ID]
			r.require(len(paid) > 0 && paid[0].height == payout.Payment.Height && paid[0].transactionID == payout.BatchID &&
				paid[0].To == payout.To && int64(paid[0].Amount) == parseUnits(payout.Amount) ||
				payout.Payment.Height > c.lastHeight,
				"payout %s was reported as final in block %d, which lacks it", payout.ID, payout.Payment.Height)
		}
	}
}

// formatOutcome returns the part of lookup that no later block may change.
func formatOutcome(lookup *api.TransactionLookup) string {
	parts := []string{fmt.Sprint(lookup.Inclusion)}
	for _, operation := range lookup.Operations {
		if operation.Reason != nil && operation.Reason.Code == protocol.ReasonMalformedOperation.String() {
			operation.Kind = "" // Before an upgrade, the client names the operation that it signed, and a node says "malformed".
		}
		parts = append(parts, operation.Kind, operation.Status, fmt.Sprint(operation.Reason))
	}
	return strings.Join(parts, " ")
}

// nodeLocalFields matches what may differ at one block: a node that rolled back to it knows a higher
// final height, and one that stays at it becomes stale.
var nodeLocalFields = regexp.MustCompile(`"final":\w+(?:,"stale":true)?|"final_height":\d+|"summary":"(?:[^"\\]|\\.)*"`)

// checkEqualResponses requires equal responses for one path and block, unless a node flags its history as incomplete.
func (c *checker) checkEqualResponses(r *result) {
	type question struct {
		path      string
		blockHash ledger.Hash
	}
	first := map[question]*response{}
	for received, body := range decodeResponses[api.Page[struct{}]](c.record, "") {
		key := question{received.Path, body.BlockHash}
		switch expected := first[key]; {
		case slices.Contains([]string{statusPath, signersPath, networkPath}, received.Path) || strings.HasPrefix(received.Path, blockPathPrefix):
		case body.History != nil && !body.History.Complete:
			r.evidence["flagged_incomplete"]++
		case expected == nil:
			first[key] = received
		default:
			r.evidence["comparisons"]++
			actualText, expectedText := string(received.Body), string(expected.Body)
			r.require(actualText == expectedText ||
				nodeLocalFields.ReplaceAllString(actualText, "") == nodeLocalFields.ReplaceAllString(expectedText, ""),
				"%s: differs from node %d at block %d", received, expected.NodeIndex, body.Height)
		}
	}
}

// checkSyncing requires that a node serves no state between two statuses that say syncing, and does not sign.
func (c *checker) checkSyncing(r *result) {
	wasSyncing, served := map[int]bool{}, map[int]*response{}
	for _, received := range c.responses {
		var status api.Status
		switch node := received.NodeIndex; {
		case received.StatusCode == 0:
			wasSyncing[node] = false // It may have become live and then restarted.
		case received.Path == networkPath: // A node serves it in every state.
		case received.Path != statusPath:
			if wasSyncing[node] {
				r.evidence["requests_while_syncing"]++
			}
			if received.StatusCode == http.StatusOK {
				served[node] = received
			}
		case json.Unmarshal(received.Body, &status) == nil:
			isSyncing := status.State == api.StateSyncing
			r.require(!isSyncing || !status.Signing, "%s: signs while syncing", received)
			r.require(!isSyncing || !wasSyncing[node] || served[node] == nil, "%s: served while syncing", served[node])
			wasSyncing[node], served[node] = isSyncing, nil
		}
	}
}

// checkRestarts requires that a restarted node is never live at a block older than one published while
// it was down. A running node may lag, since each response names its block; the evidence has the
// largest lag that was not marked stale.
func (c *checker) checkRestarts(r *result) {
	downHeights, isDown, tipHeights := map[int]uint64{}, map[int]bool{}, c.findTipHeights()
	for _, received := range c.responses {
		node := received.NodeIndex
		if received.IsRefused {
			downHeights[node], isDown[node] = received.LedgerHeight, true
		}
		var body api.Status
		if received.StatusCode != http.StatusOK || strings.HasPrefix(received.Path, blockPathPrefix) || received.Path == networkPath ||
			json.Unmarshal(received.Body, &body) != nil || body.State == api.StateSyncing {
			continue
		}
		if isDown[node] {
			r.evidence["restarts"]++
			isDown[node] = false
		}
		if body.Stale {
			r.evidence["marked_stale"]++
		} else if body.Height < received.LedgerHeight {
			r.recordMax("unmarked_lag_blocks_max", int(received.LedgerHeight-body.Height))
		}
		tipHeight := tipHeights[ledger.BlockRef{Height: body.Height, Hash: body.BlockHash}]
		r.require(max(body.Height, tipHeight) >= downHeights[node],
			"%s: live at block %d after being down at block %d", received, body.Height, downHeights[node])
	}
}
