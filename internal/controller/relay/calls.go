package relay

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// callTimeoutMs bounds the wait for a source's reply.
	callTimeoutMs = 2_000
	// hopsMax ends a call that circles among nodes that are each other's source.
	hopsMax = 8
	// fallbackPeerCount is the number of peers that get an urgent call whose direct route has failed.
	fallbackPeerCount = 4
)

// Request is a submission of Transactions or, if there are none, a query for the account at Address.
type Request struct {
	Transactions []*ledger.SignedTransaction
	Address      ledger.Address
	// IsUrgent sends the request to peers as soon as the direct route fails, although no peer is ahead of it yet.
	IsUrgent bool
	// IsAnonymous marks a peer's submission that must not carry the node's credential.
	IsAnonymous bool
}

// Reply is the ledger's answer to a Request. The zero value means that there was none.
type Reply struct {
	// Results, unless nil, has one entry for each transaction. From a peer, an entry has only its code.
	Results []ledger.SubmitResult
	// Account, from a peer, has only its sequence numbers, its authority version and its height.
	Account *ledger.Account
}

// Call is a Request on its way to the ledger, directly and perhaps also through a peer.
type Call struct {
	Request
	id       uint64
	hopCount uint8
	// requester is the peer that sent the call, or nil for an own call.
	requester *peer
	// handleReply is nil once it has been called.
	handleReply  func(Reply)
	isDirectOpen bool
	// isRelayed is set once the call has been sent to peers. The replies of via are awaited until deadlineMs.
	isRelayed  bool
	via        []*peer
	deadlineMs uint64
}

// StartCall sends request to the ledger. handleReply is called once, with the first answer by any route.
func (r *Relay) StartCall(request Request, handleReply func(Reply)) {
	r.startCall(request, 0, handleReply)
}

func (r *Relay) startCall(request Request, hopCount uint8, handleReply func(Reply)) *Call {
	call := r.addCall(request, handleReply)
	call.hopCount, call.isDirectOpen = hopCount, true
	r.output.Calls = append(r.output.Calls, call)
	return call
}

func (r *Relay) addCall(request Request, handleReply func(Reply)) *Call {
	r.lastCallID++
	call := &Call{Request: request, id: r.lastCallID, handleReply: handleReply}
	r.calls = append(r.calls, call)
	return call
}

// FindAccountQuery returns the query for address that an answer of the ledger, or else a failure, belongs
// to. Queries for one account are interchangeable, so an answer goes to one that still needs it.
func (r *Relay) FindAccountQuery(address ledger.Address, isAnswer bool) (found *Call) {
	for _, call := range r.calls {
		if !call.isDirectOpen || len(call.Transactions) > 0 || call.Address != address {
			continue
		}
		if !isAnswer || call.handleReply != nil {
			return call
		}
		found = call
	}
	return found
}

// HandleDirectReply reports the outcome of the direct route.
func (c *Call) HandleDirectReply(reply Reply) {
	c.isDirectOpen = false
	if c.isAnsweredBy(reply) || (!c.isRelayed && !c.IsUrgent) {
		c.finishCall(reply)
	}
}

func (c *Call) isAnsweredBy(reply Reply) bool {
	if len(c.Transactions) == 0 {
		return reply.Account != nil
	}
	return len(reply.Results) == len(c.Transactions)
}

func (c *Call) finishCall(reply Reply) {
	handleReply := c.handleReply
	c.handleReply = nil
	if !c.isAnsweredBy(reply) {
		reply = Reply{}
	}
	if handleReply != nil {
		handleReply(reply)
	}
}

// ExpireCalls fails the calls whose peers have not replied in time, and those that have no route left.
func (r *Relay) ExpireCalls() {
	r.updateSource()
	for _, call := range r.calls {
		switch {
		case call.handleReply == nil:
		case call.isRelayed && r.host.GetTimeMs() >= call.deadlineMs:
			if slices.Contains(call.via, r.source) {
				r.AbandonSource()
			}
			call.finishCall(Reply{})
		case !call.isRelayed && !call.isDirectOpen && r.source == nil:
			r.fallBackToPeers(call)
		}
	}
}

func (r *Relay) fallBackToPeers(call *Call) {
	if via := r.selectIntermediaries(fallbackPeerCount, nil); call.IsUrgent && len(via) > 0 {
		r.relayCall(call, hopsMax, via...)
	} else {
		call.finishCall(Reply{})
	}
}

