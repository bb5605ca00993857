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
	fairSharePassesMax  = 8
	unlimitedShare      = math.MaxInt
)

// ProduceBlock executes the pending transactions that fit and returns the new head. A timestamp
// before the parent's is raised to it. A split in progress ends, and its rival branch loses.
func (l *Ledger) ProduceBlock(timestampMs uint64) *Block {
	l.abandonSplit()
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
	block := signBlock(l.state.chainID, l.producer, header, record.entries)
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
	// blockedCount is the number of accounts that lacked bytes in this pass, and blockedBytes the sum
	// of their includedBytes.
	blockedCount int
	blockedBytes int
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
	body.runPass(isPriorityEntry, unlimitedShare)
	if body.isTransferWaiting {
		// No ordinary transfer may overtake a priority transfer that waits for the next block.
		body.transfersLeft = 0
	}
	if l.mempool.blockBytes > body.bytesLeft {
		body.shareScarceBytes()
	}
	body.runPass(isOrdinaryEntry, unlimitedShare)
	return body.entries
}

func isPriorityEntry(pending *entry) bool { return pending.sender.isPriority }

func isOrdinaryEntry(pending *entry) bool { return !pending.sender.isPriority }

func isReservedEntry(pending *entry) bool {
	return pending.sender.hasReserve && pending.transferCount == 0
}

// shareScarceBytes includes the reserves, and then raises every account's share toward the max-min fair
// one. Each pass finds the accounts that only the share stops, so a transaction that cannot execute in
// this block, for whatever reason, lowers nobody's share.
func (s *selection) shareScarceBytes() {
	for _, sender := range s.mempool.senders {
		sender.includedBytes = 0
	}
	s.runPass(isReservedEntry, reservedBlockBytes)
	arrivalOrderBytes := s.bytesLeft / arrivalOrderDivisor
	shareBytes := 0
	for range fairSharePassesMax {
		s.runPass(isOrdinaryEntry, shareBytes)
		if s.blockedCount == 0 {
			return
		}
		contenderCount := s.blockedCount
		if s.isTransferWaiting {
			// At most this many accounts behind the waiting transfer can proceed in the next pass.
			contenderCount = min(contenderCount+s.transfersLeft, len(s.mempool.senders))
		}
		nextShareBytes := (s.bytesLeft - arrivalOrderBytes + s.blockedBytes) / contenderCount
		if nextShareBytes <= shareBytes {
			return
		}
		shareBytes = nextShareBytes
	}
}

// runPass visits the entries that isEligible accepts, in arrival order. An entry that
// arrived before its predecessor in the lane executes right after that predecessor.
func (s *selection) runPass(isEligible func(*entry) bool, shareBytes int) {
	s.passCount++
	s.isTransferWaiting = false
	s.blockedCount, s.blockedBytes = 0, 0
	for _, pending := range s.mempool.arrivals {
		sender := pending.sender
		if sender == nil || !isEligible(pending) || slices.Contains(s.heldAddresses, pending.Sender) {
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
	case pending.isAnchoredToRival, pending.AuthorityVersion != stored.authorityVersion || !pending.isSignedUnder(stored.authority):
		return false
	case pending.transferCount > 0 && (s.isTransferWaiting || pending.transferCount > s.transfersLeft):
		s.isTransferWaiting = true
		return false
	case sender.blockedPass == s.passCount || pending.blockBytes > min(s.bytesLeft, shareBytes-sender.includedBytes):
		// The account's later transactions wait too, so that a lack of bytes never reorders them.
		if sender.blockedPass != s.passCount {
			sender.blockedPass = s.passCount
			s.blockedCount++
			s.blockedBytes += sender.includedBytes
		}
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
