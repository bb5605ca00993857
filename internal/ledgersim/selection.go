package ledgersim

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// A congested block is divided into eighths: six go by balance, one in small shares by account age, half of one in
	// small shares in rotation, and the rest by account age alone (journal/ledger-fair-share.md).
	blockFractionDivisor = 8
	// smallShareBytes holds a few cancels or withdrawals.
	smallShareBytes = 512
	// In one block of arrivalOrderInterval, a sender's oldest transactions may use nearly its whole share. Otherwise its
	// busy lane could exclude a larger transaction of another lane for ever.
	arrivalOrderInterval = 4
)

// capacity is an amount of a block's three scarce resources. weightBytes is ledger.SumWeights times the profile's
// BytesPerWeight, so a block has as many of them as it has bytes, and a share is the same number of each.
type capacity struct{ bytes, weightBytes, transfers int }

func newShare(bytes, transfers int) capacity { return capacity{bytes, bytes, transfers} }

var (
	unlimitedShare = newShare(math.MaxInt, math.MaxInt)
	smallShare     = newShare(smallShareBytes, 1)
)

func (c capacity) add(other capacity) capacity {
	return capacity{c.bytes + other.bytes, c.weightBytes + other.weightBytes, c.transfers + other.transfers}
}

func (c capacity) subtract(other capacity) capacity {
	return capacity{c.bytes - other.bytes, c.weightBytes - other.weightBytes, c.transfers - other.transfers}
}

// canHold reports whether size fits in c. A transaction without transfers needs no slot, even if c.transfers is negative.
func (c capacity) canHold(size capacity) bool {
	return size.bytes <= c.bytes && size.weightBytes <= c.weightBytes && size.transfers <= max(c.transfers, 0)
}

// selection decides which of the executable transactions the next block holds. It does not change their
// order, so a balance buys inclusion but no earlier execution.
type selection struct {
	*schedule
	remaining capacity
	// remainingKeys is the number of keys by which the block may still enlarge authorities.
	remainingKeys     int
	operationBytesMin int
	state             *state
	round             *slotRound
	// rotationIndex points to Ledger.rotationIndex.
	rotationIndex *int
}

// selectEntries returns the transactions of a next block with timestampMs: handovers, those of custody, then the others,
// each in arrival order.
func (l *Ledger) selectEntries(timestampMs uint64) []*entry {
	s := selection{
		schedule: l.buildSchedule(timestampMs), state: l.state, round: &l.slotRound, rotationIndex: &l.rotationIndex,
		operationBytesMin: l.options.Profile.OperationBytesMin(),
		remaining:         newShare(l.getBlockBytesMax()-binary.MaxVarintLen32, ledger.TransfersPerBlockMax),
	}
	s.selectInOrder(s.handovers, unlimitedShare, capacity{})
	var withheld capacity
	if len(l.claimants) > 0 { // The first sender may be hostile, and must not exclude orders or heartbeats.
		withheld = capacity{bytes: s.remaining.bytes / 2, weightBytes: s.remaining.weightBytes / 2}
	}
	s.selectInOrder(s.priority, unlimitedShare, withheld)
	isUncongested := s.remaining.canHold(s.ordinarySize)
	l.limitAddedKeys(&s, isUncongested)
	if isUncongested || s.remaining.transfers == ledger.TransfersPerBlockMax {
		l.slotRound = slotRound{}
	}
	if isUncongested {
		s.selectInOrder(s.ordinary, unlimitedShare, capacity{})
	} else {
		reserveAccounts, owners := l.listReserveAccounts()
		s.selectSubstitutions(owners)
		s.selectReserves(reserveAccounts, l.getBlockBytesMax()/blockFractionDivisor)
		if l.custody.IsZero() {
			s.selectEarliestTransfers(func(*entry) bool { return true })
		} else if height := l.Head().Height + 1; l.isCustodyInactive() && height != l.fairShareHeight && s.selectEarliestTransfers(l.state.resemblesBatch) {
			l.fairShareHeight = height + 1
		}
		laneUseMax := math.MaxInt32
		if (l.Head().Height+1)%arrivalOrderInterval == 0 {
			laneUseMax = smallShareBytes
		}
		s.selectByBalanceAndAge(l.getBlockBytesMax()/ledger.TransfersPerBlockMax, laneUseMax)
	}
	var entries []*entry
	for _, index := range slices.Concat(s.handovers, s.priority, s.ordinary) {
		if s.items[index].isSelected {
			entries = append(entries, s.items[index].entry)
		}
	}
	l.slotRound.recordRecipients(l.state, entries)
	return entries
}

