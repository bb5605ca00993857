package relay

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/ledger"
)

// Host is the controller that owns a Relay.
type Host interface {
	Chain() *replay.Chain
	GetTimeMs() uint64
	// GetTimeoutMs returns how long a block may take by one route before the next is tried.
	GetTimeoutMs() uint64
	// GetDirectHeight returns the highest head that the node's own ledger connection has shown.
	GetDirectHeight() uint64
	// IsServed reports whether peers may query the account at address, and submit its transactions.
	IsServed(address ledger.Address) bool
}

// Output is what the host must do after some inputs.
type Output struct {
	Messages []Message
	// Calls go directly to the ledger. Each needs exactly one call of HandleDirectReply.
	Calls []*Call
	// Blocks are to be applied in order.
	Blocks []*replay.VerifiedBlock
	// LedgerHeight is the highest producer-signed height that a peer has shown.
	LedgerHeight uint64
	// WakeTimesMs are times at which TakeOutput has more to do. Some may be in the past.
	WakeTimesMs []uint64
}

// Message is a payload for the peer that authenticated with the key To.
type Message struct {
	To      ledger.PublicKey
	Payload []byte
}

// Counters counts the work of a Relay since its creation.
type Counters struct {
	BlocksFetched uint64
	CallsRelayed  uint64
	BytesSent     uint64
	// RequestsDropped counts the peers' calls and signatures that exceeded the budget.
	RequestsDropped uint64
}

// Relay is one node's part in the route through peers. It is not thread-safe.
type Relay struct {
	host Host
	pool *cosign.Pool
	// peers is in order of first contact, so that outputs never depend on map order.
	peers         []*peer
	peersByKey    map[ledger.PublicKey]*peer
	nextPeerIndex int

	store        blockStore
	sharedBudget tokenBucket
	fetch        blockFetch
	calls        []*Call
	lastCallID   uint64

	output   Output
	counters Counters
}

type peer struct {
	key         ledger.PublicKey
	isConnected bool
	// claimedHeight is the unverified height of the peer's head. A request resets it, so a false claim
	// causes one request.
	claimedHeight uint64
	failureCount  uint64
	// isBanned is set once the peer has sent a block that the producer did not sign.
	isBanned bool
	// request is the peer's unanswered request for a block, or nil.
	request        *blockRequest
	reservedBudget tokenBucket
}

// New returns a Relay that passes forwarded signatures to pool. Nodes with different values of
// firstPeerIndex choose different intermediaries.
func New(host Host, pool *cosign.Pool, firstPeerIndex int) *Relay {
	return &Relay{host: host, pool: pool, nextPeerIndex: firstPeerIndex, peersByKey: map[ledger.PublicKey]*peer{}}
}

// SetConnected reports that a connection to a peer that relays has opened or closed. Either way, the
// messages in transit are lost.
func (r *Relay) SetConnected(key ledger.PublicKey, isConnected bool) {
	changed := r.peersByKey[key]
	if changed == nil {
		changed = &peer{key: key}
		r.peersByKey[key] = changed
		r.peers = append(r.peers, changed)
	}
	changed.isConnected = isConnected
	changed.claimedHeight = 0
	changed.request = nil
	if changed == r.fetch.source {
		r.fetch.download = download{}
	}
}

// RemovePeer forgets a disconnected peer that is no longer an operator.
func (r *Relay) RemovePeer(key ledger.PublicKey) {
	delete(r.peersByKey, key)
	r.peers = slices.DeleteFunc(r.peers, func(known *peer) bool { return known.key == key })
}

// ObservePeerHeight records the height that a peer claims for its head.
func (r *Relay) ObservePeerHeight(key ledger.PublicKey, height uint64) {
	if claimant := r.findConnectedPeer(key); claimant != nil {
		claimant.claimedHeight = height
	}
}

func (r *Relay) findConnectedPeer(key ledger.PublicKey) *peer {
	if known := r.peersByKey[key]; known != nil && known.isConnected {
		return known
	}
	return nil
}

// HandleMessage processes the payload of a peer's Message. It returns an error only if that is malformed.
func (r *Relay) HandleMessage(from ledger.PublicKey, payload []byte) error {
	decoded, err := decodeMessage(payload)
	sender := r.findConnectedPeer(from)
	if err != nil || sender == nil {
		return err
	}
	switch decoded := decoded.(type) {
	case *blockRequest:
		sender.request = decoded
	case *blockChunk:
		r.receiveChunk(sender, decoded)
	case *callRequest:
		r.serveCall(sender, decoded, len(payload))
	case *callReply:
		r.receiveReply(sender, decoded)
	case *forwardedShares:
		r.receiveShares(sender, decoded)
	}
	return nil
}

// TakeOutput returns the work that the inputs since the last call have caused.
func (r *Relay) TakeOutput() Output {
	r.updateFetch()
	r.updateCalls()
	r.serveBlocks()
	output := r.output
	output.LedgerHeight = r.fetch.signedHeight
	r.output = Output{}
	return output
}

// GetCounters returns the counters.
func (r *Relay) GetCounters() Counters { return r.counters }

func (r *Relay) sendMessage(to *peer, content message) {
	payload := content.appendTo(nil)
	if len(payload) > MessageBytesMax {
		return // The peer would close the connection. Only a call can be this large, and it times out.
	}
	r.counters.BytesSent += uint64(len(payload))
	r.output.Messages = append(r.output.Messages, Message{To: to.key, Payload: payload})
}

func (r *Relay) scheduleWake(timeMs uint64) {
	r.output.WakeTimesMs = append(r.output.WakeTimesMs, timeMs)
}
