package ledgerhttp

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	changeStepDelay   = 200 * time.Millisecond
	changeStepTimeout = 15 * time.Second
)

var errRemovedReplica = errors.New("the replica at this URL has been removed, and knows no URL of a member; pass a member's URL with --ledger")

// GetReplicas returns the ledger's membership, which the caller verifies.
func (c *Client) GetReplicas(ctx context.Context) (ledgerapi.Replicas, error) {
	return getJSON[ledgerapi.Replicas](ctx, c, ledgerapi.ReplicasPath)
}

// ChangeReplicas returns once change is complete, the ledger has refused it or ctx has ended. Repeating it is harmless.
// It calls onWait with the reason of each delay, and follows the ledger to its new replicas.
func (c *Client) ChangeReplicas(
	ctx context.Context, chainID ledger.ChainID, producer *ledger.PrivateKey, change ledgerapi.ReplicaChange, onWait func(reason string),
) (ledgerapi.Replicas, error) {
	var known ledgerapi.Replicas
	fetchList := func() (_ ledgerapi.Replicas, isVerified bool) {
		ctx, cancel := context.WithTimeout(ctx, changeStepTimeout)
		defer cancel()
		listed, err := c.GetReplicas(ctx)
		return listed, err == nil && listed.Verify(chainID, producer.PublicKey()) == nil
	}
	// pending is a list that lacks the change. Only a later one proves it, because an old list also lacks a replica that was added since.
	pending, isPending := fetchList()
	isPending = isPending && !isFulfilled(change, pending)
	for {
		stepContext, cancel := context.WithTimeout(ctx, changeStepTimeout)
		request := ledgerapi.SignReplicaChange(chainID, producer, change, known.Version)
		progress, err := postJSON[ledgerapi.ReplicaChangeProgress](stepContext, c, ledgerapi.ReplicasPath, request)
		cancel()
		refusal, isRefused := errors.AsType[*StatusError](err)
		switch {
		case progress.IsComplete:
			return progress.Replicas, nil
		case isRefused && refusal.StatusCode < http.StatusInternalServerError && refusal.StatusCode != http.StatusTooManyRequests:
			return known, err
		case err != nil:
			isRemoved := c.isReplicaRemoved(ctx) // It precedes the list, which then has the removal.
			// A replica that the change has removed serves only its list, which may have no URL of another.
			if listed, isVerified := fetchList(); isVerified {
				if isPending && listed.Version.IsAfter(pending.Version) && isFulfilled(change, listed) {
					return listed, nil
				}
				if listed.Version.IsAfter(known.Version) {
					c.SetDiscoveredURLs(listed.ListURLs())
				}
			}
			if isRemoved && len(c.ListURLs()) == 1 {
				return known, errRemovedReplica
			}
			onWait(err.Error())
		case progress.Waiting != "":
			onWait(progress.Waiting)
		}
		if err == nil && progress.Replicas.Verify(chainID, producer.PublicKey()) == nil {
			known = progress.Replicas
			c.SetDiscoveredURLs(known.ListURLs())
			if !isFulfilled(change, known) {
				pending, isPending = known, true
			}
		}
		if !wait.Sleep(ctx, changeStepDelay) {
			return known, context.Cause(ctx)
		}
	}
}

func (c *Client) isReplicaRemoved(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, changeStepTimeout)
	defer cancel()
	status, err := c.GetReplicaStatus(ctx)
	return err == nil && status.IsRemoved
}

func isFulfilled(change ledgerapi.ReplicaChange, listed ledgerapi.Replicas) bool {
	isAdded := change.Add == ""
	for _, replica := range listed.Replicas {
		if change.Remove != "" && replica.Address == change.Remove {
			return false
		}
		isAdded = isAdded || (replica.Address == change.Add && !replica.IsLearner)
	}
	return isAdded
}