// selectSubstitutions gives each account index in owners a small share for naming a substitute, so that no filler can keep
// custody frozen. Its transfer creates the new key's account. It has no slot beside payouts, whose few free slots are for deposits.
func (s *selection) selectSubstitutions(owners map[int]bool) {
	share := smallShare
	if s.remaining.transfers < ledger.TransfersPerBlockMax {
		share.transfers = 0
	}
	isOwner := make([]bool, len(s.senders))
	for index := range s.senders {
		isOwner[index] = owners[s.senders[index].accountIndex]
	}
	s.selectInOrder(slices.DeleteFunc(slices.Clone(s.ordinary), func(index uint32) bool {
		return !isOwner[s.items[index].sender] || s.items[index].entry.nextSubstitute == nil
	}), share, capacity{})
}

// withholdAllBut returns transferCount slots and the remaining capacity beyond shareBytes.
func (s *selection) withholdAllBut(shareBytes, transferCount int) capacity {
	return capacity{max(0, s.remaining.bytes-shareBytes), max(0, s.remaining.weightBytes-shareBytes), transferCount}
}

// selectReserves divides reserveBytes equally among the senders of the first group of account indexes,
// and what they leave among those of the next.
func (s *selection) selectReserves(groups []map[int]bool, reserveBytes int) {
	withheld := s.withholdAllBut(reserveBytes, 0)
	for _, accountIndexes := range groups {
		isMember, memberCount := make([]bool, len(s.senders)), 0
		for index := range s.senders {
			if accountIndexes[s.senders[index].accountIndex] {
				isMember[index] = true
				memberCount++
			}
		}
		if memberCount > 0 {
			order := slices.DeleteFunc(slices.Clone(s.ordinary), func(index uint32) bool { return !isMember[s.items[index].sender] })
			s.selectInOrder(order, newShare(min(reserveBytesMax, (s.remaining.bytes-withheld.bytes)/memberCount), 0), withheld)
		}
	}
}

// selectEarliestTransfers selects the first eligible transaction with transfers in arrival order. Without it, a full batch of
// a custody account that lacks priority would wait for a block without any deposit. It reports whether one was eligible.
func (s *selection) selectEarliestTransfers(isEligible func(*entry) bool) bool {
	first := slices.IndexFunc(s.ordinary, func(index uint32) bool { return s.items[index].size.transfers > 0 && isEligible(s.items[index].entry) })
	if first >= 0 {
		s.selectInOrder(s.ordinary[first:first+1], unlimitedShare, capacity{})
	}
	return first >= 0
}

// selectByBalanceAndAge fills a congested block. Accounts are free, so equal shares would reward whoever creates
// the most. Dividing coins among accounts gains no share by balance, and a new account gains none by age.
// Below laneUseMax, a sender's lanes get equal parts of its share, so a skipped lane does not use it up. The rest goes in arrival order.
func (s *selection) selectByBalanceAndAge(bytesPerTransfer, laneUseMax int) {
	eighth := capacity{bytes: s.remaining.bytes / blockFractionDivisor, weightBytes: s.remaining.weightBytes / blockFractionDivisor}
	withheld := capacity{2 * eighth.bytes, 2 * eighth.weightBytes, 2 * s.remaining.transfers / blockFractionDivisor}
	isSelected := func(index uint32) bool { return s.items[index].isSelected }
	unselected := slices.DeleteFunc(slices.Clone(s.ordinary), isSelected)
	computeUse := func(size capacity) int { return max(size.bytes, size.weightBytes, size.transfers*bytesPerTransfer) }
	laneUses := make([]uint32, len(s.items))
	chargeOrder := sortByRank(unselected, func(index uint32) uint32 {
		item := &s.items[index]
		// A slot counts as one lane's part of bytesPerTransfer, so the bytes of all lanes before a transfer cannot raise its rank.
		laneUse := max(item.size.bytes, item.size.weightBytes, item.size.transfers*bytesPerTransfer/ledger.LaneCount)
		laneUses[index] = uint32(min(int(max(laneUses[item.lanePredecessor], laneUses[item.authorityChange]))+laneUse, laneUseMax))
		return laneUses[index]
	})
	uses, ranks, slotCount := make([]int, len(s.senders)), make([]uint32, len(s.items)), s.remaining.transfers
	totals := make([]capacity, len(s.senders))
	byBalance := sortByRank(chargeOrder, func(index uint32) uint32 {
		item := &s.items[index]
		uses[item.sender] += max(item.size.bytes, item.size.weightBytes)
		totals[item.sender] = totals[item.sender].add(item.size)
		use, weight := float32(uses[item.sender]), s.senders[item.sender].weight
		if item.size.transfers > 0 {
			// Only the larger of the two totals counts, so the sender's orders do not use up its share of the slots.
			use = float32(computeUse(totals[item.sender])) + float32(s.round.balanceSlots[item.entry.Sender]*float64(bytesPerTransfer))
			weight = s.round.limitWeight(item.entry.Sender, weight)
		}
		// Positive floats sort like their bits. Adding a half keeps the ratio of an empty account finite.
		ranks[index] = max(math.Float32bits(use/(float32(weight)+0.5)), ranks[item.lanePredecessor], ranks[item.authorityChange])
		return ranks[index]
	})
	s.selectInOrder(byBalance, unlimitedShare, withheld)
	wonByBalance := s.listSelectedTransfers(unselected)

	unselected = slices.DeleteFunc(unselected, isSelected)
	for _, index := range unselected {
		// The bytes that a sender has won by balance must not cost it the slot by age.
		if item := &s.items[index]; item.size.transfers > 0 && s.senders[item.sender].selected.transfers == 0 {
			s.senders[item.sender].selected = capacity{}
		}
	}
	byAge := sortByRank(unselected, func(index uint32) uint32 { return uint32(s.senders[s.items[index].sender].accountIndex) })
	hasUsedSlot := func(index uint32) bool {
		return s.items[index].size.transfers > 0 && s.round.hasAgeSlot[s.items[index].entry.Sender]
	}
	interleaved := s.interleaveLanes(byAge)
	if len(s.round.hasAgeSlot) > 0 {
		s.selectInOrder(slices.DeleteFunc(slices.Clone(interleaved), hasUsedSlot), smallShare, eighth)
	}
	s.selectInOrder(interleaved, smallShare, eighth)
	s.selectInRotation(interleaved, capacity{bytes: eighth.bytes / 2, weightBytes: eighth.weightBytes / 2})
	s.recordLaneTurns(interleaved)
	s.selectInOrder(byAge, unlimitedShare, capacity{})
	s.round.recordSelection(slotCount, wonByBalance, s.listSelectedTransfers(unselected))
}

