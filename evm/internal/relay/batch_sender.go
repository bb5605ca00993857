package relay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/evm/internal/wallet"
	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// turnsPerHeight gives a relay 150 ms at the standard interval, for its transaction to reach the next one's endpoint.
	turnsPerHeight = 20
	// firstTurnFactor lengthens the first turn, in which almost every batch is sent. Its node may also be later than the others.
	firstTurnFactor = 4
	// sharedTurnCount is the number of turns after the collectors', which all other relays share.
	sharedTurnCount = 8
	// A resumption that pays this fraction of a batch has succeeded. A faulty operator's smaller ones thus delay it by as many heights at most.
	resumptionsMax = 8
)

// batchSender is the state that only the caller of SendBatches uses.
type batchSender struct {
	wallet *wallet.Wallet
	// sentCalls holds the own transaction of each call, until it is cancelled or a finalized block has consumed its nonce.
	sentCalls map[callID]sentCall
	// waits holds the calls for which the relay has yielded, until the contract has executed them.
	waits map[callID]carrierWait
	// waitingCall has been ready to send since waitingTime.
	waitingCall callID
	waitingTime time.Time
	// completeHead is the last derived block at which custody had no incomplete batch.
	completeHead ledger.BlockRef
	// incomplete is the contract's latest batch at the previous step.
	incomplete batchProgress
	// proofNonce is that of the last recordBlockHash, if hasProof is set.
	proofNonce uint64
	hasProof   bool
}

// carrierWait is the period in which the relay yields to the carriers of one call.
type carrierWait struct {
	sequence uint64
	// endNumber is the EVM block that must have executed the call.
	endNumber uint64
}

// batchProgress holds the contract's nextSequence and resumeOffset.
type batchProgress struct {
	nextSequence uint64
	resumeOffset uint32
	// firstOffset is the resumeOffset that the relay has first seen with nextSequence.
	firstOffset uint32
}

// call is one transaction that custody needs.
type call struct {
	callID
	transaction *ledger.Transaction
	// authority has the seats whose order decides the turns.
	authority *ledger.Authority
	input     []byte
}

// step is one run of SendBatches, which reads the contract at one EVM block.
type step struct {
	*Relay
	head     derive.Tip
	latest   *types.Header
	contract contracts.View
}

// SendBatches sends the calls that the next EVM block can execute and that no transaction in the mempool makes. If the
// turn of this relay has not come at the time now, it returns the time until then.
func (r *Relay) SendBatches(ctx context.Context, now time.Time) (turnDelay time.Duration, err error) {
	s := step{Relay: r}
	var isIdle bool
	err = r.readPools(func(view *store.View) {
		s.head, isIdle = view.Head, r.batches.findPendingSequence(view) == view.Head.Sequence
	})
	if err != nil || (isIdle && r.sender.completeHead == s.head.BlockRef && r.sender.wallet.IsIdle()) {
		return 0, err
	}
	if err := errors.Join(r.sender.wallet.RepeatMissing(ctx), r.sender.wallet.UpdateFees(ctx, r.store.Deployment.BlocksPerHeight)); err != nil {
		return 0, err
	}
	maps.DeleteFunc(r.sender.sentCalls, func(_ callID, sent sentCall) bool { return !r.sender.wallet.IsUnfinalized(sent.nonce) })
	if s.latest, err = r.endpoint.HeaderByNumber(ctx, nil); err != nil {
		return 0, fmt.Errorf("fetch the latest header: %w", err)
	}
	s.contract = contracts.View{Caller: r.endpoint, Artifact: contracts.Custody, Address: r.custody, BlockHash: s.latest.Hash()}
	sequence, sequenceErr := contracts.ReadValue[uint64](ctx, s.contract, "nextSequence")
	resumeOffset, offsetErr := contracts.ReadValue[uint32](ctx, s.contract, "resumeOffset")
	if err := errors.Join(sequenceErr, offsetErr); err != nil {
		return 0, err
	}
	r.acceptedSequence.Store(sequence)
	previous := r.sender.incomplete
	if previous.nextSequence != sequence || previous.resumeOffset == 0 {
		previous = batchProgress{sequence, resumeOffset, resumeOffset}
	}
	r.sender.incomplete = batchProgress{sequence, resumeOffset, previous.firstOffset}
	maps.DeleteFunc(r.sender.waits, func(id callID, wait carrierWait) bool {
		return isCallDone(id, wait.sequence, sequence, resumeOffset > 0)
	})
	if err := s.cancelUselessCalls(ctx, sequence, resumeOffset > 0); err != nil {
		return 0, err
	}
	if resumeOffset > 0 {
		return s.resumeBatch(ctx, now, sequence-1, int(resumeOffset)-int(previous.resumeOffset))
	}
	r.sender.completeHead = s.head.BlockRef
	return s.sendNextBatches(ctx, now, sequence, true)
}

