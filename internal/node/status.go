package node

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/server"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// statusPublisher keeps copies of the controller's status that the API and the metrics read without a lock.
// Only a step may call its publish methods.
type statusPublisher struct {
	*process
	isLedgerUnreachable func() bool
	getEndpointHeight   func() uint64
	getDeliveryDelay    func() time.Duration
	// hasFrozenState is set, before the first step, if the chain is the one that was saved with savedHalt.
	hasFrozenState bool
	// These handlers run inside a step, so they must not wait.
	handleMissingHeaders func()
	handleLedgerHeight   func(controller.Status)
	handleHalt           func(*server.NodeStatus, *replay.Chain)

	status        atomic.Pointer[server.NodeStatus]
	counters      atomic.Pointer[controller.Counters]
	attestor      atomic.Pointer[controller.Attestor]
	openCallCount atomic.Uint64
	// haltWithOutflow replaces the halt in status once custody has sent something after a halt for an upgrade.
	haltWithOutflow atomic.Pointer[api.Halt]
	// publishedStatus is what status was derived from.
	publishedStatus controller.Status
	conditions      conditionLog
	hasBeenLive     bool
}

// peerRefreshDelay lets the messages of one block share one copy of the peers' statuses.
const peerRefreshDelay = 250 * time.Millisecond

func (p *statusPublisher) publishInitialStatus() {
	p.counters.Store(new(controller.Counters))
	p.attestor.Store(new(controller.Attestor))
	status := server.NodeStatus{State: api.StateSyncing, SigningKey: p.keys[0].PublicKey(), Detail: "loading the state"}
	if p.savedHalt != nil {
		status.Halt = &p.savedHalt.Halt
	}
	p.status.Store(&status)
}

// publishStatus makes the result of a step visible, and wakes the tasks that depend on it.
func (p *statusPublisher) publishStatus(source *controller.Controller, identity *ledger.PrivateKey) {
	p.openCallCount.Store(source.GetOpenCallCount())
	previous, current := p.publishedStatus, source.GetStatus()
	if current == previous {
		return
	}
	p.publishedStatus = current
	p.hasBeenLive = p.hasBeenLive || current.State == controller.Live
	p.attestor.Store(new(source.GetAttestor()))
	status := p.describeStatus(source, identity)
	if signers, key := source.Chain().State().Signers(), status.SigningKey; status.State == api.StateLive {
		// The first request does the work, which keeps it off the signing path.
		status.SummarizeProposals = sync.OnceValue(func() api.ProposalSummary { return render.SummarizeProposals(signers, key) })
	}
	if p.status.Swap(status).State != status.State {
		p.reportStateChange(status, source.Chain())
	}
	if status.State == api.StateLive {
		p.conditions.logChanges(p.Logger.With("height", current.Head.Height), status.Settlement, source.Chain().State().Signers().Active())
	}
	if current.DisputedHeight > previous.DisputedHeight {
		p.Logger.Error("a majority below the threshold attests another state, but the replay confirms this node's", "height", current.DisputedHeight)
	}
	if current.MissingHeaders != previous.MissingHeaders {
		p.handleMissingHeaders()
	}
	if current.LedgerHeight != previous.LedgerHeight {
		p.handleLedgerHeight(current)
	}
}

