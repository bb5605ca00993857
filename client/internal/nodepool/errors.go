package nodepool

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/api"
)

const (
	// retryAfterMsMax bounds the delay that a node can ask for, and pauseMsMax one that also delays the requests to other nodes.
	retryAfterMsMax = 30_000
	pauseMsMax      = 10_000
)

var (
	// ErrUnavailable means that no node could answer.
	ErrUnavailable = errors.New("no node is available")
	// ErrStale is the failure of a node that lacks recent blocks.
	ErrStale = errors.New("the node is stale, so later blocks may exist")

	errNotPreferred = errors.New("another node may have a better answer")
	errOutdatedNode = errors.New("the node lacks a route that this client needs; upgrade it, or use the client of its release")
)

// UnavailableError is ErrUnavailable with the failure of each node.
type UnavailableError struct {
	messages []string
	Failures []error
}

func (e *UnavailableError) Error() string {
	return ErrUnavailable.Error() + ": " + strings.Join(e.messages, "; ")
}

func (e *UnavailableError) Unwrap() error { return ErrUnavailable }

// HasCode reports whether err is a node's answer with that api.Error.Code.
func HasCode(err error, code string) bool {
	answer, isAnswer := errors.AsType[*api.Error](err)
	return isAnswer && answer.Code == code
}

// IsNodeFailure reports whether another node may succeed where one returned err.
func IsNodeFailure(err error) bool {
	answer, isAnswer := errors.AsType[*api.Error](err)
	return !isAnswer || answer.Status == http.StatusTooManyRequests || answer.Status >= http.StatusInternalServerError
}

// IsOverloaded reports whether err is a node's refusal for its own load.
func IsOverloaded(err error) bool { return HasCode(err, api.CodeOverloaded) }

// RequestsPause reports whether err is a node's request to wait for it, instead of trying the other nodes.
func RequestsPause(err error) bool {
	answer, isAnswer := errors.AsType[*api.Error](err)
	return isAnswer && answer.Code == api.CodeOverloaded && answer.PauseOrders
}

// isTransientAnswer reports whether err came from a running node that will probably serve sooner than a silent one.
func isTransientAnswer(err error) bool {
	return IsOverloaded(err) || HasCode(err, api.CodeRateLimited) || errors.Is(err, ErrStale) || errors.Is(err, errNotPreferred)
}

// CheckRouteExists makes the lack of a route a failure of that node. The route must have no other cause for these statuses.
func CheckRouteExists(err error) error {
	if answer, isAnswer := errors.AsType[*api.Error](err); isAnswer &&
		(answer.Status == http.StatusNotFound || answer.Status == http.StatusMethodNotAllowed) {
		return errOutdatedNode
	}
	return err
}

// GetRetryAfter returns the delay that a node's answer asks for, or 0.
func GetRetryAfter(err error) time.Duration {
	switch answer, isAnswer := errors.AsType[*api.Error](err); {
	case !isAnswer:
		return 0
	case answer.PauseOrders:
		return time.Duration(min(answer.RetryAfterMs, pauseMsMax)) * time.Millisecond
	default:
		return time.Duration(min(answer.RetryAfterMs, retryAfterMsMax)) * time.Millisecond
	}
}

// contextError wraps the Err of a context, and has only the text of its cause. The cause may be the error of another
// call, as in an errgroup, so its type says nothing about this one.
type contextError struct {
	err     error
	message string
}

func (e *contextError) Error() string { return e.message }

func (e *contextError) Unwrap() error { return e.err }

// GetContextError returns an error that wraps only the Err of ctx, or nil if ctx has not ended.
func GetContextError(ctx context.Context) error {
	if ctx.Err() == nil {
		return nil
	}
	return &contextError{ctx.Err(), context.Cause(ctx).Error()}
}
