package ledgerclient

import (
	"context"
	"errors"
	"fmt"
)

// ErrWrongLedger is wrapped by the error of an identity check that an endpoint has failed.
var ErrWrongLedger = errors.New("the genesis does not match the ledger")

type identityCheckKey struct{}

// WithIdentityCheck marks requests that compare an endpoint with the genesis. An endpoint that fails one with
// ErrWrongLedger gets no other call until it passes one.
func WithIdentityCheck(ctx context.Context) context.Context {
	return context.WithValue(ctx, identityCheckKey{}, true)
}

func callEndpoint[T any](ctx context.Context, c *Client, index int, request Request[T]) (result T, err error) {
	isCheck := ctx.Value(identityCheckKey{}) != nil
	if _, isWrong := c.wrongIndexes.Load(index); isWrong && !isCheck {
		return result, fmt.Errorf("%w at %s", ErrWrongLedger, c.hosts[index])
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	result, err = request(ctx, c.endpoints[index])
	if errors.Is(err, ErrWrongLedger) {
		c.wrongIndexes.Store(index, true)
	} else if isCheck && err == nil {
		c.wrongIndexes.Delete(index)
	}
	return result, err
}
