package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// silentVoterTimeout is how long a survey without needsSecondNode waits for nodes that have been silent before.
	silentVoterTimeout = 100 * time.Millisecond
	// voterNetworkLifetime is how long surveys reuse a node's chain id and block interval.
	voterNetworkLifetime = time.Minute
)

// clockQuery describes a value from which a signed deadline is computed.
type clockQuery struct {
	claim clockReading
	// isInterval selects the block interval instead of the height.
	isInterval bool
	// needsSecondNode makes an unconfirmed value an error. Otherwise the claim stands: a late deadline removes a protection,
	// but an early one or an error cancels all orders, and one other node cannot show which of two is wrong.
	needsSecondNode bool
	// readsLedger compares the ledger's head, which halted and syncing nodes also serve, instead of the nodes' own.
	readsLedger bool
}

// voter is what a Trader remembers of a node between surveys.
type voter struct {
	hasTimedOut atomic.Bool
	network     atomic.Pointer[voterNetwork]
}

type voterNetwork struct {
	api.Network
	receiptTime time.Time
}

// voteResult has no reading if the node has failed, is not current or serves another chain.
type voteResult struct {
	reading                  *clockReading
	isOtherChain, wasAwaited bool
}

// GetCurrentHeight returns the head of a live and current node, and waits for up to a minute for one. Use it to
// compute a height such as Order.ExpiryHeight. Two nodes that agree on another head override it.
func (t *Trader) GetCurrentHeight(ctx context.Context) (uint64, error) {
	return t.getDeadlineHeight(ctx, false)
}

// GetBlockIntervalMs returns the block interval, or 0 if the ledger has none. Two nodes that agree override the one in Network.
// With needsSecondNode and several nodes, it returns ErrUnavailable unless two agree within 30 s.
func (t *Trader) GetBlockIntervalMs(ctx context.Context, needsSecondNode bool) (uint64, error) {
	if needsSecondNode && len(t.client.nodes.urls) > 1 {
		// Halted nodes do not vote, so the survey would report a halt as a lack of nodes.
		if _, err := t.getClaimedHeight(ctx); err != nil {
			return 0, err
		}
	}
	return t.resolveClock(ctx, clockQuery{claim: t.newClaim(t.network.Height), isInterval: true, needsSecondNode: needsSecondNode})
}

func (t *Trader) getDeadlineHeight(ctx context.Context, needsSecondNode bool) (uint64, error) {
	height, err := t.getClaimedHeight(ctx)
	if err != nil {
		return height, err
	}
	return t.resolveClock(ctx, clockQuery{claim: t.newClaim(height), needsSecondNode: needsSecondNode})
}

// getClaimedHeight returns the head of one live and current node.
func (t *Trader) getClaimedHeight(ctx context.Context) (uint64, error) {
	current, err := t.readPreflight(ctx, preflightRequest{needsCurrent: true})
	if err != nil {
		return 0, err
	}
	return current.Height, t.checkStatus(current.getStatus(), false)
}

func (t *Trader) newClaim(height uint64) clockReading {
	return clockReading{height: height, intervalMs: t.network.BlockIntervalMs, receiptTime: time.Now()}
}

// resolveClock answers query. With needsSecondNode, it repeats the survey for confirmationTimeout.
func (t *Trader) resolveClock(ctx context.Context, query clockQuery) (uint64, error) {
	startTime, timeout := time.Now(), candidateProbeTimeout
	for delay := retryDelayInitial; ; delay = backoff.ComputeNext(delay, retryDelayInitial, retryDelayMax) {
		result, err := t.surveyNodes(ctx, query, timeout)
		if err != nil || result.isConfirmed || !query.needsSecondNode || (query.isInterval && result.value == 0) {
			return result.value, err
		}
		subject := fmt.Sprint("block ", query.claim.height)
		if query.isInterval {
			subject = fmt.Sprintf("a block interval of %d ms", result.value)
		}
		err = fmt.Errorf("%w to confirm a deadline, so nothing was sent: one node reports %s, but %w", ErrUnavailable, subject, errNoSecondNode)
		if time.Since(startTime)+delay > confirmationTimeout {
			return 0, err
		}
		if cause := sleep(ctx, delay); cause != nil {
			return 0, fmt.Errorf("%w; %w", cause, err)
		}
		timeout = backoff.ComputeNext(timeout, candidateProbeTimeout, nodeRequestTimeout)
	}
}

