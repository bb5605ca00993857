package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// silentVoterTimeout is how long a survey without needsEvidence waits for nodes that have been silent before.
	silentVoterTimeout = 100 * time.Millisecond
	// voterNetworkLifetime is how long surveys of the height reuse a node's chain id and block interval.
	voterNetworkLifetime = time.Minute
	// anchoredExpiryBlocks is how long a transaction with an anchor stays valid. It bounds the effect of an understated height.
	anchoredExpiryBlocks = 200
)

// clockQuery describes a value from which a signed deadline is computed.
type clockQuery struct {
	claim clockReading
	// startTime precedes the request of claim.
	startTime time.Time
	// isInterval selects the block interval instead of the height.
	isInterval bool
	// needsEvidence makes it an error if neither a second node nor findSubstitute supports the value. Otherwise the claim stands:
	// a late deadline removes a protection, but an early one or an error cancels all orders.
	needsEvidence bool
}

// survey is the result of a clockQuery. Votes can arrive after it has been decided.
type survey struct {
	clockQuery
	clockValue
	// hasOneVoter is set if the client lists no second node of its chain.
	hasOneVoter bool
	// anchor, unless it is zero, must be the anchor of the transaction that uses the value.
	anchor  ledger.BlockRef
	votes   []clockReading
	results <-chan voteResult
	// pendingCount is the number of results that are not yet in votes.
	pendingCount int
}

// receiveVote waits for one result, which its probe's timeout bounds.
func (s *survey) receiveVote() {
	s.pendingCount--
	if result := <-s.results; result.reading != nil {
		s.votes = append(s.votes, *result.reading)
	}
}

// waitForVotes returns s once it is confirmed or every node has answered or failed. s may be nil.
func (s *survey) waitForVotes() *survey {
	for s != nil && !s.isConfirmed && s.pendingCount > 0 {
		s.receiveVote()
	}
	return s
}

