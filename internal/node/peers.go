package node

import (
	"cmp"
	"fmt"
	"maps"
	"net"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/controller/relay"
	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/ledger"
)

func (r *stepRunner) handlePeerMessage(sender ledger.PublicKey, message []byte) (err error) {
	switch kind, payload := message[0], message[1:]; kind {
	case peer.KindController:
		r.runStep(func() { err = r.controller.HandleMessage(sender, payload) })
	case peer.KindRelay:
		r.runStep(func() { err = r.controller.HandleRelayMessage(sender, payload) })
	case peer.KindDistance:
		r.runStep(func() { err = r.controller.HandleDistanceMessage(sender, payload) })
	case peer.KindDelivery:
		err = r.follower.HandlePeerMessage(sender, payload)
	case peer.KindResumption:
		err = r.handleResumptionMessage(sender, payload)
	default:
		err = fmt.Errorf("message kind %d is unknown", kind)
	}
	if err != nil {
		r.metrics.malformedMessages.Inc()
	}
	return err
}

func (r *stepRunner) handleConnectionChange(key ledger.PublicKey) {
	r.runStep(func() {
		version := r.transport.GetProtocolVersion(key)
		r.follower.SetPeerConnected(key, version != 0)
		if version == 0 {
			r.controller.HandlePeerDisconnect(key)
			return
		}
		r.metrics.peerConnections.Inc()
		r.controller.HandlePeerConnect(key)
	})
}

// updatePeers makes the follower and the transport follow the registry. The caller is a step.
func (r *stepRunner) updatePeers() {
	r.follower.SetView(r.controller.GetDeliveryView())
	// A controller that was given no keys has no identity.
	if identity := cmp.Or(r.controller.GetActiveKey(), r.keys[0]); identity != r.identity {
		r.identity = identity
		if err := r.transport.SetKey(identity); err != nil {
			r.Logger.Error("changing the peer identity failed", "error", err)
		}
	}
	if r.Config.IsGateway {
		return // No operator would accept its connections.
	}
	endpoints := listOperatorEndpoints(r.controller.Chain().State().Signers())
	for _, key := range r.keys {
		delete(endpoints, key.PublicKey())
	}
	if !maps.Equal(endpoints, r.peerEndpoints) {
		r.peerEndpoints = endpoints
		r.transport.SetPeers(endpoints)
	}
}

// listOperatorEndpoints returns the endpoint of each operator's current key, and of each replaced key and each
// substitute of the active or a pending set.
func listOperatorEndpoints(signers *registry.Registry) map[ledger.PublicKey]string {
	endpoints := make(map[ledger.PublicKey]string, len(signers.Operators()))
	for _, operator := range signers.Operators() {
		if !operator.SigningKey.IsZero() {
			endpoints[operator.SigningKey] = operator.Endpoint
		}
	}
	for _, set := range signers.Sets() {
		for _, member := range set.ListKeyHolders() {
			for _, key := range signers.ListOperatorKeys(member) {
				if _, isListed := endpoints[key]; isListed {
					continue
				}
				if operator, found := signers.FindOperatorByKey(key); found {
					endpoints[key] = operator.Endpoint
				}
			}
		}
	}
	return endpoints
}

func (r *stepRunner) createTransport(serveStream func(ledger.PublicKey, net.Conn)) (peer.Network, error) {
	return r.Environment.NewPeerNetwork(r.keys[0], peer.Config{
		GenesisHash:            r.genesisHash,
		MessageBytesMax:        1 + max(controller.MessageBytesMax, relay.MessageBytesMax, delivery.MessageBytesMax, resumption.MessageBytesMax),
		Logger:                 r.Logger,
		HandleConnectionChange: r.handleConnectionChange,
		HandleMessage:          r.handlePeerMessage,
		HandleStream:           serveStream,
	})
}
