package client

import (
	"errors"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
)

const (
	// pausesPerNodeMax is the number of pauses after which a Client leaves a node. Otherwise one faulty node could
	// withhold every order. An overloaded node admits a client again after at most six.
	pausesPerNodeMax = 8
	orderPauseMax    = 10 * time.Second
	// For overloadMemory after a pause, a slow answer means load and causes no probes, each of which needs a connection.
	overloadMemory = 30 * time.Second
)

// orderPause is the time for which a Client fails new orders without a request. It is safe for concurrent use.
type orderPause struct {
	mutex   sync.Mutex
	endTime time.Time
	// refusal is the answer that set endTime.
	refusal error
	// pauseCount counts the pauses since the node last admitted as many requests with orders, which admissionCount counts.
	pauseCount, admissionCount int
}

// requestsPause reports whether err is a node's request to wait for it, instead of trying the other nodes.
func requestsPause(err error) bool {
	answer, isAnswer := errors.AsType[*api.Error](err)
	return isAnswer && answer.Code == api.CodeOverloaded && answer.PauseOrders
}

// newPauseRequest returns the refusal that api.SubmissionUpdate.PauseOrdersMs stands for.
func newPauseRequest(pauseMs uint64) error {
	return &api.Error{Code: api.CodeOverloaded, Detail: "the node is overloaded and has paused orders", RetryAfterMs: pauseMs, PauseOrders: true}
}

// recordRefusal starts a pause for the Retry-After of refusal, unless one is running. It reports whether the Client should leave its node.
func (p *orderPause) recordRefusal(refusal error) (shouldLeaveNode bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if now.Before(p.endTime) {
		return false
	}
	p.endTime, p.refusal = now.Add(max(getRetryAfter(refusal), retryDelayInitial)), refusal
	if p.pauseCount++; p.pauseCount < pausesPerNodeMax {
		return false
	}
	p.pauseCount, p.admissionCount = 0, 0
	return true
}

func (p *orderPause) recordAdmission() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.admissionCount++; p.admissionCount >= p.pauseCount {
		p.pauseCount, p.admissionCount = 0, 0
	}
}

// checkOrders returns ErrOverloaded during a pause.
func (p *orderPause) checkOrders() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Now().Before(p.endTime) {
		return newOverloadError(p.refusal)
	}
	return nil
}

func (p *orderPause) isRecent() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.endTime) < overloadMemory
}
