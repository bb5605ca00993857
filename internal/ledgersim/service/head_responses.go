package service

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
)

// headResponses tracks the heads that the leader receives in one headCheck. On a follower it never changes.
// It is safe for concurrent use.
type headResponses struct {
	mutex sync.Mutex
	// missingSigners holds the httpapi.ClientIdentity.key of each awaited signer that has not shown its heads.
	missingSigners map[string]bool
	// undecidedCount counts the requests that arrived during the check and have no verdict yet.
	undecidedCount int
}

func newHeadResponses(awaitedKeys []ledger.PublicKey) *headResponses {
	responses := &headResponses{missingSigners: map[string]bool{}}
	for _, key := range awaitedKeys {
		responses.missingSigners[key.String()] = true
	}
	return responses
}

func (h *headResponses) listMissingSigners() []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Sorted(maps.Keys(h.missingSigners))
}

func (h *headResponses) recordSigner(clientKey string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.missingSigners, clientKey)
}

// beginDecision returns the arrival time of a request. If that is within check, the check lasts until endDecision is called.
// A later request cannot prolong it, or the public headers of abandoned blocks could postpone the first block for ever.
func (r *replica) beginDecision(check *headCheck) (arrivalTime time.Time, endDecision func()) {
	responses := check.responses
	responses.mutex.Lock()
	defer responses.mutex.Unlock()
	if arrivalTime = time.Now(); !r.isAwaitingHeads(check, arrivalTime) {
		return arrivalTime, func() {}
	}
	responses.undecidedCount++
	return arrivalTime, func() {
		responses.mutex.Lock()
		defer responses.mutex.Unlock()
		responses.undecidedCount--
	}
}

// isHeadCheckRunning reports whether check still awaits heads, or a verdict on some.
func (r *replica) isHeadCheckRunning(check *headCheck) bool {
	check.responses.mutex.Lock()
	defer check.responses.mutex.Unlock()
	return r.isAwaitingHeads(check, time.Now()) || check.responses.undecidedCount > 0
}

// isWithinHeadCheck reports whether heads that arrived at arrivalTime count for check.
func (r *replica) isWithinHeadCheck(check *headCheck, arrivalTime time.Time) bool {
	check.responses.mutex.Lock()
	defer check.responses.mutex.Unlock()
	return r.isAwaitingHeads(check, arrivalTime)
}

// isAwaitingHeads needs check.responses.mutex.
func (r *replica) isAwaitingHeads(check *headCheck, now time.Time) bool {
	if now.Before(check.endTime) {
		return true
	}
	// An operator who has accepted the loss of the head's successors has chosen to continue without some nodes.
	// A conditional loss of another head may be one that a replica has rejected, and that an outdated directory supplies again.
	head := r.feed.GetTip().GetHead()
	followsHead := func(loss acceptedLoss) bool {
		return check.headTimestampMs <= loss.TimestampMsMax && (loss.IsUnconditional || loss.matchesHead(head.Ref()))
	}
	return len(check.responses.missingSigners) > 0 && now.Before(check.endTime.Add(SignerHeadsTimeout-HeadCheckDuration)) &&
		head.Hash == check.headHash && !slices.ContainsFunc(*r.directory.cachedLosses.Load(), followsHead)
}
