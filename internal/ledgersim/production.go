package ledgersim

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// arrivalOrderDivisor sets the fraction of a congested block that is filled in arrival order
	// after the fair shares, so that a transaction larger than a share cannot starve.
	arrivalOrderDivisor = 8
	unlimitedShare      = math.MaxInt
)

// ProduceBlock executes the pending transactions that fit and returns the new head. A timestamp
// before the parent's is raised to it.
func (l *Ledger) ProduceBlock(timestampMs uint64) *Block {
	return l.produceBlock(timestampMs, l.getHeadBlock().Branch)
}

func (l *Ledger) produceBlock(timestampMs, branch uint64) *Block {
	parent := l.getHeadBlock()
	record := &undoRecord{accountCountBefore: len(l.state.accounts)}
	record.entries = l.executePending()
	header := ledger.Header{
		Height:      parent.Height + 1,
		Parent:      parent.Hash,
		TimestampMs: max(timestampMs, parent.TimestampMs),
		Branch:      branch,
	}
	block := sealBlock(l.state.chainID, l.producer, header, record.entries)
	l.appendBlock(block, record)
	l.mempool.sweepEntries(l.isObsolete)
	return block
}

// selection is a block body under construction.
type selection struct {
	*Ledger
	heldAddresses []ledger.Address
	entries       []*entry
	bytesLeft     int
	transfersLeft int
	// isTransferWaiting is set once an executable transfer does not fit. No later one may overtake it.
	isTransferWaiting bool
}

// executePending selects and executes the transactions of the next block: priority accounts first,
// then the others in arrival order. Only when bytes are scarce does each get a fair share first.
func (l *Ledger) executePending() []*entry {
	body := selection{
		Ledger:        l,
		heldAddresses: l.listHeldAddresses(),
		entries:       make([]*entry, 0, l.CountPending()),
		bytesLeft:     l.options.BlockBytesMax - binary.MaxVarintLen32,
		transfersLeft: ledger.TransfersPerBlockMax,
	}
	body.runPass(true, unlimitedShare)
	if body.isTransferWaiting {
		// No ordinary transfer may overtake a priority transfer that waits for the next block.
		body.transfersLeft = 0
	}
	if shareBytes := body.computeFairShare(); shareBytes != unlimitedShare {
		body.runPass(false, shareBytes)
	}
	body.runPass(false, unlimitedShare)
	return body.entries
}

// computeFairShare returns the max-min fair number of bytes for each ordinary account: accounts that
// need less leave the rest to the others. It returns unlimitedShare if everything fits.
func (s *selection) computeFairShare() int {
	if s.mempool.blockBytes <= s.bytesLeft {
		return unlimitedShare
	}
	demands := make([]int, 0, len(s.mempool.senders))
	for _, sender := range s.mempool.senders {
		if sender.includedBytes = 0; !sender.isPriority {
			demands = append(demands, sender.blockBytes)
		}
	}
	slices.Sort(demands)
	capacity := s.bytesLeft - s.bytesLeft/arrivalOrderDivisor
	for index, demand := range demands {
		if share := capacity / (len(demands) - index); demand > share {
			return share
		}
		capacity -= demand
	}
	return unlimitedShare
}

// runPass visits the priority or the ordinary accounts' entries in arrival order. An entry that
// arrived before its predecessor in the lane executes right after that predecessor.
func (s *selection) runPass(isPriority bool, shareBytes int) {
	s.passCount++
	s.isTransferWaiting = false
	for _, pending := range s.mempool.arrivals {
		sender := pending.sender
		if sender == nil || sender.isPriority != isPriority || slices.Contains(s.heldAddresses, pending.Sender) {
			continue
		}
		pending.visitedPass = s.passCount
		for pending != nil && pending.visitedPass == s.passCount {
			if !s.includeEntry(pending, shareBytes) || sender.skippedPass != s.passCount {
				break
			}
			pending = s.mempool.bySlot[slot{pending.senderIndex, pending.Lane, pending.Sequence + 1}]
		}
	}
}

// includeEntry executes pending if it is next in its lane and fits, and reports whether it did.
func (s *selection) includeEntry(pending *entry, shareBytes int) bool {
	sender, stored := pending.sender, &s.state.accounts[pending.senderIndex]
	switch {
	case pending.Sequence != stored.sequences[pending.Lane]:
		sender.skippedPass = s.passCount
		return false
	case pending.AuthorityVersion != stored.authorityVersion || !pending.isSignedUnder(stored.authority):
		return false
	case pending.transferCount > 0 && (s.isTransferWaiting || pending.transferCount > s.transfersLeft):
		s.isTransferWaiting = true
		return false
	case sender.blockedPass == s.passCount || pending.blockBytes > min(s.bytesLeft, shareBytes-sender.includedBytes):
		// The account's later transactions wait too, so that a lack of bytes never reorders them.
		sender.blockedPass = s.passCount
		s.isTransferWaiting = s.isTransferWaiting || pending.transferCount > 0
		return false
	}
	s.bytesLeft -= pending.blockBytes
	s.transfersLeft -= pending.transferCount
	sender.includedBytes += pending.blockBytes
	s.state.executeEntry(pending)
	s.mempool.removeEntry(pending)
	s.entries = append(s.entries, pending)
	return true
}
