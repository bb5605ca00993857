package main

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// A block that follows its parent by haltMsMin and haltIntervalsMin pauses matching for pauseBlocksMin more blocks, or pauseMsMin.
const (
	haltMsMin, haltIntervalsMin = 15_000, 5
	pauseMsMin, pauseBlocksMin  = 9000, 6
)

// executedOperation is an operation of a recorded request in a final block, with the outcome that the client returned.
type executedOperation struct {
	// decoded is nil for a transfer and for a rotation of the sender's key. owner is the account for which it acts.
	decoded       protocol.Operation
	sender, owner ledger.Address
	isRotation    bool
	// conditions are those on the ledger, so they include the client's.
	conditions protocol.Conditions
	outcome    api.OperationOutcome
}

func (o *executedOperation) isApplied() bool { return o.outcome.Status == api.OperationApplied }

// decodeForOwner unwraps the operation of a trade-only key.
func decodeForOwner(sender ledger.Address, operation ledger.Operation) (owner ledger.Address, decoded protocol.Operation) {
	decoded, _ = protocol.DecodeOperation(operation.Data)
	if delegated, isDelegated := decoded.(protocol.Delegated); isDelegated {
		return delegated.Account, delegated.Operation
	}
	return sender, decoded
}

// iterateExecutedOperations yields each block with the traders' operations in ledger order.
func (c *checker) iterateExecutedOperations() iter.Seq2[*ledger.Block, []executedOperation] {
	requests := map[*ledger.IncludedTransaction]*request{}
	for _, sent := range c.requests {
		if sent.hasOutcomes() {
			requests[c.transactions[sent.Outcome.ID].IncludedTransaction] = sent
		}
	}
	return func(yield func(*ledger.Block, []executedOperation) bool) {
		for _, block := range c.blocks {
			var operations []executedOperation
			for transactionIndex := range block.Transactions {
				sent := requests[&block.Transactions[transactionIndex]]
				for index := 0; sent != nil && index < len(sent.Operations); index++ {
					executed := executedOperation{sender: sent.Sender, isRotation: sent.Operations[index].Authority != nil}
					if executed.owner, executed.decoded = decodeForOwner(sent.Sender, sent.Operations[index]); !executed.isRotation {
						executed.outcome = sent.Outcome.Operations[index]
					}
					if included := block.Transactions[transactionIndex].Operations; index < len(included) {
						_, executed.conditions, _ = protocol.DecodeWithConditions(included[index].Data) // A transfer has none.
					}
					operations = append(operations, executed)
				}
			}
			if !yield(block, operations) {
				return
			}
		}
	}
}

// storedDeadline is a deadline and the block that included it.
type storedDeadline struct {
	protocol.Deadline
	origin *ledger.Block
}

// isReached applies the three bounds of docs/exchange-rules.md.
func (d storedDeadline) isReached(block *ledger.Block) bool {
	return d.TimeMs != 0 && (block.TimestampMs >= min(d.TimeMs, d.origin.TimestampMs+d.DurationMs) || block.Height >= d.computeHeight())
}

func (d storedDeadline) computeHeight() uint64 {
	return d.origin.Height + uint64(divideCeil(int64(d.DurationMs), int64(max(d.origin.IntervalMs, 1))))
}

// checkKeys requires that a trade-only key is authorized exactly from its grant until its deadline, its revocation or a rotation
// of the account's key, and that a replaced key executes nothing.
func (c *checker) checkKeys(r *result) {
	grants := map[ledger.Address]map[ledger.Address]storedDeadline{}
	for block, operations := range c.iterateExecutedOperations() {
		for _, operation := range operations {
			if operation.isRotation {
				r.evidence["rotations"]++
				delete(grants, operation.owner)
			}
			if grant, isGrant := operation.decoded.(protocol.GrantTradeKey); isGrant && operation.isApplied() {
				if grants[operation.owner] == nil {
					grants[operation.owner] = map[ledger.Address]storedDeadline{}
				}
				grants[operation.owner][grant.Key] = storedDeadline{grant.Deadline, block}
			} else if revocation, isRevocation := operation.decoded.(protocol.RevokeTradeKey); isRevocation && operation.isApplied() {
				r.evidence["revocations"]++
				delete(grants[operation.owner], revocation.Key)
			}
			if operation.sender == operation.owner || block.Height < r.firstHeight {
				continue
			}
			grant, isGranted := grants[operation.owner][operation.sender]
			isExpected := isGranted && !grant.isReached(block)
			isAuthorized := operation.outcome.Reason == nil || operation.outcome.Reason.Code != protocol.ReasonNotAuthorized.String()
			r.evidence[map[bool]string{true: "authorized", false: "unauthorized"}[isExpected]]++
			r.require(isAuthorized == isExpected, "block %d: the authorization of key %s is %t, expected %t", block.Height, operation.sender, isAuthorized, isExpected)
		}
	}
	for _, sent := range c.requests {
		if sent.HasReplacedKey {
			r.evidence["replaced_key_calls"]++
			r.require(sent.Outcome == nil, "a replaced key of %s executed a withdrawal", sent.Sender)
		}
	}
}

