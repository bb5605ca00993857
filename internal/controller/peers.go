package controller

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Agreement is the result of the last comparison of a peer's attestation with the own checkpoint.
type Agreement string

// The results of a comparison.
const (
	AgreementUnknown Agreement = "unknown"
	Agrees           Agreement = "agrees"
	Disagrees        Agreement = "disagrees"
)

// PeerStatus is what a controller knows about one peer.
type PeerStatus struct {
	// Key is the key that the peer authenticated with. Owner is zero until the chain knows that key.
	Key         ledger.PublicKey
	Owner       ledger.Address
	IsConnected bool
	// Latest is the last attestation that the peer sent. Its signature is not verified.
	Latest         protocol.Attestation
	ComparedHeight uint64
	Agreement      Agreement
}

type peer struct {
	PeerStatus
	// attestedHeight is the height of the last own attestation that was sent on this connection.
	attestedHeight uint64
	// uncompared holds the peer's attestations above the own final height, and conflicts its latest
	// consecutive ones that differ from the own checkpoints. Both are oldest first.
	uncompared []protocol.Attestation
	conflicts  []protocol.Attestation
}

// peerSet keeps the order of first contact, so that outputs never depend on map order.
type peerSet struct {
	ordered []*peer
	byKey   map[ledger.PublicKey]*peer
}

// HandlePeerConnect reports a new authenticated connection, which replaces any earlier one. The peer
// may have restarted or missed messages, so it is sent its shares and the recent attestations again.
func (c *Controller) HandlePeerConnect(key ledger.PublicKey) {
	connected := c.getOrAddPeer(key)
	connected.IsConnected, connected.Owner = true, c.findOwner(key)
	connected.attestedHeight = 0
	connected.uncompared = nil
	c.relay.SetConnected(key, true)
	c.distances.SetConnected(key, true)
	for _, set := range c.getRegistry().Sets() {
		if member, found := set.Elected().FindMember(connected.Owner); found {
			c.pool.ResendShares(member.SigningKey)
		}
	}
}

// HandlePeerDisconnect reports that no connection to the peer remains.
func (c *Controller) HandlePeerDisconnect(key ledger.PublicKey) {
	if known := c.peers.byKey[key]; known != nil {
		known.IsConnected = false
		c.relay.SetConnected(key, false)
		c.distances.SetConnected(key, false)
	}
}

// HandleMessage processes the payload of a Message from an authenticated peer. It returns an error
// only if the payload is malformed.
func (c *Controller) HandleMessage(from ledger.PublicKey, payload []byte) error {
	content, err := DecodeContent(payload)
	if err != nil {
		return err
	}
	c.counters.MessagesReceived++
	for _, share := range content.Shares {
		c.pool.AddShare(from, share)
	}
	if !slices.Contains(c.outdatedPeers, from) {
		c.receiveAttestations(c.getOrAddPeer(from), content.Attestations)
	}
	return nil
}

// ListPeers returns the connected peers and the operators that were connected earlier.
func (c *Controller) ListPeers() []PeerStatus {
	statuses := make([]PeerStatus, len(c.peers.ordered))
	for index, known := range c.peers.ordered {
		statuses[index] = known.PeerStatus
	}
	return statuses
}

func (c *Controller) getOrAddPeer(key ledger.PublicKey) *peer {
	known := c.peers.byKey[key]
	if known == nil {
		known = &peer{PeerStatus: PeerStatus{Key: key, Owner: c.findOwner(key), Agreement: AgreementUnknown}}
		c.peers.byKey[key] = known
		c.peers.ordered = append(c.peers.ordered, known)
	}
	return known
}

// findOwner returns the owner of the operator that signs with key, or zero.
func (c *Controller) findOwner(key ledger.PublicKey) ledger.Address {
	if operator, found := c.getRegistry().FindOperatorByKey(key); found {
		return operator.Owner
	}
	return ledger.Address{}
}

// updatePeerOwners follows the registry. A connection outlives the replacement of its key and keeps
// its owner; a disconnected peer whose key is no operator's is forgotten.
func (c *Controller) updatePeerOwners() {
	c.peers.ordered = slices.DeleteFunc(c.peers.ordered, func(known *peer) bool {
		if !known.IsConnected || known.Owner.IsZero() {
			known.Owner = c.findOwner(known.Key)
		}
		if known.IsConnected || !known.Owner.IsZero() {
			return false
		}
		delete(c.peers.byKey, known.Key)
		c.pool.RemovePeer(known.Key)
		c.relay.RemovePeer(known.Key)
		return true
	})
}

// findConnectedPeer returns the peer that holds an authority key, or nil. During a key replacement
// the peer may have authenticated with its operator's other key.
func (c *Controller) findConnectedPeer(authorityKey ledger.PublicKey) *peer {
	if known := c.peers.byKey[authorityKey]; known != nil && known.IsConnected {
		return known
	}
	owner := c.findOwner(authorityKey)
	for _, known := range c.peers.ordered {
		if known.IsConnected && known.Owner == owner {
			return known
		}
	}
	return nil
}
