package distance

import (
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// The first probes of a connection follow each other quickly, because the start of a process inflates them.
	probeDelayMsMin = 500
	probeDelayMsMax = 32_000
	// A peer's round trip is the least of its last sampleCountMax samples.
	sampleCountMax = 4
	// quantilePercent is the usual threshold. The other peers cannot raise the quantile above a correct peer's round trip.
	quantilePercent = 70
)

// Message is a payload for the peer that authenticated with the key To.
type Message struct {
	To      ledger.PublicKey
	Payload []byte
}

// Tracker is one node's knowledge of distances. It is not thread-safe.
type Tracker struct {
	isElected func(ledger.PublicKey) bool
	// peers holds the connected peers in order of connection, so that outputs never depend on map order.
	peers        []*peer
	peersByKey   map[ledger.PublicKey]*peer
	isNearLeader bool
	roundTripMs  uint64
	hasNewSample bool
	// nextProbeAtMs is the earliest among the peers.
	nextProbeAtMs uint64
	messages      []Message
}

type peer struct {
	key          ledger.PublicKey
	isNearLeader bool
	// samplesMs is oldest first.
	samplesMs []uint64
	// probedAtMs is the time of the last probe, which is unanswered if isProbeOpen.
	probedAtMs, probeDelayMs uint64
	isProbeOpen              bool
}

// New returns a Tracker that counts only the round trips of the keys that isElected accepts.
func New(isElected func(ledger.PublicKey) bool) *Tracker {
	return &Tracker{isElected: isElected, peersByKey: map[ledger.PublicKey]*peer{}}
}

// SetConnected reports that a connection to a peer has opened or closed.
func (t *Tracker) SetConnected(key ledger.PublicKey, isConnected bool) {
	t.peers = slices.DeleteFunc(t.peers, func(known *peer) bool { return known.key == key })
	delete(t.peersByKey, key)
	if isConnected {
		t.peersByKey[key] = &peer{key: key}
		t.peers, t.nextProbeAtMs = append(t.peers, t.peersByKey[key]), 0
	}
}

// SetNearLeader sets what the node tells its peers.
func (t *Tracker) SetNearLeader(isNearLeader bool) {
	if isNearLeader == t.isNearLeader {
		return
	}
	t.isNearLeader = isNearLeader
	for _, recipient := range t.peers {
		t.sendMessage(recipient, kindNotice)
	}
}

// IsNearLeader returns the value of SetNearLeader.
func (t *Tracker) IsNearLeader() bool { return t.isNearLeader }

// IsPeerNearLeader reports whether a connected peer says that it is near the leader.
func (t *Tracker) IsPeerNearLeader(key ledger.PublicKey) bool {
	known := t.peersByKey[key]
	return known != nil && known.isNearLeader
}

// GetRoundTripMs returns the round trip within which quantilePercent of the elected peers answer, or 0 if none has.
func (t *Tracker) GetRoundTripMs() uint64 { return t.roundTripMs }

// The first byte of a payload. The second says whether the sender is near the leader.
const (
	kindProbe byte = iota + 1
	kindReply
	kindNotice
)

// HandleMessage processes the payload of a peer's Message. It returns an error only if that is malformed.
func (t *Tracker) HandleMessage(from ledger.PublicKey, payload []byte, nowMs uint64) error {
	reader := codec.NewReader(payload)
	kind, isNearLeader := reader.ReadUint8(), reader.ReadBool()
	if kind < kindProbe || kind > kindNotice {
		reader.Failf("kind is %d, expected %d to %d", kind, kindProbe, kindNotice)
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode distance message: %w", err)
	}
	sender := t.peersByKey[from]
	if sender == nil {
		return nil
	}
	sender.isNearLeader = isNearLeader
	switch {
	case kind == kindProbe:
		t.sendMessage(sender, kindReply)
	case kind == kindReply && sender.isProbeOpen:
		sender.isProbeOpen = false
		sender.samplesMs = append(sender.samplesMs[max(0, len(sender.samplesMs)+1-sampleCountMax):], nowMs-sender.probedAtMs)
		t.hasNewSample = true
	}
	return nil
}

// UpdateRoundTrip makes GetRoundTripMs count the samples since the last call.
func (t *Tracker) UpdateRoundTrip() {
	if !t.hasNewSample {
		return
	}
	t.hasNewSample = false
	roundTripsMs := make([]uint64, 0, len(t.peers))
	for _, known := range t.peers {
		if len(known.samplesMs) > 0 && t.isElected(known.key) {
			roundTripsMs = append(roundTripsMs, slices.Min(known.samplesMs))
		}
	}
	if slices.Sort(roundTripsMs); len(roundTripsMs) > 0 {
		t.roundTripMs = roundTripsMs[len(roundTripsMs)*quantilePercent/100]
	}
}

// TakeMessages returns the replies and the probes that are due. No timer is needed, because each block causes a call.
func (t *Tracker) TakeMessages(nowMs uint64) []Message {
	if nowMs >= t.nextProbeAtMs {
		t.probePeers(nowMs)
	}
	messages := t.messages
	t.messages = nil
	return messages
}

func (t *Tracker) probePeers(nowMs uint64) {
	t.nextProbeAtMs = nowMs + probeDelayMsMax
	for _, recipient := range t.peers {
		if nowMs >= recipient.probedAtMs+recipient.probeDelayMs {
			recipient.probedAtMs, recipient.isProbeOpen = nowMs, true
			// The key spreads the probes of peers that connected together over different blocks.
			recipient.probeDelayMs = backoff.ComputeNext(recipient.probeDelayMs, probeDelayMsMin, probeDelayMsMax) + 4*uint64(recipient.key[0])
			t.sendMessage(recipient, kindProbe)
		}
		t.nextProbeAtMs = min(t.nextProbeAtMs, recipient.probedAtMs+recipient.probeDelayMs)
	}
}

func (t *Tracker) sendMessage(to *peer, kind byte) {
	t.messages = append(t.messages, Message{To: to.key, Payload: codec.AppendBool([]byte{kind}, t.isNearLeader)})
}
