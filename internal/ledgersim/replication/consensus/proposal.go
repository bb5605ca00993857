package consensus

import (
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// DefaultObjectionWindow lets every running node and mirror answer a proposal. Each asks for one every second, once it has
	// had no block for 7 s.
	DefaultObjectionWindow = 10 * time.Second
	// SeatTimeout bounds the wait for the seats beyond the threshold, some of which may never return.
	SeatTimeout = time.Minute
	// roundDurationMax is the most that one call of Join adds to a proposal's age. A paused process has heard no objection.
	roundDurationMax = 3 * time.Second
)

// ErrNoProposal means that this replica has no open proposal, or one with another nonce.
var ErrNoProposal = errors.New("this replica has no such proposal")

// Report is a node's answer to a proposal, whose signatures the caller has verified.
type Report struct {
	// Nonce is what Keys have signed together with Heads. Without Keys it is ignored, and the report can only object.
	Nonce ledger.Hash
	Heads Heads
	Keys  []ledger.PublicKey
}

// Progress describes an open proposal.
type Progress struct {
	Nonce ledger.Hash
	Head  ledger.BlockRef
	// Handovers are those of Head.
	Handovers ledger.Handovers
	// SupportWeight must reach Threshold, which is 0 if no report is needed.
	SupportWeight, Threshold uint64
	// MissingKeys holds the key of each awaited seat that has not reported.
	MissingKeys []ledger.PublicKey
	// Objection, unless nil, blocks the proposal.
	Objection error
}

// proposal asks whether a log holds every published block.
type proposal struct {
	nonce ledger.Hash
	last  store.Position
	chain Chain
	// members holds the replicas that will form the new group. It is empty if the proposer is confirmed, and only checks its head.
	members nonces
	waivers Waivers

	age       time.Duration
	roundTime time.Time
	// supporters is a subset of reporters. Both index the seats of chain.Custody.
	supporters, reporters ledger.SignerBitmap
	// emptySeats is true for each of reporters whose last report had no header.
	emptySeats map[int]bool
	// objection is the one with the largest loss.
	objection error
	loss      Loss
	// epoch is the highest one in the chain and the evidence.
	epoch uint64
}

// proposalSlot holds a replica's open proposal. It is safe for concurrent use.
type proposalSlot struct {
	mutex sync.Mutex
	open  *proposal
	// objection is the evidence that last blocked a proposal. It applies to the later ones too, here and on the other replicas,
	// because its sender may never return.
	objection Heads
}

// SubmitReport counts report for the open proposal. The error wraps ErrLostBlocks if report objects to it.
func (s *Storage) SubmitReport(report Report) error {
	slot := &s.proposals
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	open := slot.open
	if open == nil || (len(report.Keys) > 0 && report.Nonce != open.nonce) {
		return ErrNoProposal
	}
	isContained, err := open.chain.CheckHeads(report.Heads)
	open.epoch = max(open.epoch, report.Heads.getLast().Epoch)
	// The operator decides by the objection, so a lagging mirror must not hide the larger loss of a node.
	if lost, found := errors.AsType[*lossError](err); found && !open.waivers.Objections && (open.objection == nil || !open.loss.IsAbove(lost.loss)) {
		open.objection, open.loss, slot.objection = err, lost.loss, report.Heads
	}
	if custody := open.chain.Custody; custody != nil && err == nil {
		for _, key := range report.Keys {
			if seatIndex, found := custody.Authority.FindSeat(key, custody.Substitutes); found {
				open.reporters.Add(seatIndex)
				open.emptySeats[seatIndex] = len(report.Heads) == 0
				if isContained {
					open.supporters.Add(seatIndex)
				}
			}
		}
	}
	return err
}

// GetProgress reports false unless this replica has an open proposal.
func (s *Storage) GetProgress() (_ Progress, found bool) {
	s.proposals.mutex.Lock()
	defer s.proposals.mutex.Unlock()
	if s.proposals.open == nil {
		return Progress{}, false
	}
	return s.proposals.open.getProgress(), true
}

func (p *proposal) getProgress() Progress {
	progress := Progress{Nonce: p.nonce, Head: p.chain.Head.BlockRef, Handovers: p.chain.Head.Handovers, Objection: p.objection}
	if custody := p.chain.Custody; custody != nil {
		progress.SupportWeight, progress.Threshold = custody.Authority.SumWeight(p.supporters), custody.Authority.Threshold
		withEmptySeats := p.supporters
		for index, seat := range custody.Authority.Keys {
			if !p.reporters.Has(index) {
				progress.MissingKeys = append(progress.MissingKeys, seat.Key)
			} else if p.emptySeats[index] {
				withEmptySeats.Add(index)
			}
		}
		// A seat without headers knows nothing, so it counts only once no absent seat can have a later block, and another seat vouches for the chain.
		if len(progress.MissingKeys) == 0 && progress.SupportWeight > 0 {
			progress.SupportWeight = custody.Authority.SumWeight(withEmptySeats)
		}
	}
	return progress
}

// getOpen returns nil or a proposal, of which the caller may read only the fields that never change.
func (s *proposalSlot) getOpen() *proposal {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.open
}

func (s *proposalSlot) describe() (isProposing bool, objection Heads) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.open != nil, s.objection
}

// openProposal replaces the open proposal, and with it every report.
func (s *proposalSlot) openProposal(opened *proposal, now time.Time) {
	rand.Read(opened.nonce[:])
	opened.roundTime, opened.epoch, opened.emptySeats = now, opened.chain.Head.Epoch, map[int]bool{}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.open = opened
}

func (s *proposalSlot) withdrawProposal() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.open = nil
}

// keepObjection remembers another replica's objection, if it has one.
func (s *proposalSlot) keepObjection(objection Heads) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(objection) > 0 {
		s.objection = objection
	}
}

func (s *proposalSlot) clearObjection() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.objection = nil
}

// decideProposal closes the open proposal if it has passed, and returns the highest epoch that it has seen. Otherwise the error
// says what is missing, and wraps ErrLostBlocks after an objection. No duration replaces the threshold.
func (s *proposalSlot) decideProposal(now time.Time, objectionWindow time.Duration) (epoch uint64, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	open := s.open
	open.age, open.roundTime = open.age+min(now.Sub(open.roundTime), roundDurationMax), now
	switch progress := open.getProgress(); {
	case progress.Objection != nil:
		return 0, progress.Objection
	case open.chain.ExpectsCustody && open.chain.Custody == nil:
		return 0, fmt.Errorf("custody has no signers at block %d, so the directories may be older than the launch; start the nodes if the "+
			"exchange was launched, and otherwise run kaldera ledger recover --without-nodes here", progress.Head.Height)
	case progress.SupportWeight < progress.Threshold:
		return 0, fmt.Errorf("signers of weight %d have confirmed block %d, expected %d; start the nodes of custody account %s; "+
			"if its exchange has a successor, as after a theft, restart every replica with --witness and the successor's custody address; "+
			"only if no exchange's signers can report, run kaldera ledger recover --without-nodes here, which waives every report",
			progress.SupportWeight, progress.Head.Height, progress.Threshold, open.chain.Custody.Address)
	case open.age < objectionWindow:
		return 0, fmt.Errorf("nodes have %s to show a block after block %d", objectionWindow, progress.Head.Height)
	case open.age < SeatTimeout && len(progress.MissingKeys) > 0:
		return 0, fmt.Errorf("the signers with keys %s have up to %s to report", progress.MissingKeys, SeatTimeout)
	}
	s.open = nil
	return open.epoch, nil
}