// resumeBatch continues the incomplete batch with sequence, of which resumedBytes have been paid since the previous step.
func (s *step) resumeBatch(ctx context.Context, now time.Time, sequence uint64, resumedBytes int) (time.Duration, error) {
	transaction, err := s.findAcceptedBatch(sequence)
	if transaction == nil {
		return 0, err
	}
	resume := call{callID{transaction.ComputeID(s.chainID), true}, transaction, s.head.Keys.Authority, contracts.EncodeResumeCall(transaction)}
	if resumedBytes >= len(resume.input)/resumptionsMax {
		delete(s.sender.waits, resume.callID)
	}
	isCarried, turnDelay, err := s.sendCall(ctx, now, resume, true)
	// Anyone can execute a batch with half of batchGas. A resumption then pays twice as much as that call has, so the next
	// batch can follow in the same block. Otherwise a stranger could halve the rate of payouts.
	progress := s.sender.incomplete
	if !isCarried || progress.resumeOffset != progress.firstOffset || len(resume.input) > 3*int(progress.firstOffset) {
		return turnDelay, err
	}
	return s.sendNextBatches(ctx, now, sequence+1, false)
}

// findAcceptedBatch returns the contract's latest batch, or nil. Any relay finds it in the derived chain. Until finality allows
// that block, the relays that were given the batch have it.
func (s *step) findAcceptedBatch(sequence uint64) (*ledger.Transaction, error) {
	var encoded []byte
	var pending *ledger.Transaction
	err := s.readPools(func(view *store.View) {
		if view.Head.Sequence == sequence+1 {
			encoded = view.GetBlock(view.Head.BatchHeight)
		} else if slot := s.batches.slots[sequence]; slot != nil && slot.batch != nil {
			pending = &slot.batch.Transaction
		}
	})
	if encoded == nil {
		return pending, err
	}
	block, err := ledger.DecodeBlock(encoded)
	if err != nil {
		return nil, err
	}
	for _, included := range block.Transactions {
		if common.Address(included.Sender) == s.custody && included.Sequence == sequence {
			return &included.Transaction, nil
		}
	}
	return nil, nil
}

// sendNextBatches sends as many transfers as a block of the simulated ledger holds. That is about the gas of one EVM
// transaction, so a later batch could find its predecessor incomplete. isFirst is false if a pending call must precede them.
func (s *step) sendNextBatches(ctx context.Context, now time.Time, firstSequence uint64, isFirst bool) (time.Duration, error) {
	transferCount := 0
	for sequence := firstSequence; ; sequence++ {
		s.mutex.Lock()
		var slot batchSlot
		if stored := s.batches.slots[sequence]; stored != nil {
			slot = *stored
		}
		s.mutex.Unlock()
		if slot.batch == nil {
			// Nodes take an observed copy for pending, so one that has failed must be forgotten.
			carriedCount := 0
			isExecution := func(observed carrier) bool {
				if !observed.isResume {
					carriedCount = max(carriedCount, observed.transferCount)
				}
				return !observed.isResume
			}
			if isCarried, err := s.checkCarriers(ctx, sequence, isExecution, isFirst && sequence == firstSequence); !isCarried {
				return 0, err
			}
			transferCount += carriedCount
			continue
		}
		transaction := &slot.batch.Transaction
		if transferCount += transaction.CountTransfers(); transferCount > ledger.TransfersPerBlockMax {
			return 0, nil
		}
		next := call{callID{batchID: slot.id}, transaction, slot.authority, contracts.EncodeBatchCall(slot.batch, slot.authority)}
		if isCarried, turnDelay, err := s.sendCall(ctx, now, next, isFirst && sequence == firstSequence); !isCarried {
			return turnDelay, err
		}
	}
}

