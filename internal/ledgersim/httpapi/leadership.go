package httpapi

import (
	"errors"
	"fmt"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
)

// ForwardingTimeout bounds a call of another server. It covers the detection of a lost leader and an election.
const ForwardingTimeout = 5 * time.Second

// ErrLeaderLost is the cause with which a follower ends its requests when its Leadership ends, and a mirror when it
// fails over. Either expects to serve again shortly.
var ErrLeaderLost = fmt.Errorf("%w", replication.ErrLeadershipEnded)

// ErrClosed is the error of a request to a server that is closing.
var ErrClosed = errors.New("the ledger is closed")

// ErrNotLeader is the error of a call that needs the leader.
var ErrNotLeader = errors.New("this replica is not the leader; retry")

// IsLeadershipError reports whether err is cured by an election or by asking another replica.
func IsLeadershipError(err error) bool {
	return errors.Is(err, ErrNotLeader) || errors.Is(err, replication.ErrNoLeader) ||
		errors.Is(err, replication.ErrLeadershipEnded)
}