func (p *statusPublisher) describeStatus(source *controller.Controller, identity *ledger.PrivateKey) *server.NodeStatus {
	status, current := p.GetStatus(), p.publishedStatus
	status.State = api.NodeState(current.State)
	status.Signing = false
	status.Settlement = source.GetSettlement()
	status.ChainSettlement = new(source.GetChainSettlement())
	status.Head = current.Head
	status.SignedHead = nil
	if heads := source.GetHeads(); len(heads.Headers) > 0 && heads.GetLast().Height == current.Head.Height {
		status.SignedHead = heads.Headers[len(heads.Headers)-1]
	}
	status.Final = current.Final
	status.Catalog = source.Chain().State().Catalog()
	status.LedgerHeight = current.LedgerHeight
	status.IsRelayed = current.IsRelayed
	status.IsReplayOnly = current.IsReplayOnly
	status.UpdateCatchingUp()
	signers := source.Chain().State().Signers()
	switch {
	case p.savedHalt != nil:
		status.State, status.Halt, status.Detail = api.StateHalted, &p.savedHalt.Halt, p.savedHalt.Halt.Detail
		status.Settlement, status.ChainSettlement = source.GetHaltedSettlement(), nil
		switch {
		case p.hasFrozenState && current.Head.Height == p.savedHalt.HeadHeight:
		case p.hasLostFrozenState():
			status.State, status.Detail = api.StateSyncing, "the node has halted without saving its state, and a replay may follow the other branch"
			status.LacksFrozenState = true
		case current.Halt == nil && (current.IsReplaying || current.Head.Height < p.savedHalt.HeadHeight):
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
	case current.State == controller.Live && status.Settlement.State == "": // It signs meanwhile.
		status.State, status.Detail = api.StateSyncing, "a batch is late; waiting for the blocks that tell a stall from a fork"
	case current.IsReplayOnly:
		status.Detail = protocol.CheckSignedRules(signers.Parameters()[protocol.RulesVersion]).Error()
	default:
		status.Signing, status.Detail = p.describeMembership(signers, identity)
		if current.DisputedHeight != 0 {
			status.Detail = fmt.Sprintf("a majority below the threshold attests another state at height %d", current.DisputedHeight)
		}
	}
	return &status
}

// hasLostFrozenState reports whether nothing can restore the state at savedHalt.
func (p *statusPublisher) hasLostFrozenState() bool {
	return p.savedHalt != nil && !p.hasFrozenState && p.savedHalt.Halt.Cause == string(controller.HaltFinalFork)
}

func (p *statusPublisher) isHaltedByFinalFork() bool {
	halt := p.status.Load().Halt
	return halt != nil && halt.Cause == string(controller.HaltFinalFork)
}

func (p *statusPublisher) describeMembership(signers *registry.Registry, identity *ledger.PrivateKey) (isSigning bool, detail string) {
	for _, key := range p.keys {
		for _, set := range signers.Sets() {
			if _, isMember := set.Authority.FindSeat(key.PublicKey(), signers.Substitutes()); isMember {
				return true, ""
			}
		}
	}
	if operator, found := signers.FindOperatorByKey(identity.PublicKey()); found {
		return false, fmt.Sprintf("the signing key is not in the custody authority; its operator's standing is %s", signers.GetStatus(operator))
	}
	return false, "no operator has registered the signing key"
}

func (p *statusPublisher) reportStateChange(status *server.NodeStatus, chain *replay.Chain) {
	if status.State != api.StateHalted {
		p.Logger.Info("state changed", "state", status.State, "height", status.Head.Height, "signing", status.Signing)
		if status.State == api.StateLive && status.IsReplayOnly {
			p.Logger.Error("this node serves only reads", "detail", status.Detail)
		}
		return
	}
	p.Logger.Error("halted", "cause", status.Halt.Cause, "height", status.Halt.Height, "detail", status.Halt.Detail)
	p.handleHalt(status, chain)
}

func (p *statusPublisher) publishPeers(source *controller.Controller) {
	peers, status := source.ListPeers(), *p.status.Load()
	status.Peers = make(map[ledger.PublicKey]server.PeerStatus, len(peers))
	for _, peer := range peers {
		status.Peers[peer.Key] = server.PeerStatus{
			Connected: peer.IsConnected, AttestedHeight: peer.ComparedHeight, Agrees: peer.Agreement != controller.Disagrees,
		}
	}
	p.status.Store(&status)
	p.counters.Store(new(source.GetCounters()))
}

// GetStatus implements server.Backend.
func (p *statusPublisher) GetStatus() server.NodeStatus {
	status := *p.status.Load()
	status.IsLedgerUnreachable = p.isLedgerUnreachable()
	status.IsFinalUnconfirmed = p.getEndpointHeight() < status.Final.Height
	if delay, settlement := p.getDeliveryDelay(), &status.Settlement; delay > 0 && status.State == api.StateLive {
		settlement.DeliveryLate = true
		settlement.Detail = strings.TrimPrefix(fmt.Sprintf("%s; block delivery to this node takes %.1f s", settlement.Detail, delay.Seconds()), "; ")
	}
	if halt := p.haltWithOutflow.Load(); halt != nil {
		status.Halt, status.Detail = halt, halt.Detail
	}
	return status
}

// SignCheckpoint implements server.Backend.
func (p *statusPublisher) SignCheckpoint(checkpoint protocol.Checkpoint) (protocol.Attestation, bool) {
	return p.attestor.Load().SignCheckpoint(checkpoint)
}