// updateCalls sends the unanswered calls to the source, if there is one. That includes the
// calls that were already waiting on a silent link.
func (r *Relay) updateCalls() {
	r.calls = slices.DeleteFunc(r.calls, func(call *Call) bool { return call.handleReply == nil && !call.isDirectOpen })
	for _, call := range r.calls {
		switch {
		case call.handleReply == nil:
		case call.isRelayed:
			r.scheduleWake(call.deadlineMs)
		case r.source != nil && call.hopCount < hopsMax:
			r.relayCall(call, call.hopCount+1, r.selectNextHops(call)...)
			r.copyPost(call)
		}
	}
}

func (r *Relay) relayCall(call *Call, hopCount uint8, via ...*peer) {
	call.isRelayed, call.via, call.deadlineMs = true, via, r.host.GetTimeMs()+callTimeoutMs
	r.scheduleWake(call.deadlineMs)
	for _, recipient := range via {
		r.counters.CallsRelayed++
		r.sendMessage(recipient, &callRequest{Request: call.Request, id: call.id, hopCount: hopCount})
	}
}

// copyPost also sends a call that posts the node's own signatures to the intermediaries, because a source
// can report a submission as accepted and drop it. They do not forward the copy, and their replies are ignored.
func (r *Relay) copyPost(call *Call) {
	if call.hopCount > 0 || len(call.Transactions) == 0 || call.Transactions[0].Transaction.Lane != protocol.LaneSignatures {
		return
	}
	for _, intermediary := range r.selectIntermediaries(intermediaryCount, r.source) {
		r.sendMessage(intermediary, &callRequest{Request: call.Request, id: call.id, hopCount: hopsMax})
	}
}

// SubmitThroughUnelectedPeers asks the next unelected peers for the account at address, and sends each the
// transaction that signTransaction returns for its answer, unless that is nil. Such a peer may have replaced a lost
// key just now. Nothing waits for these calls or depends on them, so a faulty peer delays nothing.
func (r *Relay) SubmitThroughUnelectedPeers(address ledger.Address, signTransaction func(*ledger.Account) *ledger.SignedTransaction) {
	for _, recipient := range r.selectPeers(fallbackPeerCount, func(candidate *peer) bool { return !r.host.IsElected(candidate.key) }) {
		call := r.addCall(Request{Address: address}, func(reply Reply) {
			if reply.Account == nil {
				return
			}
			if signed := signTransaction(reply.Account); signed != nil {
				r.sendMessage(recipient, &callRequest{Request: Request{Transactions: []*ledger.SignedTransaction{signed}}, hopCount: hopsMax})
			}
		})
		r.relayCall(call, hopsMax, recipient)
	}
}

func (r *Relay) receiveReply(from *peer, reply *callReply) {
	for _, call := range r.calls {
		if call.id == reply.id && call.removeVia(from) && (len(call.via) == 0 || call.isAnsweredBy(reply.Reply)) {
			call.finishCall(reply.Reply)
		}
	}
}

// removeVia stops waiting for a reply of sender, and reports whether one was awaited.
func (c *Call) removeVia(sender *peer) bool {
	index := slices.Index(c.via, sender)
	if index >= 0 {
		c.via = slices.Delete(c.via, index, index+1)
	}
	return index >= 0
}

// serveCall makes a peer's call if it concerns settlement. The ledger verifies the signatures.
func (r *Relay) serveCall(from *peer, request *callRequest, sizeBytes int) {
	if !r.chargeCall(from, sizeBytes) {
		r.counters.RequestsDropped++
		return
	}
	sendReply := func(reply Reply) {
		r.sendMessage(from, &callReply{Reply: reply, id: request.id})
	}
	isServed := len(request.Transactions) > 0 || r.host.IsServed(request.Address)
	for _, signed := range request.Transactions {
		isServed = isServed && r.host.IsServed(signed.Transaction.Sender)
	}
	if isServed {
		request.IsAnonymous = len(request.Transactions) > 0 && !r.chargePrecedence(from, sizeBytes)
		r.startCall(request.Request, request.hopCount, sendReply).requester = from
	} else {
		sendReply(Reply{})
	}
}
