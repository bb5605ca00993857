package transport

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/ledger"
)

// ErrExchangeEnded means that a node has seen a theft, or serves the exchange after a relaunch.
var ErrExchangeEnded = errors.New("the exchange has ended")

// Nodes is the Transport through api.SubmissionsPath. Nodes resubmit transactions and report each change, so an idle one sends nothing.
type Nodes struct {
	caller      nodepool.Caller
	genesisHash ledger.Hash
	// frozenTimeout is how long a node may report the same height before its status is checked.
	frozenTimeout time.Duration

	mutex sync.Mutex
	heads []reportedHead
	// hasEnded is set once a node has reported ErrExchangeEnded, after which the others are checked at once.
	hasEnded atomic.Bool
}

// reportedHead is the last height that a node has reported, and when it first did.
type reportedHead struct {
	height uint64
	time   time.Time
}

// NewNodes returns the Transport through the nodes of caller, which run the genesis with genesisHash.
func NewNodes(caller nodepool.Caller, genesisHash ledger.Hash, blockInterval time.Duration) *Nodes {
	const frozenBlockCount = 3
	return &Nodes{
		caller: caller, genesisHash: genesisHash, frozenTimeout: frozenBlockCount * max(blockInterval, time.Second),
		heads: make([]reportedHead, caller.Len()),
	}
}

// Send implements Transport.
func (n *Nodes) Send(ctx context.Context, request Request, handle func(*api.SubmissionUpdate)) error {
	if request.NeedsCurrentNode {
		if err := n.checkExchange(ctx, request.Node); err != nil {
			return unsentError{err}
		}
	}
	body := api.SubmissionRequest{Until: api.StageFinal}
	for _, signed := range request.Transactions {
		body.Transactions = append(body.Transactions, signed.Encode())
	}
	err := StreamUpdates(ctx, n.caller, request.Node, nodepool.Call{Target: api.SubmissionsPath, Body: body}, func(update *api.SubmissionUpdate) error {
		if (n.isFrozen(request.Node, update.Height) || n.hasEnded.Load()) && request.ConcernsExchange && update.NextUpdateMs > 0 {
			if err := n.checkExchange(ctx, request.Node); errors.Is(err, ErrExchangeEnded) {
				n.hasEnded.Store(true)
				return err
			}
		}
		handle(update)
		return nil
	})
	return cmp.Or(err, io.ErrUnexpectedEOF)
}

// isFrozen records that node has reported height, and reports whether it has done so for frozenTimeout.
func (n *Nodes) isFrozen(node int, height uint64) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	head := &n.heads[node]
	if head.height != height || head.time.IsZero() {
		*head = reportedHead{height, time.Now()}
	}
	return time.Since(head.time) > n.frozenTimeout
}

// checkExchange returns an error unless node is live and current.
func (n *Nodes) checkExchange(ctx context.Context, node int) error {
	switch status, err := n.caller.FetchStatus(ctx, node); {
	case err != nil:
		return err
	case nodepool.HasSeenTheft(status):
		return fmt.Errorf("%w: it is frozen since a theft in block %d", ErrExchangeEnded, status.Halt.Height)
	case !status.GenesisHash.IsZero() && status.GenesisHash != n.genesisHash:
		return fmt.Errorf("%w: the node now has genesis %s, expected %s", ErrExchangeEnded, status.GenesisHash, n.genesisHash)
	case !nodepool.IsCurrent(status):
		return nodepool.ErrStale
	default:
		return nil
	}
}

// StreamUpdates sends one request to api.SubmissionsPath, and passes each line to handle until one of them fails.
func StreamUpdates(ctx context.Context, caller nodepool.Caller, node int, request nodepool.Call, handle func(*api.SubmissionUpdate) error) error {
	response, err := caller.Open(ctx, node, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nodepool.CheckRouteExists(caller.ReadResponse(response, new(nodepool.RawBody)))
	}
	lines := bufio.NewScanner(response.Body)
	lines.Buffer(nil, nodepool.ResponseBytesMax)
	for lines.Scan() {
		update, err := decodeUpdate(lines.Bytes())
		if err != nil {
			return err
		}
		if !update.Stale {
			caller.RecordUpdate(node)
		}
		if caller.ObserveHead != nil {
			caller.ObserveHead(update.Head)
		}
		if update.NextUpdateMs == 0 {
			// handle may cancel the request, which closes the connection unless the body has been read to its end.
			lines.Scan()
			return handle(update)
		}
		if err := handle(update); err != nil {
			return err
		}
	}
	return lines.Err()
}

// decodeUpdate checks that each transaction has the fields of its stage.
func decodeUpdate(line []byte) (*api.SubmissionUpdate, error) {
	update := new(api.SubmissionUpdate)
	if err := nodepool.DecodeResponse(http.StatusOK, line, update); err != nil {
		return nil, err
	}
	for _, progress := range update.Transactions {
		isIncluded := slices.Contains([]api.Stage{api.StageIncluded, api.StagePaid, api.StageFinal}, progress.Stage)
		if (progress.Stage == api.StageRefused) != (progress.Refusal != nil) || isIncluded != (progress.Outcome != nil) ||
			(isIncluded && (progress.Outcome.Inclusion == nil || progress.Outcome.ID != progress.ID)) ||
			(progress.Stage == api.StageFinal && !progress.Outcome.Inclusion.Final) {
			return nil, fmt.Errorf("transaction %s has stage %.20q, but not the fields of that stage", progress.ID, progress.Stage)
		}
	}
	return update, nil
}
