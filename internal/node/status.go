package node

import (
	"fmt"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/node/server"
	"github.com/kaldera-market/kaldera/ledger"
)

// peerRefreshDelay lets the messages of one block share one copy of the peers' statuses.
const peerRefreshDelay = 250 * time.Millisecond

func (n *node) getControllerStatus() controller.Status {
	n.stepMutex.Lock()
	defer n.stepMutex.Unlock()
	return n.controller.GetStatus()
}

func (n *node) publishInitialStatus() {
	n.counters.Store(new(controller.Counters))
	n.attestor.Store(new(controller.Attestor))
	status := server.NodeStatus{State: api.StateSyncing, SigningKey: n.keys[0].PublicKey(), Detail: "loading the state"}
	if n.savedHalt != nil {
		status.Halt = &n.savedHalt.Halt
	}
	n.status.Store(&status)
}

// publishStatus makes the result of a step visible, and wakes the tasks that depend on it.
func (n *node) publishStatus() {
	if !n.isPeerRefreshScheduled {
		n.isPeerRefreshScheduled = true
		time.AfterFunc(peerRefreshDelay, n.publishPeers)
	}
	previous, current := n.publishedStatus, n.controller.GetStatus()
	if current == previous {
		return
	}
	n.publishedStatus = current
	n.attestor.Store(new(n.controller.GetAttestor()))
	status := n.describeStatus(current)
	if n.status.Swap(status).State != status.State {
		n.reportStateChange(status)
	}
	if current.LedgerHeight != previous.LedgerHeight {
		n.prices.reloadSignal.Send()
		if n.isFarBehind(current) {
			n.lagSignal.Send()
		}
	}
}

func (n *node) describeStatus(current controller.Status) *server.NodeStatus {
	status := n.GetStatus()
	status.State = api.NodeState(current.State)
	status.Signing = false
	status.Settlement = n.controller.GetSettlement()
	status.Head = current.Head
	status.Final = current.Final
	status.LedgerHeight = current.LedgerHeight
	status.IsRelayed = current.IsCutOff
	signers := n.controller.Chain().State().Signers()
	switch {
	case n.savedHalt != nil:
		status.State, status.Halt, status.Detail = api.StateHalted, &n.savedHalt.Halt, n.savedHalt.Halt.Detail
		if current.Halt == nil && (current.IsReplaying || current.Head.Height < n.savedHalt.HeadHeight) {
			status.State, status.Detail = api.StateSyncing, "replaying to the height at which the node halted"
		}
	case current.Halt != nil:
		status.Halt, status.Detail = describeHalt(current.Halt, signers), current.Halt.Message
	case current.IsReplaying:
		status.Detail = "replaying to check a mismatch"
	case current.State == controller.Syncing && current.LedgerHeight == 0:
		status.Detail = "waiting for the ledger"
	case current.State == controller.Syncing:
		status.Detail = fmt.Sprintf("catching up with the ledger at height %d", current.LedgerHeight)
	default:
		status.Signing, status.Detail = n.describeMembership(signers)
	}
	return &status
}

func (n *node) describeMembership(signers *registry.Registry) (isSigning bool, detail string) {
	for _, key := range n.keys {
		for _, set := range signers.Sets() {
			if _, isMember := set.Authority.FindKey(key.PublicKey()); isMember {
				return true, ""
			}
		}
	}
	if operator, found := signers.FindOperatorByKey(n.identity.PublicKey()); found {
		return false, fmt.Sprintf("the signing key is not in the custody authority; its operator's standing is %s", signers.GetStanding(operator))
	}
	return false, "no operator has registered the signing key"
}

func (n *node) reportStateChange(status *server.NodeStatus) {
	if status.State != api.StateHalted {
		n.Logger.Info("state changed", "state", status.State, "height", status.Head.Height, "signing", status.Signing)
		return
	}
	n.Logger.Error("halted", "cause", status.Halt.Cause, "height", status.Halt.Height, "detail", status.Halt.Detail)
	n.handleHalt(status)
}

func (n *node) publishPeers() {
	n.stepMutex.Lock()
	defer n.stepMutex.Unlock()
	n.isPeerRefreshScheduled = false
	peers, status := n.controller.ListPeers(), n.GetStatus()
	status.Peers = make(map[ledger.PublicKey]server.PeerStatus, len(peers))
	for _, peer := range peers {
		status.Peers[peer.Key] = server.PeerStatus{
			Connected: peer.IsConnected, AttestedHeight: peer.ComparedHeight, Agrees: peer.Agreement != controller.Disagrees,
		}
	}
	n.status.Store(&status)
	n.counters.Store(new(n.controller.GetCounters()))
}
