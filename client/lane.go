package client

import (
	"cmp"
	"slices"
)

// gapFillersMax bounds the no-ops that are signed at a time.
const gapFillersMax = 256

// lane is one sequence number of one account.
type lane struct {
	nextSequence uint64
	// finalSequence is a lower bound on the sequence numbers that final blocks have consumed.
	finalSequence uint64
	// freedSequences holds, in ascending order, the numbers below nextSequence whose transactions failed.
	freedSequences []uint64
	// entries holds the unresolved transactions, by ascending sequence number.
	entries []*entry
}

func (l *lane) findSequence(sequence uint64) (index int, found bool) {
	return slices.BinarySearchFunc(l.entries, sequence, func(e *entry, target uint64) int {
		return cmp.Compare(e.transaction.Sequence, target)
	})
}

// freeSequence records that sequence is unused. The next request takes it unless a later number is in use.
func (l *lane) freeSequence(sequence uint64) {
	if sequence < l.finalSequence || sequence >= l.nextSequence {
		return
	}
	index, _ := slices.BinarySearch(l.freedSequences, sequence)
	l.freedSequences = slices.Insert(l.freedSequences, index, sequence)
	for count := len(l.freedSequences); count > 0 && l.freedSequences[count-1] == l.nextSequence-1; count-- {
		l.nextSequence--
		l.freedSequences = l.freedSequences[:count-1]
	}
}

// reserveSequence keeps later requests from taking sequence.
func (l *lane) reserveSequence(sequence uint64) {
	l.nextSequence = max(l.nextSequence, sequence+1)
	l.freedSequences = slices.DeleteFunc(l.freedSequences, func(freed uint64) bool { return freed == sequence })
}

// takeGaps returns the unused sequence numbers from firstSequence on that block a later entry. The caller sends a no-op
// for each, so no later request takes one, even if the blocked entries fail.
func (l *lane) takeGaps(firstSequence uint64) (gaps []uint64) {
	for sequence := firstSequence; len(gaps) < gapFillersMax; sequence++ {
		index, found := l.findSequence(sequence)
		if index == len(l.entries) {
			break
		}
		if !found {
			gaps = append(gaps, sequence)
		}
	}
	l.freedSequences = slices.DeleteFunc(l.freedSequences, func(freed uint64) bool { return slices.Contains(gaps, freed) })
	return gaps
}
