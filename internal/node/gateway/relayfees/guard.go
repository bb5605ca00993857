package relayfees

import (
	"fmt"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Every count is one of fees, as in protocol.RelayedOperation.FeeCount.
const (
	// An account may have initialWindow fees pending, which fits the largest ladder. Each paid fee adds one, up to windowMax, and each
	// unpaid one subtracts one, down to initialWindow: a new account would have that too.
	initialWindow = 64
	windowMax     = 4096
	// A client consumes the sequence number of each refused or lost transaction with a no-op, which names no account. So an account
	// has initialNoOpCount unpaid ones, and earns one for each paid fee, up to noOpCountMax. The last reservedNoOpCount are
	// for those that precede a pending cancellation.
	initialNoOpCount  = 96
	reservedNoOpCount = 32
	noOpCountMax      = 1024
	// A cancellation that finds an order may also name missingCountMax closed ones without paying.
	missingCountMax = 32
	// An account has initialSwitchCount unpaid dead-man switches while it has orders, and earns them like no-ops.
	initialSwitchCount = 64
	// Accounts that have used their own share two reserves: one of no-ops that precede a pending cancellation, and one of switches.
	// Each gains sharedRefillCount in each freeIntervalMs. In that time an account gets accountSwitchCountMax of the switches, which
	// covers a connector's shortest period.
	sharedNoOpCountMax    = 4096
	sharedSwitchCountMax  = 1024
	sharedRefillCount     = 64
	accountSwitchCountMax = 12
	// Each address of a seat has seatCountMax unpaid fees in each freeIntervalMs.
	seatCountMax = 64
	// Everything else shares an allowance of freeCountMax, which gains one in each freeIntervalMs.
	freeCountMax   = 16
	freeIntervalMs = ledger.MinuteMs
	// entriesMax bounds each table.
	entriesMax = 1 << 16
)

type laneKey struct {
	sender ledger.Address
	lane   uint8
}

// payerLane is a lane with an account that pays for its operations.
type payerLane struct {
	laneKey
	payer ledger.Address
}

// slot is a position that at most one transaction can take on the ledger.
type slot struct {
	laneKey
	sequence uint64
}

func newSlot(transaction *ledger.Transaction) slot {
	return slot{laneKey{transaction.Sender, transaction.Lane}, transaction.Sequence}
}

// grant is a payer with the trade key that has sent its operations, or with the zero address for its own key.
type grant struct{ payer, tradeKey ledger.Address }

// admission is a transaction that no block has included yet.
type admission struct {
	height uint64
	// counts has the fees of each grant.
	counts map[grant]uint64
	// orderCounts is request.orderCounts.
	orderCounts map[ledger.Address]uint64
	// freeCancels is what a cancellation has used that the funds or the window do not cover.
	freeCancels freeCancels
	// isFreeSwitch and isFreeNoOp are set if an allowance has covered the transaction, so that a repetition debits none.
	isFreeSwitch, isFreeNoOp bool
}

// senderRecord is what the requests of a key have shown.
type senderRecord struct {
	// account is the latest payer for which the key was authorized.
	account ledger.Address
	// cancellation is the slot of the latest admitted cancellation, or of a pending one that follows that in its lane.
	cancellation slot
}

// Guard is safe for concurrent use.
type Guard struct {
	custody ledger.Address

	mutex      sync.Mutex
	admissions map[slot]admission
	// pendingCounts sums the admissions for each payer, pendingGrantCounts for each grant, and pendingLaneCounts for each lane.
	pendingCounts      map[ledger.Address]uint64
	pendingGrantCounts map[grant]uint64
	pendingLaneCounts  map[payerLane]uint64
	pendingCancels     pendingCancels
	// pendingOrderCounts sums the admissions' orders for each payer.
	pendingOrderCounts map[ledger.Address]uint64
	// windows, noOpCounts and switchCounts are indexed by account.
	windows, noOpCounts, switchCounts *simplelru.LRU[ledger.Address, uint64]
	// seatCounts has the unpaid fees of the current freeIntervalMs, and renewalCounts the switches that sharedSwitchCount has covered in it.
	seatCounts, renewalCounts          map[ledger.Address]uint64
	sharedNoOpCount, sharedSwitchCount uint64
	// countedHeight is the highest block whose fees have been counted.
	countedHeight uint64
	senders       *simplelru.LRU[ledger.Address, senderRecord]
	// nextSequences follows each lane's latest included transaction. A deriver has no table of accounts that could tell.
	nextSequences *simplelru.LRU[laneKey, uint64]
	// grantors caches findGrantor until the next block. It is nil until a key that senders lacks has sent a no-op.
	grantors  map[ledger.Address]ledger.Address
	freeCount uint64
}

// NewGuard returns a Guard that knows no account's history.
func NewGuard(custody ledger.Address) *Guard {
	g := &Guard{
		custody: custody, admissions: map[slot]admission{}, pendingCancels: newPendingCancels(),
		freeCount: freeCountMax, sharedNoOpCount: sharedNoOpCountMax, sharedSwitchCount: sharedSwitchCountMax,
		pendingLaneCounts: map[payerLane]uint64{}, renewalCounts: map[ledger.Address]uint64{},
		pendingCounts: map[ledger.Address]uint64{}, pendingGrantCounts: map[grant]uint64{},
		pendingOrderCounts: map[ledger.Address]uint64{}, seatCounts: map[ledger.Address]uint64{},
	}
	g.windows, _ = simplelru.NewLRU[ledger.Address, uint64](entriesMax, nil) // It fails only for a size below 1.
	g.noOpCounts, _ = simplelru.NewLRU[ledger.Address, uint64](entriesMax, nil)
	g.switchCounts, _ = simplelru.NewLRU[ledger.Address, uint64](entriesMax, nil)
	g.senders, _ = simplelru.NewLRU[ledger.Address, senderRecord](entriesMax, nil)
	g.nextSequences, _ = simplelru.NewLRU[laneKey, uint64](entriesMax, nil)
	return g
}

// Admit returns the refusal of a transaction with a valid signature. Otherwise it counts the transaction as pending, and
// returns the zero value.
func (g *Guard) Admit(state *exchange.State, transaction *ledger.Transaction) ledger.SubmitResult {
	signers := state.Signers()
	if signers.Parameters()[protocol.OperationFee] == 0 || transaction.Sender == g.custody {
		return ledger.SubmitResult{}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.admissions) >= entriesMax {
		return newRefusal(ledger.SubmitMempoolFull, "the gateway has %d pending transactions; retry after a block", entriesMax)
	}
	// At most one transaction of a slot executes, so the new one replaces the fees of the earlier one.
	position := newSlot(transaction)
	earlier, isRepeated := g.removeAdmission(position)
	request := g.describeRequest(state, transaction)
	refusal := g.checkRequest(state, position, &request)
	added := admission{height: state.Checkpoint().Height, counts: request.counts, orderCounts: request.orderCounts}
	if refusal.Code != "" && request.isCancellation() && !request.hasNoPayer {
		if used, isCovered := g.pendingCancels.findFreeCancels(request.cancels, position.sequence, g.pendingOrderCounts); isCovered {
			added.freeCancels, refusal = used, ledger.SubmitResult{}
		}
	}
	g.recordSender(position, &request, refusal.Code == "")
	switch {
	case refusal.Code == "":
		g.addAdmission(position, added)
		return refusal
	case request.switchCount == request.totalCount && !request.hasNoPayer && len(request.counts) == 1 &&
		((earlier.isFreeSwitch && request.totalCount == 1) || g.tryDebitSwitches(request.lastPayer, request.totalCount)):
		g.addAdmission(position, admission{height: added.height, isFreeSwitch: true})
		return ledger.SubmitResult{}
	case hasSeat(signers, transaction.Sender) && g.seatCounts[transaction.Sender]+request.totalCount <= seatCountMax:
		g.seatCounts[transaction.Sender] += request.totalCount
		refusal = ledger.SubmitResult{}
	case request.noOpCount == request.totalCount && ((earlier.isFreeNoOp && request.totalCount == 1) || g.tryDebitNoOps(state, position, request.totalCount)):
		// The replaced transaction may still be the one that executes, so its fees stay pending.
		earlier.height, earlier.isFreeNoOp, isRepeated, refusal = added.height, true, true, ledger.SubmitResult{}
	case refusal.Code != ledger.SubmitMempoolFull && request.totalCount <= g.freeCount:
		g.freeCount, refusal = g.freeCount-request.totalCount, ledger.SubmitResult{}
	}
	if isRepeated {
		g.addAdmission(position, earlier)
	}
	return refusal
}

func newRefusal(code ledger.SubmitCode, format string, arguments ...any) ledger.SubmitResult {
	return ledger.SubmitResult{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (g *Guard) checkRequest(state *exchange.State, position slot, checked *request) ledger.SubmitResult {
	if checked.hasNoPayer {
		return newRefusal(ledger.SubmitInsufficientFunds, "no account pays operation_fee for this transaction: deposit coins, and grant the trade key")
	}
	for used, count := range checked.counts {
		payer := used.payer
		allowance, grantCount := state.GetFeeAllowance(payer, used.tradeKey), g.pendingGrantCounts[used]+count
		if grantCount > allowance {
			return newRefusal(ledger.SubmitInsufficientFunds,
				"the fee allowance of key %s covers operation_fee %d times, but its pending operations cost it %d times; grant the key again",
				used.tradeKey, allowance, grantCount)
		}
		payableCount, pendingCount := state.CountPayableOperations(payer), g.pendingCounts[payer]+count
		if pendingCount > payableCount {
			return newRefusal(ledger.SubmitInsufficientFunds, "the available funds of %s cover operation_fee %d times, but its pending operations cost it %d times",
				payer, payableCount, pendingCount)
		}
		window := getCount(g.windows, payer, initialWindow)
		if count > window { // No retry could succeed, because the later transactions that would widen the window wait behind it.
			return newRefusal(ledger.SubmitInsufficientFunds, "the transaction costs %s operation_fee %d times, and the maximum is %d until it has paid more; split the transaction",
				payer, count, window)
		}
		if pendingCount > window && pendingCount-g.countBlockedFees(position, payer) > window {
			return newRefusal(ledger.SubmitMempoolFull, "the pending operations of %s cost operation_fee %d times, and the maximum is %d until it has paid more; send fewer in each block",
				payer, pendingCount, window)
		}
	}
	return ledger.SubmitResult{}
}

// countBlockedFees returns the pending fees of payer that follow position in its lane, if position can execute. They wait for it, so
// they must not keep it out of the window. Behind a gap it returns 0, so an account has at most two windows pending.
func (g *Guard) countBlockedFees(position slot, payer ledger.Address) uint64 {
	next, _ := g.nextSequences.Get(position.laneKey) // A new key starts at 0.
	if position.sequence < next {
		return 0
	}
	blockedCount := g.pendingLaneCounts[payerLane{position.laneKey, payer}]
	for position.sequence > next {
		position.sequence--
		earlier, isPending := g.admissions[position]
		if !isPending {
			return 0
		}
		for used, count := range earlier.counts {
			if used.payer == payer {
				blockedCount -= count
			}
		}
	}
	return blockedCount
}

func getCount(counts *simplelru.LRU[ledger.Address, uint64], account ledger.Address, initialCount uint64) uint64 {
	if count, found := counts.Get(account); found {
		return count
	}
	return initialCount
}

// tryDebitSwitches subtracts count from the unpaid switches of account, or else from the shared ones, and returns true, or changes nothing if too few remain.
func (g *Guard) tryDebitSwitches(account ledger.Address, count uint64) bool {
	switch remainingCount := getCount(g.switchCounts, account, initialSwitchCount); {
	case remainingCount >= count:
		g.switchCounts.Add(account, remainingCount-count)
	case g.sharedSwitchCount >= count && g.renewalCounts[account]+count <= accountSwitchCountMax:
		g.sharedSwitchCount -= count
		g.renewalCounts[account] += count
	default:
		return false
	}
	return true
}

func (g *Guard) recordSender(position slot, checked *request, isAdmitted bool) {
	if checked.hasNoPayer {
		return
	}
	record, _ := g.senders.Get(position.sender)
	if record.account = checked.lastPayer; isAdmitted && checked.isCancellation() && !g.isPendingAfter(record.cancellation, position) {
		record.cancellation = position
	}
	g.senders.Add(position.sender, record)
}

// isPendingAfter reports whether later has an admission, and follows earlier in its lane.
func (g *Guard) isPendingAfter(later, earlier slot) bool {
	_, isPending := g.admissions[later]
	return isPending && later.laneKey == earlier.laneKey && earlier.sequence < later.sequence
}

// tryDebitNoOps subtracts count from the no-ops of the sender's account, or else from the shared ones, and returns true, or changes nothing if too few remain.
func (g *Guard) tryDebitNoOps(state *exchange.State, position slot, count uint64) bool {
	record, found := g.senders.Get(position.sender)
	if !found {
		record.account, found = g.findGrantor(state, position.sender)
	}
	precedesCancel := g.isPendingAfter(record.cancellation, position)
	switch remainingCount := getCount(g.noOpCounts, record.account, initialNoOpCount); {
	case !found:
		return false
	case remainingCount >= count+reservedNoOpCount || (precedesCancel && remainingCount >= count):
		g.noOpCounts.Add(record.account, remainingCount-count)
	case precedesCancel && g.sharedNoOpCount >= count:
		g.sharedNoOpCount -= count
	default:
		return false
	}
	return true
}

// findGrantor returns an account that has granted key. Anyone can grant any key, so it is the one with the most no-ops.
func (g *Guard) findGrantor(state *exchange.State, key ledger.Address) (account ledger.Address, found bool) {
	if g.grantors == nil {
		g.grantors = map[ledger.Address]ledger.Address{}
		for granted, grantor := range state.Grants {
			if other, isShared := g.grantors[granted]; !isShared || getCount(g.noOpCounts, grantor, initialNoOpCount) > getCount(g.noOpCounts, other, initialNoOpCount) {
				g.grantors[granted] = grantor
			}
		}
	}
	account, found = g.grantors[key]
	return account, found
}

func (g *Guard) addAdmission(position slot, added admission) {
	g.admissions[position] = added
	for used, count := range added.counts {
		g.pendingCounts[used.payer] += count
		g.pendingGrantCounts[used] += count
		g.pendingLaneCounts[payerLane{position.laneKey, used.payer}] += count
	}
	g.pendingCancels.addCancels(added.freeCancels)
	for payer, count := range added.orderCounts {
		g.pendingOrderCounts[payer] += count
	}
}

func (g *Guard) removeAdmission(position slot) (removed admission, found bool) {
	removed, found = g.admissions[position]
	delete(g.admissions, position)
	for used, count := range removed.counts {
		subtractCount(g.pendingCounts, used.payer, count)
		subtractCount(g.pendingGrantCounts, used, count)
		subtractCount(g.pendingLaneCounts, payerLane{position.laneKey, used.payer}, count)
	}
	g.pendingCancels.removeCancels(removed.freeCancels)
	for payer, count := range removed.orderCounts {
		subtractCount(g.pendingOrderCounts, payer, count)
	}
	return removed, found
}

func subtractCount[Key comparable](counts map[Key]uint64, key Key, count uint64) {
	if counts[key] -= count; counts[key] == 0 {
		delete(counts, key)
	}
}

// AddBlock must follow each block that the node applies. It counts the fees of every relay, so that an account has the same
// window at each gateway.
func (g *Guard) AddBlock(block *event.Block) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.grantors = nil
	includedCounts, chargedCounts, paidCounts := map[ledger.Address]uint64{}, map[ledger.Address]uint64{}, map[ledger.Address]uint64{}
	for index := range block.Source.Transactions {
		position := newSlot(&block.Source.Transactions[index].Transaction)
		g.nextSequences.Add(position.laneKey, position.sequence+1)
		included, _ := g.removeAdmission(position)
		for used, count := range included.counts {
			includedCounts[used.payer] += count
		}
	}
	for position, pending := range g.admissions {
		if pending.height+ledger.GapBlocksMax < block.Height { // The relay has dropped it.
			g.removeAdmission(position)
		}
	}
	for _, charge := range block.RelayCharges {
		if charge.Fee == protocol.OperationFee {
			chargedCounts[charge.Payer] += charge.Count
			paidCounts[charge.Payer] += charge.PaidCount
		}
	}
	if block.Height <= g.countedHeight { // A fork's blocks mostly repeat the fees of those that they replace.
		return
	}
	g.countedHeight = block.Height
	// Only the gateways that have admitted a transaction credit its fee with a no-op and a switch.
	for payer, count := range includedCounts {
		g.switchCounts.Add(payer, min(getCount(g.switchCounts, payer, initialSwitchCount)+min(count, paidCounts[payer]), noOpCountMax))
		g.noOpCounts.Add(payer, min(getCount(g.noOpCounts, payer, initialNoOpCount)+min(count, paidCounts[payer]), noOpCountMax))
	}
	// The operations of a key that the block has revoked are included, but not charged.
	for payer, count := range chargedCounts {
		includedCounts[payer] = max(includedCounts[payer], count)
	}
	for payer, count := range includedCounts {
		window, unpaidCount := getCount(g.windows, payer, initialWindow)+paidCounts[payer], count-paidCounts[payer]
		g.windows.Add(payer, min(max(initialWindow, window-min(window, unpaidCount)), windowMax))
	}
	if block.Height%ledger.ProfileStandard.CountBlocks(freeIntervalMs) == 0 {
		g.freeCount = min(g.freeCount+1, freeCountMax)
		g.sharedNoOpCount = min(g.sharedNoOpCount+sharedRefillCount, sharedNoOpCountMax)
		g.sharedSwitchCount = min(g.sharedSwitchCount+sharedRefillCount, sharedSwitchCountMax)
		clear(g.seatCounts)
		clear(g.renewalCounts)
	}
}