// checkDeadlines requires that an order's deadline and the dead-man switch take effect before the operations of the first block
// that has reached them, and that neither closes an order earlier.
func (c *checker) checkDeadlines(r *result) {
	before, switches, deadlines := c.states[0], map[ledger.Address]storedDeadline{}, map[orderKey]storedDeadline{}
	for block, operations := range c.iterateExecutedOperations() {
		isDue, events := map[orderKey]bool{}, c.accountEvents[block.Height]
		for owner, deadline := range switches {
			if deadline.isReached(block) {
				r.evidence["switches"]++
				delete(switches, owner)
				for id := range before.accounts[owner].open {
					isDue[orderKey{owner, id}] = true
				}
			}
		}
		for key, deadline := range deadlines {
			if before.accounts[key.owner].open[key.id] == nil {
				delete(deadlines, key)
			} else if deadline.isReached(block) {
				r.evidence["expired_orders"]++
				isDue[key] = true
			}
		}
		for owner, account := range events {
			for _, fill := range account.Fills {
				r.require(!isDue[orderKey{owner, fill.OrderID}], "block %d fills order %d of %s after its deadline", block.Height, fill.OrderID, owner)
			}
			for _, order := range account.Orders {
				key := orderKey{owner, order.ID}
				deadline, hasDeadline := deadlines[key]
				// An order expires after the operations of its last block if the next height is known to reach its deadline.
				hasDeadline = hasDeadline && block.Height+1 < deadline.computeHeight()
				isEnded := order.Status == api.OrderCancelled && order.Reason != nil && (order.Reason.Code == protocol.ReasonScheduledCancel.String() ||
					hasDeadline && order.Reason.Code == protocol.ReasonExpired.String())
				r.require(!isEnded || isDue[key], "block %d closes order %d of %s before its deadline", block.Height, order.ID, owner)
			}
		}
		before = c.states[block.Height]
		for key := range isDue {
			r.require(c.states[block.Height].accounts[key.owner].open[key.id] == nil, "block %d leaves order %d of %s open after its deadline", block.Height, key.id, key.owner)
		}
		for _, operation := range operations {
			if !operation.isApplied() {
				continue
			}
			switch decoded := operation.decoded.(type) {
			case protocol.ScheduleCancelAll:
				switches[operation.owner] = storedDeadline{decoded.Deadline, block}
			case protocol.PlaceOrder:
				if decoded.Deadline.TimeMs != 0 {
					deadlines[orderKey{operation.owner, decoded.ID}] = storedDeadline{decoded.Deadline, block}
				}
			}
		}
	}
}

// checkLadders requires that, after a block, a market has only the orders of the account's last ladder and of its later operations.
// An open quote has the signed side and price, and at most the signed quantity. An accepted one is open unless the block closed it.
func (c *checker) checkLadders(r *result) {
	type book struct {
		owner  ledger.Address
		market protocol.MarketID
	}
	for block, operations := range c.iterateExecutedOperations() {
		lastLadders := map[book]executedOperation{}
		for _, operation := range operations {
			if ladder, isLadder := operation.decoded.(protocol.ReplaceLadder); isLadder && operation.isApplied() {
				lastLadders[book{operation.owner, ladder.Market}] = operation
			} else if order := operation.outcome.Order; order != nil && operation.isApplied() {
				market, _ := c.Genesis.FindMarket(order.Market)
				delete(lastLadders, book{operation.owner, market})
			}
		}
		for key, operation := range lastLadders {
			r.evidence["ladders"]++
			ladder, unlisted := operation.decoded.(protocol.ReplaceLadder), maps.Clone(c.states[block.Height].accounts[key.owner].open)
			if !r.require(len(operation.outcome.Quotes) == ladder.CountQuotes(), "ladder %d of %s lacks an outcome for a quote", ladder.FirstID, key.owner) {
				continue
			}
			for index, quote := range operation.outcome.Quotes {
				r.evidence[quote.Status]++
				order, isOpen := unlisted[quote.OrderID]
				signed, events := ladder.GetOrder(index), cmp.Or(c.accountEvents[block.Height][key.owner], new(api.AccountEvents))
				hasEvent := slices.ContainsFunc(events.Orders, func(order api.Order) bool { return order.ID == quote.OrderID })
				if quote.Status == protocol.QuoteRejected.String() {
					continue
				} else if delete(unlisted, quote.OrderID); !isOpen {
					r.require(hasEvent, "block %d: quote %d of %s is %q, but no such order exists", block.Height, quote.OrderID, key.owner, quote.Status)
					continue
				}
				remaining := uint64(parseUnits(order.Remaining))
				r.require(order.Side == signed.Side.String() && uint64(parseUnits(order.Price)) == signed.Price &&
					(remaining == signed.Quantity || remaining < signed.Quantity && hasEvent), "block %d: quote %+v of %s rests as %+v", block.Height, signed, key.owner, order)
			}
			for _, order := range unlisted {
				r.require(order.Market != c.Genesis.FormatMarket(key.market), "block %d: order %d of %s outlived a ladder", block.Height, order.ID, key.owner)
			}
		}
	}
}

func (c *checker) countPauseBlocks() uint64 {
	return max(pauseBlocksMin, c.getProfile().CountBlocks(pauseMsMin))
}

// followsHalt reports whether block height starts a pause of matching.
func (c *checker) followsHalt(height uint64) bool {
	block := c.blocks[height]
	return height >= c.Genesis.Start.Height+2 && block.TimestampMs >= c.blocks[height-1].TimestampMs+max(haltMsMin, haltIntervalsMin*block.IntervalMs)
}

// checkMatchingPause requires that nothing trades in the blocks after a halt of the ledger.
func (c *checker) checkMatchingPause(r *result) {
	for height := r.firstHeight; height <= c.lastHeight; height++ {
		if !c.followsHalt(height) {
			continue
		}
		r.evidence["halts"]++
		for pausedHeight := height; pausedHeight <= min(height+c.countPauseBlocks(), c.lastHeight); pausedHeight++ {
			for owner, events := range c.accountEvents[pausedHeight] {
				r.require(len(events.Fills) == 0, "%s trades in block %d, after the halt before block %d", owner, pausedHeight, height)
			}
		}
	}
}
