package node

import (
	"cmp"
	"fmt"
	"maps"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/ledger"
)

// The first byte of a peer message names its recipient.
const (
	kindController byte = iota + 1
	// kindObsolete is ignored. Nodes of the first release send it to announce their snapshots.
	kindObsolete
	kindRelay
)

func (n *node) handlePeerMessage(sender ledger.PublicKey, message []byte) (err error) {
	switch kind, payload := message[0], message[1:]; kind {
	case kindController:
		n.runStep(func() { err = n.controller.HandleMessage(sender, payload) })
	case kindRelay:
		n.runStep(func() { err = n.controller.HandleRelayMessage(sender, payload) })
	case kindObsolete:
	default:
		err = fmt.Errorf("message kind %d is unknown", kind)
	}
	if err != nil {
		n.metrics.malformedMessages.Inc()
	}
	return err
}

func (n *node) handleConnectionChange(key ledger.PublicKey) {
	n.runStep(func() {
		version := n.transport.GetProtocolVersion(key)
		if version == 0 {
			n.controller.HandlePeerDisconnect(key)
			return
		}
		n.metrics.peerConnections.Inc()
		n.controller.HandlePeerConnect(key)
		if version < peer.RelayProtocolVersion {
			n.controller.DisableRelay(key)
		}
	})
}

// updatePeers makes the transport follow the registry. The caller is a step.
func (n *node) updatePeers() {
	// A controller that was given no keys has no identity.
	if identity := cmp.Or(n.controller.GetIdentityKey(), n.keys[0]); identity != n.identity {
		n.identity = identity
		if err := n.transport.SetKey(identity); err != nil {
			n.Logger.Error("changing the peer identity failed", "error", err)
		}
	}
	endpoints := listOperatorEndpoints(n.controller.Chain().State().Signers())
	for _, key := range n.keys {
		delete(endpoints, key.PublicKey())
	}
	if !maps.Equal(endpoints, n.peerEndpoints) {
		n.peerEndpoints = endpoints
		n.transport.SetPeers(endpoints)
	}
}

// listOperatorEndpoints returns the endpoint of each operator's current key, and of each replaced key that
// is still in the active or the pending set.
func listOperatorEndpoints(signers *registry.Registry) map[ledger.PublicKey]string {
	endpoints := make(map[ledger.PublicKey]string, len(signers.Operators()))
	for _, operator := range signers.Operators() {
		if !operator.SigningKey.IsZero() {
			endpoints[operator.SigningKey] = operator.Endpoint
		}
	}
	for _, set := range signers.Sets() {
		for _, member := range set.Members {
			if _, isCurrent := endpoints[member.SigningKey]; isCurrent {
				continue
			}
			if operator, found := signers.FindOperator(member.Owner); found {
				endpoints[member.SigningKey] = operator.Endpoint
			}
		}
	}
	return endpoints
}
