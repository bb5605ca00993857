package simulation

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/ledger"
)

// delayMsMax bounds a one-way delay, except while messages are being lost.
const delayMsMax = 150

// channel delivers inputs to one process in order, as a TCP connection does.
type channel struct {
	lastDeliveryMs uint64
}

func (c *channel) deliverInput(to *process, input func()) {
	c.lastDeliveryMs = max(c.lastDeliveryMs, to.nowMs+to.drawDelayMs())
	to.scheduleAt(c.lastDeliveryMs, func() { to.handleInput(input) })
}

func (s *simulation) drawDelayMs() uint64 {
	if s.drawPercent(s.lossPercent) {
		return s.random.Uint64N(requestTimeoutMs / 2)
	}
	return s.random.Uint64N(delayMsMax)
}

// connection is one process's end of its connection to another node. It outlives reconnections, so
// that the events of an old and a new connection stay in order.
type connection struct {
	inbound channel
	// peer is nil while disconnected. peerKey is the key that it authenticated with.
	peer    *process
	peerKey ledger.PublicKey
}

// updateConnections opens and closes connections to match the running processes and the faults.
func (s *simulation) updateConnections() {
	for _, local := range s.nodes {
		if local.process == nil {
			continue
		}
		local.process.updateStream()
		for _, remote := range s.nodes {
			if remote != local {
				local.process.updateConnection(remote)
			}
		}
	}
}

// updateIdentity authenticates every connection again if the controller now prefers another key.
func (p *process) updateIdentity() {
	if key := p.controller.GetIdentityKey().PublicKey(); key != p.identityKey {
		p.identityKey = key
		p.updateConnections()
	}
}

func (p *process) updateConnection(remote *node) {
	peer := remote.process
	if remote.isPartitioned != p.node.isPartitioned {
		peer = nil
	}
	link := &p.connections[remote.index]
	if link.peer == peer && (peer == nil || link.peerKey == peer.identityKey) {
		return
	}
	if oldKey := link.peerKey; link.peer != nil {
		link.inbound.deliverInput(p, func() { p.controller.HandlePeerDisconnect(oldKey) })
	}
	link.peer = peer
	if peer != nil {
		key := peer.identityKey
		link.peerKey = key
		link.inbound.deliverInput(p, func() { p.controller.HandlePeerConnect(key) })
	}
}

func (p *process) sendMessage(message controller.Message, handleMessage func(*controller.Controller, ledger.PublicKey, []byte) error) {
	p.trace.Write(codec.AppendUint(message.To[:], p.nowMs))
	p.trace.Write(message.Payload)
	for _, link := range p.connections {
		if link.peer == nil || link.peerKey != message.To || p.drawPercent(p.lossPercent) {
			continue
		}
		remoteEnd := &link.peer.connections[p.node.index]
		senderKey := remoteEnd.peerKey
		remoteEnd.inbound.deliverInput(link.peer, func() {
			if err := handleMessage(link.peer.controller, senderKey, message.Payload); err != nil {
				p.reportViolation("node %d sent a malformed message: %v", p.node.index, err)
			}
		})
	}
}
