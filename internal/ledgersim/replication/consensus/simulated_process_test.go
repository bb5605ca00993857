package consensus_test

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

const readIntervalTicks = 4

// process drives a Storage and its Nodes as package replication does.
type process struct {
	*replica
	log                          *store.RaftLog
	storage                      *consensus.Storage
	node                         *consensus.Node // It is nil while the process joins.
	pausedUntilMs                int
	tickCount                    int
	joinCoroutine, planCoroutine coroutine
	joinErr                      error
	// isPlanning is set during planCoroutine, and plannedChange is its result until it is proposed.
	isPlanning    bool
	plannedChange *consensus.Change

	appends, applies writeQueue
	// publishedCounts holds len(published) at the time of each read request, by the read's id less 1.
	publishedCounts []int
	// proposalTerm is the term of the unapplied proposal or 0, and onApplied receives that proposal's position.
	proposalTerm   uint64
	onApplied      func(store.Position)
	barrierReplies []func(store.Position)
	nextBlockMs    int
	// applyDelayMs is the age of the head when this process applied it.
	applyDelayMs int
}

// writeQueue orders the writes of one kind.
type writeQueue struct{ messages []*raftpb.Message }

// runTask drops task if the process has ended, and postpones it during a pause.
func (p *process) runTask(task func()) {
	switch {
	case p.process != p:
	case p.nowMs < p.pausedUntilMs:
		p.scheduleTask(p.pausedUntilMs-p.nowMs, task)
	default:
		task()
	}
}

func (p *process) scheduleTask(delayMs int, task func()) {
	p.scheduleEvent(delayMs, func() { p.runTask(task) })
}

func (p *process) handleTick() {
	p.scheduleTask(tickMs, p.handleTick)
	if p.node == nil {
		return
	}
	if p.tickCount++; p.tickCount%readIntervalTicks == 0 {
		p.publishedCounts = append(p.publishedCounts, len(p.published))
		p.node.RequestRead(uint64(len(p.publishedCounts)))
	}
	if p.tickCount%consensus.ElectionTicks == 0 && p.suggestLeaders != nil {
		p.node.SuggestLeaders(p.suggestLeaders(p.replica))
	}
	p.pursueGoal()
	p.proposeIfDue()
	p.node.SetPaths(p.measurePaths())
	p.finishStep(p.node.Tick())
}

func (r *replica) measurePaths() (paths consensus.Paths) {
	for index, other := range r.replicas {
		roundTrip := 2 * time.Duration(r.delayMs[r.index][index]) * time.Millisecond
		isAnswering := other != r && r.process.getMembers().IsVoter(index) && other.process != nil && !r.isCut[r.index][index] && !r.isCut[index][r.index]
		paths[index] = consensus.Path{IsAnswering: isAnswering, RoundTripMin: roundTrip, RoundTripPeak: roundTrip}
	}
	return paths
}

func (p *process) receiveMessage(message *raftpb.Message) {
	if p.node != nil {
		p.finishStep(p.node.Step(message))
	}
}

// getLeaderTerm returns 0 unless the process serves as the leader.
func (p *process) getLeaderTerm() uint64 {
	if p.node != nil {
		if contact, found := p.node.GetContact(); found && contact.LeaderIndex == p.index {
			return contact.Term
		}
	}
	return 0
}

func (p *process) proposeIfDue() {
	const resubmissionDelayMs = 800
	var command []byte
	term := p.getLeaderTerm()
	switch {
	case term == 0:
		p.barrierReplies, p.nextBlockMs = nil, p.nowMs+min(resubmissionDelayMs, p.blockIntervalMs/2)
		return
	case term == p.proposalTerm:
		return
	case len(p.barrierReplies) > 0:
		p.onApplied, p.barrierReplies = p.barrierReplies[0], p.barrierReplies[1:]
	case p.plannedChange != nil:
		change := p.plannedChange
		p.proposalTerm, p.plannedChange, p.onApplied = term, nil, func(store.Position) {}
		require.NoError(p.t, p.node.ProposeChange(term, change))
		return
	case p.nowMs >= p.nextBlockMs:
		command = fmt.Append(nil, max(0, p.random.IntN(8)-5), consensus.GetEpoch(term), p.nowMs, p.index)
		p.onApplied, p.nextBlockMs = func(store.Position) {}, p.nowMs+p.blockIntervalMs
	default:
		return
	}
	p.proposalTerm = term
	require.NoError(p.t, p.node.Propose(term, command))
}

