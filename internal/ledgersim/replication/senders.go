package replication

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
)

// Senders collects the addresses of the replicas that call one which has no directory yet. They may have replaced all that its flags name.
// It is safe for concurrent use.
type Senders struct {
	mutex sync.Mutex
	// addresses holds up to consensus.IndexCount, oldest first.
	addresses []string
}

// ListAddresses returns the addresses so far. Each sender has proved that it holds the producer key.
func (s *Senders) ListAddresses() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.addresses)
}

func (s *Senders) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	s.mutex.Lock()
	if address := request.Header.Get(senderHeader); IsAddress(address) && !slices.Contains(s.addresses, address) {
		s.addresses = append(s.addresses[max(0, len(s.addresses)+1-consensus.IndexCount):], address)
	}
	s.mutex.Unlock()
	httpserve.WriteError(writer, http.StatusServiceUnavailable, "this replica has no copy of the ledger yet")
}

// CollectSenders serves senders until ctx ends. It precedes Open, and leaves Membership.Listener open.
func (p *Peers) CollectSenders(ctx context.Context, senders *Senders) error {
	if p.Listener == nil {
		listener, err := net.Listen("tcp", p.GetAddress())
		if err != nil {
			return err
		}
		return p.serveListener(ctx, listener, senders)
	}
	listener, isTCP := p.Listener.(*net.TCPListener)
	if !isTCP {
		return errors.New("the replica's listener is not TCP")
	}
	return errors.Join(p.serveListener(ctx, reusableListener{listener}, senders), listener.SetDeadline(time.Time{}))
}

// reusableListener interrupts Accept instead of closing the socket.
type reusableListener struct{ *net.TCPListener }

func (l reusableListener) Close() error { return l.SetDeadline(time.Unix(1, 0)) }
