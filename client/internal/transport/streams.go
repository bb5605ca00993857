package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// connectTimeMax bounds the response time of a stream without a connection. It covers the handshakes with another region.
	connectTimeMax = 1750 * time.Millisecond
	// upgradeRetryDelay is how long a node whose stream was unavailable gets HTTP requests before the next attempt.
	upgradeRetryDelay = 30 * time.Second
	// liveMemory covers the heartbeat of an idle stream, and a failover after it.
	liveMemory = 30 * time.Second
)

// Streams holds at most one connection to each node, which any number of Links share. The zero value is ready for use.
type Streams struct {
	mutex   sync.Mutex
	streams map[streamKey]*stream
	// networks holds the state of each network id.
	networks map[ledger.Hash]*networkState
}

// networkState is what the streams of one network share.
type networkState struct {
	// liveTime is when any node last said on a stream that it is live and current, or nil.
	liveTime atomic.Pointer[time.Time]
	// hasSeenOtherGenesis is set once a node has greeted as another exchange. The others may have been relaunched too.
	hasSeenOtherGenesis atomic.Bool
	rulesVersion        RulesVersion
}

// RulesVersion is the rules version that a current node has reported last. No proof supports it, so a later node can correct it.
type RulesVersion struct{ version atomic.Uint64 }

// Observe records a node's statement, which is 0 from a node that knows no later version than 5. A stale node can only raise it.
func (r *RulesVersion) Observe(version uint64, isStale bool) {
	if !isStale || version > r.Get() {
		r.version.Store(version)
	}
}

// Get returns the version, or 0.
func (r *RulesVersion) Get() uint64 { return r.version.Load() }

// GetRulesVersion returns the RulesVersion that the streams of a network update.
func (s *Streams) GetRulesVersion(networkID ledger.Hash) *RulesVersion {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &s.getNetworkState(networkID).rulesVersion
}

func (s *Streams) getNetworkState(networkID ledger.Hash) *networkState {
	if s.streams == nil {
		s.streams, s.networks = map[streamKey]*stream{}, map[ledger.Hash]*networkState{}
	}
	if s.networks[networkID] == nil {
		s.networks[networkID] = new(networkState)
	}
	return s.networks[networkID]
}

type streamKey struct {
	url       string
	networkID ledger.Hash
}

// stream is the state of one node's trader stream across its connections.
type stream struct {
	// The first Link has supplied caller, node and network.
	caller  nodepool.Caller
	node    int
	network *api.Network
	// catalog only names the markets of outcomes, which are the node's word anyway.
	catalog *protocol.LatestCatalog
	*networkState

	// mutex also guards each connection and streamLink of the stream.
	mutex sync.Mutex
	// links holds the open Links. A change also needs the mutex of Streams.
	links map[*streamLink]bool
	// connection is nil until a Link needs one.
	connection *connection
	// upgradeTime, unless it is zero, means that the Links use HTTP. From then on, they also try to connect.
	upgradeTime time.Time
}

// wasRecentlyLive reports whether streams have just worked. A node that is slow to accept one is then no reason for HTTP requests,
// each of which would cost it more.
func (s *stream) wasRecentlyLive() bool {
	liveTime := s.liveTime.Load()
	return liveTime != nil && time.Since(*liveTime) < liveMemory
}

func (s *stream) computeConnectTime() time.Duration {
	return s.caller.ComputeTimeout(s.node, connectTimeMax)
}

// streamLink is the Link on a stream.
type streamLink struct {
	*stream
	owner   *Streams
	handler Handler
	// fallback is the Link through HTTP, or nil before the first call of newFallback.
	fallback    Link
	newFallback func() Link
	// follows holds its transactions on the connection.
	follows      map[ledger.Hash]*follow
	awaitsCredit bool
	isClosed     bool
}

