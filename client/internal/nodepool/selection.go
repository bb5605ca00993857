package nodepool

import (
	"context"
	"errors"

	"github.com/kaldera-market/kaldera/api"
)

// ReadPreferred returns the first node's answer that isPreferred accepts. If there is none, it returns
// the answer with the highest block and selects that node.
func ReadPreferred[T any](ctx context.Context, c Caller, target string, isPreferred func(*T) bool) (*T, error) {
	var fallback *T
	var fallbackIndex int
	absentIndexes := map[int]bool{}
	response, err := TryEachNode(ctx, c, func(index int) (*T, error) {
		response := new(T)
		err := c.CallNode(ctx, index, Call{Target: target, Response: response})
		isAbsent := HasCode(err, api.CodeNotFound) && c.Len() > 1
		if isAbsent && c.ChecksAbsence && c.failsProbe(ctx, index) {
			if absentIndexes[index] = true; len(absentIndexes) < c.Len() {
				c.Skip(index, ErrStale)
				return nil, ErrStale
			}
		}
		if isAbsent && c.ChecksPruning {
			if retained := findRetainedRecord[T](ctx, c, index, target); retained != nil {
				return retained, nil
			}
		}
		if err != nil || isPreferred(response) {
			return response, err
		}
		c.Skip(index, errNotPreferred)
		if c.RefusesStale && GetAsOf(response).Stale {
			return nil, ErrStale
		}
		if fallback == nil || GetAsOf(response).Height > GetAsOf(fallback).Height {
			fallback, fallbackIndex = response, index
		}
		return nil, errNotPreferred
	})
	if errors.Is(err, ErrUnavailable) && fallback != nil {
		c.currentIndex.Store(int64(fallbackIndex))
		return fallback, nil
	}
	return response, err
}

func (c Caller) failsProbe(ctx context.Context, index int) bool {
	err := c.probeNode(ctx, index, RequestTimeout)
	return err != nil && IsNodeFailure(err)
}

// GetAsOf returns the zero value for a response that names no block.
func GetAsOf(response any) (asOf api.AsOf) {
	if described, hasAsOf := response.(interface{ GetAsOf() api.AsOf }); hasAsOf {
		asOf = described.GetAsOf()
	}
	return asOf
}