// finishStep handles the result of a call of the Node or the Storage.
func (p *process) finishStep(err error) {
	if rejoin, found := errors.AsType[*consensus.RejoinError](err); found {
		p.logEvent("replica %d joins again: %v", p.index, rejoin)
		p.node.Stop()
		p.node, p.appends, p.applies, p.proposalTerm = nil, writeQueue{}, writeQueue{}, 0
		p.startJoin(rejoin)
		return
	}
	if errors.Is(err, errCrash) || (p.isMajorityRestored && errors.Is(err, consensus.ErrDiverged)) {
		p.killProcess()
		p.mayResumeAlone = false // The interrupted write may have replaced the watermark's entry.
		return
	}
	require.NoError(p.t, err)
	ready := p.node.TakeReady()
	p.queueWrites(&p.appends, ready.Appends, p.storage.SaveLog)
	p.queueWrites(&p.applies, ready.Applies, p.storage.ApplyEntries)
	for _, message := range ready.Messages {
		p.logEvent("replica %d sends %s of term %d to %d", p.index, message.GetType(), message.GetTerm(), message.GetTo()-1)
		p.checkMessage(message)
		p.sendMessage(message)
	}
	if contact, _ := p.node.GetContact(); contact.ConfirmedReadID > 0 && *checksCauses && !p.isMajorityRestored {
		if expected := p.publishedCounts[contact.ConfirmedReadID-1]; len(p.disk.chain) < expected {
			p.t.Fatalf("stale read: replica %d has %d blocks, expected %d", p.index, len(p.disk.chain), expected)
		}
	}
}

// queueWrites completes one write of queue, the oldest, for each of messages.
func (p *process) queueWrites(queue *writeQueue, messages []*raftpb.Message, write func(*raftpb.Message) ([]*raftpb.Message, error)) {
	node := p.node
	queue.messages = append(queue.messages, messages...)
	for range messages {
		p.scheduleTask(1+p.syncDelayMs+p.random.IntN(p.syncMsMax), func() {
			if p.node != node {
				return
			}
			responses, err := write(queue.messages[0])
			queue.messages = queue.messages[1:]
			if err == nil {
				node.CompleteWrite(responses)
			}
			p.finishStep(err)
		})
	}
}

// checkMessage requires that the watermark covers each vote and acknowledgement before it is sent.
func (p *process) checkMessage(message *raftpb.Message) {
	term, saved := message.GetTerm(), p.watermark
	switch kind := message.GetType(); {
	case message.GetReject() || !*checksCauses:
	case kind == raftpb.MsgHeartbeat:
		p.recordLeader(term, p.index)
	case kind == raftpb.MsgAppResp && saved.Term <= term && saved.Last.Index < message.GetIndex():
		p.t.Fatalf("unsaved acknowledgement: replica %d sent %v with watermark %+v", p.index, message, saved)
	case kind == raftpb.MsgVoteResp:
		if saved.Term < term || (saved.Term == term && saved.Vote != message.GetTo()) {
			p.t.Fatalf("unsaved vote: replica %d sent %v with watermark %+v", p.index, message, saved)
		}
		if previous, found := p.votes[term]; found && previous != message.GetTo() {
			p.t.Fatalf("second vote: replica %d voted for ids %d and %d in term %d", p.index, previous, message.GetTo(), term)
		}
		if p.votes == nil {
			p.votes = map[uint64]uint64{}
		}
		p.votes[term] = message.GetTo()
	}
}

func (p *process) LoadPosition() (store.Position, error) {
	return p.disk.chain[len(p.disk.chain)-1].position, nil
}

func (p *process) LoadMembers() (consensus.Members, error) { return p.disk.getMembers(), nil }

func (p *process) ApplyMembers(members consensus.Members) error {
	p.logEvent("replica %d applies %+v", p.index, members)
	return p.applyEntry(members.Position, nil, members)
}

func (p *process) ApplyCommand(position store.Position, command []byte) error {
	return p.applyEntry(position, command, p.disk.getMembers())
}

func (p *process) applyEntry(position store.Position, command []byte, members consensus.Members) error {
	if err := p.passCrashPoint(); err != nil {
		return err
	}
	require.Equal(p.t, uint64(len(p.disk.chain)+1), position.Index)
	parent := p.disk.getHead()
	applied := block{position, string(command), parent.applyCommand(command), members}
	p.disk.chain = append(p.disk.chain, applied)
	p.recordPublication(p.index, applied)
	p.applyDelayMs = p.nowMs - int(applied.head.TimestampMs)
	p.publishHead(p.replica, parent, applied.head)
	if p.proposalTerm == position.Term {
		p.proposalTerm = 0
		p.onApplied(position)
	}
	return nil
}