// surveyNodes asks the first probedNodesMax distinct nodes for their votes. It waits only for those that can change the result.
func (t *Trader) surveyNodes(ctx context.Context, query clockQuery, timeout time.Duration) (clockValue, error) {
	var indexes []int64
	for index, nodeURL := range t.client.nodes.urls {
		if slices.Index(t.client.nodes.urls, nodeURL) == index && len(indexes) < probedNodesMax {
			indexes = append(indexes, int64(index))
		}
	}
	voterCount, awaitedCount := len(indexes), 0
	if voterCount == 1 {
		indexes = nil
	}
	results := make(chan voteResult, len(indexes))
	for _, index := range indexes {
		isAwaited := query.needsSecondNode || (!t.voters[index].hasTimedOut.Load() && !t.client.nodes.isSilent(index))
		if isAwaited {
			awaitedCount++
		}
		// A probe may outlast this call, because its cancellation would close its connection.
		go func() {
			ctx, cancel := context.WithTimeout(t.sender.lifetime, timeout)
			defer cancel()
			reading, isOtherChain := t.fetchVote(ctx, index, query.readsLedger)
			t.voters[index].hasTimedOut.Store(ctx.Err() != nil)
			results <- voteResult{reading, isOtherChain, isAwaited}
		}()
	}
	var votes []clockReading
	silentTimeout := time.After(silentVoterTimeout)
	for pendingCount := len(indexes); ; {
		decision, intervalMs := decideClock(query.claim, votes, time.Now())
		if query.isInterval {
			decision = intervalMs
		}
		decision.isConfirmed = decision.isConfirmed || voterCount <= 1
		canChange := query.needsSecondNode || decision.dissentCount+pendingCount > 1 || (query.isInterval && decision.value == 0)
		if decision.isConfirmed || !canChange || pendingCount == 0 || (awaitedCount == 0 && silentTimeout == nil) {
			if t.sender.lifetime.Err() != nil {
				return clockValue{}, ErrClosed
			}
			return decision, nil
		}
		select {
		case result := <-results:
			pendingCount--
			if result.wasAwaited {
				awaitedCount--
			}
			if result.isOtherChain {
				voterCount--
			} else if result.reading != nil {
				votes = append(votes, *result.reading)
			}
		case <-silentTimeout:
			silentTimeout = nil
		case <-ctx.Done():
			return clockValue{}, getContextError(ctx)
		}
	}
}

// fetchVote reads the node at index without changing the pool's selection. The chain id decides whether it counts, because
// t.network.GenesisHash is one node's claim, whereas a false chain id invalidates every signature.
func (t *Trader) fetchVote(ctx context.Context, index int64, readsLedger bool) (reading *clockReading, isOtherChain bool) {
	readNode := func(target string, response any) error {
		return t.client.roundTrip(ctx, index, call{method: http.MethodGet, target: target, response: response})
	}
	var genesisHash ledger.Hash
	if readsLedger {
		var account api.LedgerAccount
		if readNode(formatLedgerAccountPath(t.keyAddress)+"?fresh=true", &account) != nil {
			return nil, false
		}
		reading = &clockReading{height: account.Height, receiptTime: time.Now()}
	} else {
		var status api.Status
		if readNode(statusPath, &status) != nil || !isCurrent(&status) {
			return nil, false
		}
		reading, genesisHash = &clockReading{height: status.Height, receiptTime: time.Now()}, status.GenesisHash
	}
	network := t.voters[index].network.Load()
	if network == nil || network.GenesisHash != genesisHash || time.Since(network.receiptTime) > voterNetworkLifetime {
		network = &voterNetwork{receiptTime: time.Now()}
		if readNode("/v1/network", &network.Network) != nil {
			if genesisHash.IsZero() || genesisHash != t.network.GenesisHash {
				reading = nil
			}
			return reading, false
		}
		if network.BlockIntervalMs != 0 {
			t.voters[index].network.Store(network)
		}
	}
	if network.ChainID != t.network.ChainID {
		return nil, true
	}
	reading.intervalMs = network.BlockIntervalMs
	return reading, false
}