// NewLink returns the Link to the node of caller at index, which serves network. It connects at its first Send.
func (s *Streams) NewLink(caller nodepool.Caller, node int, network *api.Network, blockInterval time.Duration, handler Handler) Link {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := streamKey{caller.GetURL(node), network.NetworkID}
	state := s.getNetworkState(key.networkID)
	if s.streams[key] == nil {
		s.streams[key] = &stream{
			caller: caller, node: node, network: network, catalog: protocol.NewLatestCatalog(&network.Catalog), networkState: state,
			links: map[*streamLink]bool{},
		}
	}
	link := &streamLink{
		stream: s.streams[key], owner: s, handler: handler, follows: map[ledger.Hash]*follow{},
		newFallback: func() Link { return newHTTPLink(caller, node, network.GenesisHash, blockInterval, handler) },
	}
	link.mutex.Lock()
	defer link.mutex.Unlock()
	link.links[link] = true
	return link
}

func (l *streamLink) usesHTTP() bool { return !l.upgradeTime.IsZero() }

func (l *streamLink) getFallback() Link {
	if l.fallback == nil {
		l.fallback = l.newFallback()
	}
	return l.fallback
}

// sendOverHTTP fails the transactions that need the price guard with ErrNoPriceGuard.
func (l *streamLink) sendOverHTTP(transactions []*Transaction) {
	var unguarded []*Transaction
	var guardedIDs []ledger.Hash
	for _, transaction := range transactions {
		if transaction.Flags&traderstream.FlagPriceGuard != 0 {
			guardedIDs = append(guardedIDs, transaction.ID)
		} else {
			unguarded = append(unguarded, transaction)
		}
	}
	if l.getFallback().Send(unguarded); len(guardedIDs) > 0 {
		go l.handler.HandleFailure(guardedIDs, ErrNoPriceGuard)
	}
}

func (l *streamLink) Connect() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connect()
}

// GetFirstHandshake returns nil unless IsLive is false only because a handshake is in progress. The channel is closed when that ends.
func (l *streamLink) GetFirstHandshake() <-chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection == nil || l.connection.status != nil || l.usesHTTP() || l.wasRecentlyLive() {
		return nil
	}
	return l.connection.handshakeEnded
}

func (l *streamLink) connect() {
	if !l.isClosed && l.connection == nil && !time.Now().Before(l.upgradeTime) {
		l.connection = startConnection(l.stream)
	}
}

func (l *streamLink) Send(transactions []*Transaction) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return
	}
	if l.connect(); l.usesHTTP() {
		l.sendOverHTTP(transactions)
		return
	}
	for _, transaction := range transactions {
		l.release(transaction.ID)
		l.connection.addFollow(l, transaction)
	}
}

func (l *streamLink) Release(ids []ledger.Hash) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, id := range ids {
		l.release(id)
	}
	if l.fallback != nil {
		l.fallback.Release(ids)
	}
}

func (l *streamLink) release(id ledger.Hash) {
	if released := l.follows[id]; released != nil {
		l.connection.releaseFollow(released)
	}
}

func (l *streamLink) HasCredit() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.usesHTTP():
		return l.getFallback().HasCredit()
	case l.connection == nil || l.connection.hasCredit():
		return true
	case !l.awaitsCredit:
		l.awaitsCredit, l.connection.creditQueue = true, append(l.connection.creditQueue, l)
	}
	return false
}

func (l *streamLink) GetResponseTime() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.usesHTTP():
		return l.getFallback().GetResponseTime()
	case l.connection == nil:
		return l.computeConnectTime()
	default:
		return l.connection.responseTime
	}
}

func (l *streamLink) IsLive() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if c := l.connection; c != nil && c.status != nil {
		return c.isLive()
	}
	return !l.usesHTTP() && l.wasRecentlyLive()
}

// Close ends the connection with its last Link.
func (l *streamLink) Close() {
	l.owner.mutex.Lock()
	defer l.owner.mutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return
	}
	l.isClosed = true
	for id := range l.follows {
		l.release(id)
	}
	if l.fallback != nil {
		l.fallback.Close()
	}
	if delete(l.links, l); len(l.links) == 0 {
		if delete(l.owner.streams, streamKey{l.caller.GetURL(l.node), l.network.NetworkID}); l.connection != nil {
			l.connection.cancel(nil)
		}
	}
}