// isDisputed reports whether s is unconfirmed, and one of the votes so far contradicts its value while fewer than two support it.
// It does not wait. s may be nil.
func (s *survey) isDisputed() bool {
	if s == nil || s.isConfirmed {
		return false
	}
	for len(s.results) > 0 {
		s.receiveVote()
	}
	supportCount, dissentCount := 0, 0
	for _, vote := range s.votes {
		switch {
		case s.isInterval && vote.intervalMs == 0:
		case s.isInterval && vote.intervalMs != s.value, !s.isInterval && vote.contradictsHeight(s.claim.height, s.startTime):
			dissentCount++
		default:
			supportCount++
		}
	}
	return dissentCount > 0 && supportCount < 2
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

// voteResult has no reading if the node has failed or serves another chain.
type voteResult struct {
	reading                  *clockReading
	isOtherChain, wasAwaited bool
}

// GetCurrentHeight returns the head of a live and current node, and waits for up to a minute for one. Use it to
// compute a height such as Order.ExpiryHeight. Two nodes that agree on another head override it.
func (t *Trader) GetCurrentHeight(ctx context.Context) (uint64, error) {
	height, err := t.resolveHeight(ctx, false)
	if err != nil {
		return 0, err
	}
	return height.value, nil
}

// GetBlockIntervalMs returns the current block interval, or 0 if the ledger has none. Two nodes that agree override the selected one.
// With needsSecondNode and several nodes, it returns ErrUnavailable unless two agree within 30 s, or the interval is undisputed and
// equals the last one that two have confirmed, or else 3 s. Without it, the next CancelAllAfter reports a dispute.
func (t *Trader) GetBlockIntervalMs(ctx context.Context, needsSecondNode bool) (uint64, error) {
	if needsSecondNode && len(t.client.nodes.urls) > 1 {
		// A halt of the exchange is a better error than a lack of votes.
		if _, err := t.getClaimedHeight(ctx); err != nil {
			return 0, err
		}
	}
	network, err := t.getRetryingClient().GetNetwork(ctx)
	if err != nil {
		return 0, err
	}
	if network.BlockIntervalMs != 0 { // A node that has not reached the ledger since its start reports 0.
		t.claimedIntervalMs.Store(network.BlockIntervalMs)
	}
	interval, err := t.resolveClock(ctx, clockQuery{claim: t.newClaim(network.Height), isInterval: true, needsEvidence: needsSecondNode})
	if err != nil {
		return 0, err
	}
	if interval.isConfirmed {
		t.confirmedIntervalMs.Store(interval.value)
	}
	if !needsSecondNode {
		t.intervalSurvey.Store(interval)
	}
	return interval.value, nil
}

func (t *Trader) resolveHeight(ctx context.Context, needsEvidence bool) (*survey, error) {
	startTime := time.Now()
	height, err := t.getClaimedHeight(ctx)
	if err != nil {
		return nil, err
	}
	return t.resolveClock(ctx, clockQuery{claim: t.newClaim(height), startTime: startTime, needsEvidence: needsEvidence})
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
	return clockReading{height: height, intervalMs: t.claimedIntervalMs.Load(), receiptTime: time.Now()}
}

// resolveClock answers query. With needsEvidence, it repeats the survey for confirmationTimeout.
func (t *Trader) resolveClock(ctx context.Context, query clockQuery) (*survey, error) {
	startTime, timeout := time.Now(), candidateProbeTimeout
	for delay := retryDelayInitial; ; delay = backoff.ComputeNext(delay, retryDelayInitial, retryDelayMax) {
		result, err := t.surveyNodes(ctx, query, timeout)
		if err != nil || result.isConfirmed || !query.needsEvidence {
			return result, err
		}
		if err = t.findSubstitute(ctx, result); err == nil {
			return result, nil
		}
		subject := fmt.Sprint("block ", query.claim.height)
		if query.isInterval {
			subject = fmt.Sprintf("a block interval of %d ms", result.value)
		}
		err = fmt.Errorf("%w to confirm a deadline, so nothing was sent: one node reports %s, but %s", ErrUnavailable, subject, err.Error())
		if time.Since(startTime)+delay > confirmationTimeout {
			return nil, err
		}
		if cause := sleep(ctx, delay); cause != nil {
			return nil, fmt.Errorf("%w; %w", cause, err)
		}
		timeout = backoff.ComputeNext(timeout, candidateProbeTimeout, nodeRequestTimeout)
	}
}

// findSubstitute returns nil if the unconfirmed value of result needs no second node. For a height it sets result.anchor,
// so that the ledger refuses the transaction if the height is overstated.
func (t *Trader) findSubstitute(ctx context.Context, result *survey) error {
	switch {
	case result.isDisputed():
		return errors.New("another answer contradicts it; list a third node, or only one that you trust")
	case result.isInterval && (result.hasOneVoter || result.value == 0 || result.value == cmp.Or(t.confirmedIntervalMs.Load(), standardIntervalMs)):
		return nil
	case result.isInterval:
		return errNoSecondNode
	case result.hasOneVoter && t.key == nil:
		return nil // A halted node has no recent block, and must still serve a wallet transfer.
	}
	height := result.claim.height
	anchorHeight := min(max(ledger.ComputeFinalHeight(height), t.network.StartHeight), height)
	block, err := t.client.WithMinHeight(height).GetBlock(ctx, anchorHeight)
	if err != nil {
		return fmt.Errorf("no second node confirms it, and none serves block %d: %w", anchorHeight, err)
	}
	if !block.Final || block.BlockHash.IsZero() { // A zero hash means no anchor, and a fork would invalidate one that is not final.
		return fmt.Errorf("no second node confirms it, and block %d is not final or has no hash", anchorHeight)
	}
	result.value, result.anchor = height, ledger.BlockRef{Height: anchorHeight, Hash: block.BlockHash}
	return nil
}

// surveyNodes asks the first probedNodesMax distinct nodes for their votes. It waits only for those that can change the result.
func (t *Trader) surveyNodes(ctx context.Context, query clockQuery, timeout time.Duration) (*survey, error) {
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
		isAwaited := query.needsEvidence || (!t.voters[index].hasTimedOut.Load() && !t.client.nodes.isSilent(index))
		if isAwaited {
			awaitedCount++
		}
		// A probe may outlast this call, because its cancellation would close its connection.
		go func() {
			ctx, cancel := context.WithTimeout(t.sender.lifetime, timeout)
			defer cancel()
			reading, isOtherChain := t.fetchVote(ctx, index, query)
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
		canChange := query.needsEvidence || decision.dissentCount+pendingCount > 1 || (query.isInterval && decision.value == 0)
		if decision.isConfirmed || voterCount <= 1 || !canChange || pendingCount == 0 || (awaitedCount == 0 && silentTimeout == nil) {
			if t.sender.lifetime.Err() != nil {
				return nil, ErrClosed
			}
			return &survey{
				clockQuery: query, clockValue: decision, hasOneVoter: voterCount <= 1, votes: votes, results: results, pendingCount: pendingCount,
			}, nil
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
			return nil, getContextError(ctx)
		}
	}
}

// fetchVote returns the ledger's head as the node at index reads it, which halted, stale and syncing nodes also do. It does not
// change the pool's selection. The chain id decides whether the vote counts, because t.network.GenesisHash is one node's claim,
// whereas a false chain id invalidates every signature.
func (t *Trader) fetchVote(ctx context.Context, index int64, query clockQuery) (reading *clockReading, isOtherChain bool) {
	readNode := func(target string, response any) error {
		return t.client.roundTrip(ctx, index, call{method: http.MethodGet, target: target, response: response})
	}
	fetchNetwork := sync.OnceValue(func() *voterNetwork {
		network := &voterNetwork{receiptTime: time.Now()}
		if readNode("/v1/network", &network.Network) != nil {
			return nil
		}
		if network.BlockIntervalMs != 0 {
			t.voters[index].network.Store(network)
		}
		return network
	})
	network := t.voters[index].network.Load()
	isOutdated := query.isInterval || network == nil || time.Since(network.receiptTime) > voterNetworkLifetime
	if isOutdated {
		go fetchNetwork() // A vote takes at most two round trips, so that a slow node votes in time.
	}
	var status api.Status
	if readNode(statusPath, &status) != nil {
		return nil, false
	}
	reading = &clockReading{height: status.Height, receiptTime: time.Now()}
	if isOutdated || (!status.GenesisHash.IsZero() && network.GenesisHash != status.GenesisHash) {
		if network = fetchNetwork(); network == nil {
			if status.GenesisHash.IsZero() || status.GenesisHash != t.network.GenesisHash {
				return nil, false
			}
			network = &voterNetwork{Network: api.Network{ChainID: t.network.ChainID}}
		}
	}
	if network.ChainID != t.network.ChainID {
		return nil, true
	}
	reading.intervalMs = network.BlockIntervalMs
	// The node's own head saves a request to the ledger's leader. A node without the ledger may have an old interval.
	if isCurrent(&status) && (query.isInterval || !reading.needsLedgerHead(query.claim.height)) {
		return reading, false
	}
	var account api.LedgerAccount
	accountPath := formatLedgerAccountPath(t.keyAddress)
	err := readNode(accountPath+"?fresh=true", &account)
	if hasErrorCode(err, api.CodeInvalidRequest) { // A node of 4d932fe lacks the parameter, and always asks the ledger.
		err = readNode(accountPath, &account)
	}
	if err != nil {
		return nil, false
	}
	reading.height, reading.receiptTime = account.Height, time.Now()
	return reading, false
}