// selectInRotation gives small shares to the senders of byAge, from the account at which the last block's space ended. So older
// accounts can delay a small transaction, but cannot exclude it while it is in the mempool. It ends at the first such transaction
// that lacks bytes, because a smaller one behind it would otherwise move the rotation past it.
func (s *selection) selectInRotation(byAge []uint32, withheld capacity) {
	getAccountIndex := func(index uint32) int { return s.senders[s.items[index].sender].accountIndex }
	start, _ := slices.BinarySearchFunc(byAge, *s.rotationIndex, func(index uint32, target int) int { return getAccountIndex(index) - target })
	for offset := range byAge {
		position := (start + offset) % len(byAge)
		item := &s.items[byAge[position]]
		if item.isSelected || !smallShare.subtract(s.senders[item.sender].selected).canHold(item.size) {
			continue
		}
		if !s.remaining.subtract(withheld).canHold(capacity{bytes: item.size.bytes, weightBytes: item.size.weightBytes}) {
			*s.rotationIndex = getAccountIndex(byAge[position])
			return
		}
		s.selectInOrder(byAge[position:position+1], smallShare, withheld)
	}
}

// listSelectedTransfers returns the entries of the selected items at indexes that have transfers.
func (s *selection) listSelectedTransfers(indexes []uint32) (entries []*entry) {
	for _, index := range indexes {
		if item := &s.items[index]; item.isSelected && item.size.transfers > 0 {
			entries = append(entries, item.entry)
		}
	}
	return entries
}

// sortByRank returns the indexes of items by ascending rank, and then in arrival order. It calls computeRank once for each,
// in the order of indexes.
func sortByRank(indexes []uint32, computeRank func(index uint32) uint32) []uint32 {
	keys := make([]uint64, len(indexes))
	for position, index := range indexes {
		keys[position] = uint64(computeRank(index))<<32 | uint64(index)
	}
	slices.Sort(keys)
	order := make([]uint32, len(keys))
	for position, key := range keys {
		order[position] = uint32(key)
	}
	return order
}

// selectInOrder selects each item of order whose dependencies are selected, that keeps its sender's total within
// share, and that leaves withheld for later passes. An item that does not fit delays only those that depend on it.
func (s *selection) selectInOrder(order []uint32, share, withheld capacity) {
	for _, index := range order {
		item, available := &s.items[index], s.remaining.subtract(withheld)
		if available.bytes < s.operationBytesMin {
			return
		}
		if item.isSelected || !available.canHold(item.size) || int(item.addedKeyCount) > s.remainingKeys ||
			!s.items[item.lanePredecessor].isSelected || !s.items[item.authorityChange].isSelected {
			continue
		}
		if sender := &s.senders[item.sender]; share.subtract(sender.selected).canHold(item.size) {
			item.isSelected = true
			s.remainingKeys -= int(item.addedKeyCount)
			sender.selected = sender.selected.add(item.size)
			s.remaining = s.remaining.subtract(item.size)
		}
	}
}