// sendCall reports whether a transaction in the mempool makes the call, after sending one if it is this relay's turn.
func (s *step) sendCall(ctx context.Context, now time.Time, next call, isFirst bool) (isCarried bool, turnDelay time.Duration, err error) {
	sender := &s.sender
	if sent, isSent := sender.sentCalls[next.callID]; isSent {
		if isPending, err := s.isOwnNoncePending(ctx, sent.nonce); isPending || err != nil {
			return isPending, 0, err
		}
	}
	isSameCall := func(observed carrier) bool { return observed.callID == next.callID }
	if isCarried, err := s.checkCarriers(ctx, next.transaction.Sequence, isSameCall, isFirst); isCarried || err != nil {
		if sender.waitingCall == next.callID { // A later call keeps its waitingTime.
			sender.waitingCall = callID{}
		}
		return isCarried, 0, err
	}
	if sender.waitingCall != next.callID {
		sender.waitingCall, sender.waitingTime = next.callID, now
	}
	turnDuration := time.Duration(s.store.Deployment.IntervalMs) * time.Millisecond / turnsPerHeight
	turn := s.computeTurn(next.transaction, next.authority)
	if turnDelay := sender.waitingTime.Add(time.Duration(turn+min(turn, 1)*(firstTurnFactor-1)) * turnDuration).Sub(now); turnDelay > 0 {
		return false, turnDelay, nil
	}
	if !next.isResume {
		if isAnchored, err := s.checkAnchor(ctx, next.transaction.Anchor); !isAnchored {
			return false, 0, err
		}
	}
	input, err := s.appendCertificate(next.input)
	if err != nil {
		return false, 0, err
	}
	// A block that has arrived during this step may have executed the call, and taken its copy out of the mempool.
	if latest, err := s.endpoint.HeaderByNumber(ctx, nil); err != nil || latest.Hash() != s.latest.Hash() {
		s.batchChange.Send()
		return false, 0, err
	}
	sent, err := sender.wallet.SendCall(ctx, &s.custody, batchGas, input)
	if sent != nil {
		sender.sentCalls[next.callID], sender.waitingCall = sentCall{sent.Nonce(), next.transaction.Sequence, next.transaction.Anchor}, callID{}
	}
	return err == nil, 0, err
}

func (s *step) isOwnNoncePending(ctx context.Context, nonce uint64) (bool, error) {
	nextNonce, err := s.endpoint.NonceAtHash(ctx, s.sender.wallet.Address, s.latest.Hash())
	if err != nil {
		return false, fmt.Errorf("fetch the nonce of %s: %w", s.sender.wallet.Address, err)
	}
	return nonce >= nextNonce, nil
}

// computeTurn orders the collectors of the sealing block first, and then those of the latest recovery round.
func (s *step) computeTurn(transaction *ledger.Transaction, authority *ledger.Authority) (turn int) {
	ownSeat, isSeated := authority.FindOwner(s.owner)
	for _, hash := range []ledger.Hash{transaction.Anchor.Hash, s.head.Hash} {
		collectors := cosign.SelectCollectors(authority, hash)
		for seat := range authority.Keys {
			if !collectors.Has(seat) {
				continue
			}
			if isSeated && seat == ownSeat {
				return turn
			}
			turn++
		}
	}
	return turn + int(s.sender.wallet.Address[0])%sharedTurnCount
}

// checkAnchor reports whether the contract will find anchor. If only its age prevents that, it starts to prove it.
func (s *step) checkAnchor(ctx context.Context, anchor ledger.BlockRef) (isKnown bool, err error) {
	number := anchor.Height * s.store.Deployment.BlocksPerHeight
	if number >= s.latest.Number.Uint64() { // A call cannot read the hash of its own block.
		return common.Hash(anchor.Hash) == s.latest.Hash(), nil
	}
	hash, err := contracts.ReadValue[[32]byte](ctx, s.contract, "getBlockHash", new(big.Int).SetUint64(number))
	if err != nil || hash != [32]byte{} {
		return hash == anchor.Hash, err
	}
	return false, s.proveBlockHash(ctx, number)
}
