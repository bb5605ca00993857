package relay

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/ledger"
)

// Host is the controller that owns a Relay.
type Host interface {
	GetTimeMs() uint64
	// IsElected reports whether key belongs to an elected operator.
	IsElected(key ledger.PublicKey) bool
	// IsServed reports whether peers may query the account at address, and submit its transactions.
	IsServed(address ledger.Address) bool
}

// Output is what the host must do after some inputs.
type Output struct {
	Messages []Message
	// Calls go directly to the ledger. Each needs exactly one call of HandleDirectReply.
	Calls []*Call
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
	CallsRelayed uint64
	BytesSent    uint64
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

	sharedBudget     tokenBucket
	sharedPrecedence tokenBucket
	routes           []delivery.Route
	// source, unless nil, is the one of routes that gets the ledger calls.
	source     *peer
	calls      []*Call
	lastCallID uint64

	output   Output
	counters Counters
}

type peer struct {
	key                ledger.PublicKey
	isConnected        bool
	failureCount       uint64
	reservedBudget     tokenBucket
	reservedPrecedence tokenBucket
}

// New returns a Relay that passes forwarded signatures to pool. Nodes with different values of
// firstPeerIndex choose different intermediaries.
func New(host Host, pool *cosign.Pool, firstPeerIndex int) *Relay {
	return &Relay{host: host, pool: pool, nextPeerIndex: firstPeerIndex, peersByKey: map[ledger.PublicKey]*peer{}}
}

// SetConnected reports that a connection to a peer has opened or closed. Either way, the
// messages in transit are lost.
func (r *Relay) SetConnected(key ledger.PublicKey, isConnected bool) {
	changed := r.peersByKey[key]
	if changed == nil {
		changed = &peer{key: key}
		r.peersByKey[key] = changed
		r.peers = append(r.peers, changed)
	}
	changed.isConnected = isConnected
	for _, call := range r.calls {
		if call.removeVia(changed) && len(call.via) == 0 {
			call.isRelayed = false
		}
	}
}

// RemovePeer forgets a disconnected peer that is no longer an operator.
func (r *Relay) RemovePeer(key ledger.PublicKey) {
	delete(r.peersByKey, key)
	r.peers = slices.DeleteFunc(r.peers, func(known *peer) bool { return known.key == key })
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
	r.updateSource()
	r.updateCalls()
	output := r.output
	r.output = Output{}
	return output
}

// GetCounters returns the counters.
func (r *Relay) GetCounters() Counters { return r.counters }

// CountOpenCalls returns the number of calls that await their answer.
func (r *Relay) CountOpenCalls() (count uint64) {
	for _, call := range r.calls {
		if call.handleReply != nil {
			count++
		}
	}
	return count
}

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
