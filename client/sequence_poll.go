package client

import (
	"context"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/ledger"
)

// laneSequences has the next sequence number of each lane of an account.
type laneSequences = [ledger.LaneCount]uint64

// leavesLongGap reports whether a Sender could not fill the gap that claimed leaves in some lane, if actual is true.
func leavesLongGap(claimed, actual laneSequences) bool {
	for lane, sequence := range claimed {
		if sequence-min(sequence, actual[lane]) > reportedGapLengthMax {
			return true
		}
	}
	return false
}

// getKnownSequences returns the highest numbers that s has read or seen become final.
func (s *Sender) getKnownSequences(address ledger.Address) (sequences laneSequences) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known := s.accounts[address]; known != nil {
		for lane := range sequences {
			sequences[lane] = max(known.sequences[lane], s.machine.GetFinalSequence(submit.Lane{Account: address, Index: uint8(lane)}))
		}
	}
	return sequences
}

// confirmSequences returns claimed, which one node has reported, or else the numbers of two nodes that show a long gap below it.
// A transaction behind that gap could not be signed again, because it stays valid. Only a claim that could leave such a gap costs reads,
// and only if the client has two further nodes. If ctx ends before the poll has a result, it fails, and reads the account in the background.
func (s *Sender) confirmSequences(ctx context.Context, address ledger.Address, claimed laneSequences) (laneSequences, error) {
	// On an EVM chain only a gateway knows its own pending transactions, so honest nodes can contradict a true number.
	canOverrule := s.client != nil && s.client.caller.Len() > agreeingNodeCount && !s.chainID.IsEVM()
	if !canOverrule || !leavesLongGap(claimed, s.getKnownSequences(address)) {
		return claimed, nil
	}
	var lower laneSequences
	var acceptingCount, denyingCount int
	// A node's own view can lack what another node has forwarded.
	nodepool.PollNodes(ctx, s.client.caller, formatLedgerAccountPath(address)+"?fresh=true", func(account *api.LedgerAccount) bool {
		if !leavesLongGap(claimed, account.PendingSequences) {
			acceptingCount++
		} else if account.Exists {
			denyingCount++
			for lane, sequence := range account.PendingSequences {
				lower[lane] = max(lower[lane], sequence)
			}
		}
		return max(acceptingCount, denyingCount) >= agreeingNodeCount
	})
	switch {
	case denyingCount >= agreeingNodeCount:
		return lower, nil
	case acceptingCount < agreeingNodeCount && ctx.Err() != nil:
		// Otherwise calls with a short timeout would each repeat the poll, and all fail.
		s.accountReads.DoChan(address.String(), func() (any, error) { return nil, s.loadAccounts(s.lifetime, []ledger.Address{address}) })
		return laneSequences{}, nodepool.GetContextError(ctx)
	default:
		return claimed, nil
	}
}
