package simulation

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// delayMsMax bounds a one-way delay, except while messages are being lost.
const delayMsMax = 150

// channel delivers inputs to one process in order, as a TCP connection does.
type channel struct {
	lastDeliveryMs uint64
}

func (c *channel) deliverInput(to *process, arrivalMs uint64, input func()) {
	c.lastDeliveryMs = max(c.lastDeliveryMs, arrivalMs)
	to.scheduleAt(c.lastDeliveryMs, func() { to.handleInput(input) })
}

// uplink is a machine's link of 100 Mbit/s, or 1 Gbit/s in the fast profile, which sends in first-in, first-out order.
type uplink struct{ idleAtUs uint64 }

// transmitBytes returns the time at which the last of sizeBytes has been sent.
func (s *simulation) transmitBytes(link *uplink, sizeBytes int) (sentAtMs uint64) {
	bitsPerUs := uint64(100)
	if s.regions != nil {
		bitsPerUs = 1_000
	}
	link.idleAtUs = max(link.idleAtUs, s.nowMs*1000) + uint64(sizeBytes)*8/bitsPerUs
	return link.idleAtUs / 1000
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
	// peer is nil while disconnected. peerKey is the key that it authenticated with, and localKey the own one.
	// A change of either closes both ends.
	peer              *process
	peerKey, localKey ledger.PublicKey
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
	if key := p.controller.GetActiveKey().PublicKey(); key != p.identityKey {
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
	if link.peer == peer && (peer == nil || (link.peerKey == peer.identityKey && link.localKey == p.identityKey)) {
		return
	}
	if oldKey := link.peerKey; link.peer != nil {
		link.inbound.deliverInput(p, p.nowMs+p.drawPeerDelayMs(remote), func() {
			p.controller.HandlePeerDisconnect(oldKey)
			p.engine.SetConnected(oldKey, false)
		})
	}
	link.peer = peer
	if peer != nil {
		key := peer.identityKey
		link.peerKey, link.localKey = key, p.identityKey
		link.inbound.deliverInput(p, p.nowMs+p.drawPeerDelayMs(remote), func() {
			p.controller.HandlePeerConnect(key)
			p.engine.SetConnected(key, true)
		})
	}
}

type messageHandler = func(from ledger.PublicKey, payload []byte) error

func (p *process) sendMessage(to ledger.PublicKey, payload []byte, getHandler func(*process) messageHandler) {
	p.trace.Write(codec.AppendUint(to[:], p.nowMs))
	p.trace.Write(payload)
	for _, link := range p.connections {
		if link.peer == nil || link.peerKey != to || p.drawPercent(p.lossPercent) {
			continue
		}
		remoteEnd := &link.peer.connections[p.node.index]
		senderKey := remoteEnd.peerKey
		remoteEnd.inbound.deliverInput(link.peer, p.transmitBytes(&p.uplink, len(payload))+p.drawPeerDelayMs(link.peer.node), func() {
			if err := getHandler(link.peer)(senderKey, payload); err != nil {
				p.reportViolation("node %d sent a malformed message: %v", p.node.index, err)
			}
		})
	}
}
