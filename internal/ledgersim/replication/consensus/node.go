package consensus

import (
	"errors"
	"fmt"
	"io"
	"log"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
)

const (
	heartbeatTicks = 2
	// commitTicksMax ends the Node of a leader whose disk hangs, since it would still send heartbeats.
	commitTicksMax = 600
	// leaderlessTicksMax ends a Node without a leader, so that Join finds out whether its group still has a majority.
	leaderlessTicksMax = 6 * ElectionTicks
	// A Node that follows such an end waits up to leaderlessJitterTicksMax longer. Join waits for the replicas that are down, so with
	// a fixed period the others could take turns outside Raft, and never hold an election together.
	leaderlessJitterTicksMax = 3 * ElectionTicks

	appendBytesMax      = 1 << 20
	inflightMessagesMax = 64
	inflightBytesMax    = 64 << 20
)

// RejoinError ends a Node. The replica continues with Storage.Join and a new Node.
type RejoinError struct {
	reason string
	// sourceID, unless 0, is the Raft id of a replica whose state must be copied.
	sourceID     uint64
	isRolledBack bool
	isLeaderless bool
	// IsRemoved is set if the replica has applied its own removal.
	IsRemoved bool
}

func (e *RejoinError) Error() string { return e.reason }

// Ready is the work that a Node asks of its driver.
type Ready struct {
	// Messages go to other replicas, and may be lost or reordered. They share no mutable memory with the log.
	Messages []*raftpb.Message
	// Appends go to Storage.SaveLog and Applies to Storage.ApplyEntries, each in order.
	Appends, Applies []*raftpb.Message
}

// Node is one run of Raft on a confirmed Storage. It never waits for the disk or the network, so a large block
// delays no heartbeat. It is not safe for concurrent use.
type Node struct {
	storage *Storage
	raft    *raft.RawNode
	ready   Ready
	applied store.Position
	// members is the membership at applied.
	members    Members
	reads      readTracker
	tieBreaker tieBreaker
	appendGate appendGate
	// isCommitting is set while this leader has an unapplied entry, and commitTicks is that entry's age.
	isCommitting    bool
	commitTicks     int
	leaderlessTicks int
	tickCount       int
	paths           Paths
	// isCampaignDue is set for the one tick after the leader's timeout.
	isCampaignDue bool
	// earlyRequest is the last MsgPreVote since the leader's last heartbeat, or nil.
	earlyRequest *raftpb.Message
	disk         diskLoad
	// diskReports is indexed by Raft id.
	diskReports      map[uint64]diskReport
	handover         Handover
	suggestion       suggestion
	acknowledgements acknowledgements
	// lastIndex is that of the last entry that this Node has appended.
	lastIndex uint64
	// lastChangeIndex is at least the index of the last change of the membership in the log.
	lastChangeIndex uint64
}

// NewNode must follow a successful Storage.Join. nonce differs from that of every earlier Node of the ledger.
func NewNode(storage *Storage, nonce uint64) (*Node, error) {
	logged := storage.GetStatus().Memberships
	node, err := raft.NewRawNode(&raft.Config{
		ID: storage.config.getRaftID(), Storage: configuredLog{storage.config.Log, logged}, Applied: storage.applied.Index,
		ElectionTick: ElectionTicks, HeartbeatTick: heartbeatTicks,
		MaxSizePerMsg: appendBytesMax, MaxInflightMsgs: inflightMessagesMax, MaxInflightBytes: inflightBytesMax,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, DisableProposalForwarding: true,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}, // A broken invariant still panics.
	})
	if err == nil && storage.config.ReplicaCount == 1 {
		err = node.Campaign()
	}
	var jitterTicks int
	if storage.wasLeaderless {
		jitterTicks = int(nonce % leaderlessJitterTicksMax)
	}
	return &Node{
		leaderlessTicks: -jitterTicks, members: logged[0], lastChangeIndex: logged[len(logged)-1].Position.Index,
		storage: storage, raft: node, applied: storage.applied, reads: readTracker{nonce: nonce}, diskReports: map[uint64]diskReport{},
	}, err
}

// Stop ends the use of n.
func (n *Node) Stop() { n.storage.role.Store(&role{term: n.storage.role.Load().term}) }

// Tick advances the Node's only clock.
func (n *Node) Tick() error {
	if n.storage.config.ReplicaCount == 1 {
		return nil // It has no election to repeat and no heartbeat to send.
	}
	if _, found := n.members.FindIndex(n.storage.config.Index); !found {
		return &RejoinError{reason: ErrNotMember.Error(), IsRemoved: true}
	}
	n.tieBreaker.advanceClock()
	n.appendGate.advanceClock()
	n.tickCount++
	n.commitTicks++
	if n.isCommitting && n.commitTicks > commitTicksMax {
		return &RejoinError{reason: fmt.Sprintf("an entry was not applied within %d ticks", commitTicksMax)}
	}
	if n.leaderlessTicks++; n.raft.BasicStatus().Lead != raft.None {
		n.leaderlessTicks, n.storage.wasLeaderless = 0, false
	} else if n.leaderlessTicks > leaderlessTicksMax {
		n.storage.wasLeaderless = true
		return &RejoinError{reason: fmt.Sprintf("no replica has led for %d ticks", leaderlessTicksMax), isLeaderless: true}
	}
	if err := n.detectLostLeader(); err != nil {
		return err
	}
	if n.raft.BasicStatus().RaftState == raft.StatePreCandidate {
		n.raft.Tick() // This halves the delay before a failed pre-vote is repeated. It shortens no vote, which waits for disks.
	}
	n.raft.Tick()
	n.checkDisk()
	return n.checkHandover()
}

// Step handles a message from another replica.
func (n *Node) Step(message *raftpb.Message) error {
	status := n.raft.BasicStatus()
	_, isFromMember := n.members.FindIndex(int(message.GetFrom()) - 1)
	switch kind := message.GetType(); {
	case !isFromMember || message.GetTo() != status.ID:
		return nil // If the sender is a new leader, Join finds it.
	case message.GetTerm() != 0 && getGroup(message.GetTerm()) != getGroup(status.GetTerm()):
		return nil // Only a forwarded read has no term.
	case message.GetTerm() < status.GetTerm():
	case contradictsEntry(message, n.applied):
		// Raft would acknowledge its commit index without comparing terms.
		return newDivergenceError(int(message.GetFrom()-1), n.applied)
	case kind == raftpb.MsgSnap && message.GetSnapshot().GetMetadata().GetIndex() > status.GetCommit():
		return &RejoinError{reason: fmt.Sprintf("the leader has discarded entry %d", status.GetCommit()+1), sourceID: message.GetFrom()}
	case kind == raftpb.MsgHeartbeat && message.GetCommit() > n.storage.config.Log.GetLastIndex():
		// The Watermark is outdated too: the replica has run on another machine meanwhile.
		reason := fmt.Sprintf("the directory lacks entry %d, which the replica has acknowledged", message.GetCommit())
		return &RejoinError{reason: reason, isRolledBack: true}
	case !n.tieBreaker.admitsIncoming(message):
		return nil
	case kind == raftpb.MsgPreVote && status.Lead != raft.None:
		n.earlyRequest = message
	case kind == raftpb.MsgHeartbeat:
		n.earlyRequest = nil
	case kind == raftpb.MsgHeartbeatResp:
		n.recordDiskReport(message)
	case kind == raftpb.MsgAppResp:
		n.acknowledgements.recordMessage(message)
	}
	for _, admitted := range n.appendGate.admitMessage(message) {
		_ = n.raft.Step(admitted) // It refuses only a message from outside the membership.
	}
	return nil
}

// ErrDiverged is wrapped by the error that stops a replica whose published entry its leader lacks.
var ErrDiverged = errors.New("the replicas' logs have diverged")

func newDivergenceError(leaderIndex int, position store.Position) error {
	return fmt.Errorf("%w: the leader, replica %d, lacks this directory's published Raft entry %d of term %d; recover all replicas from "+
		"the newest directory, or start this one with producer.key alone if its blocks were abandoned", ErrDiverged, leaderIndex, position.Index, position.Term)
}

// contradictsEntry reports whether message proves that its sender's log lacks the entry at applied. The terms in a log never decrease.
func contradictsEntry(message *raftpb.Message, applied store.Position) bool {
	contradicts := func(index, term uint64) bool {
		return (index <= applied.Index && term > applied.Term) || (index >= applied.Index && term < applied.Term)
	}
	if message.GetType() == raftpb.MsgSnap {
		metadata := message.GetSnapshot().GetMetadata()
		return contradicts(metadata.GetIndex(), metadata.GetTerm())
	}
	return message.GetType() == raftpb.MsgApp && (contradicts(message.GetIndex(), message.GetLogTerm()) ||
		slices.ContainsFunc(message.Entries, func(entry *raftpb.Entry) bool { return contradicts(entry.GetIndex(), entry.GetTerm()) }))
}

// Propose appends command if this replica leads in term, and otherwise ignores it. The caller waits until a
// command is applied before it proposes the next.
func (n *Node) Propose(term uint64, command []byte) error {
	if !n.isLeaderIn(term) {
		return nil
	}
	n.isCommitting, n.commitTicks = true, 0
	return n.raft.Propose(command)
}

// StepDown returns a RejoinError if this replica leads in term.
func (n *Node) StepDown(term uint64) error {
	if !n.isLeaderIn(term) {
		return nil
	}
	return &RejoinError{reason: fmt.Sprintf("the leader of term %d has stepped down", term)}
}

func (n *Node) isLeaderIn(term uint64) bool {
	status := n.raft.BasicStatus()
	return status.RaftState == raft.StateLeader && status.GetTerm() == term && term != n.handover.Term
}

// CompleteWrite handles the result of Storage.SaveLog or Storage.ApplyEntries.
func (n *Node) CompleteWrite(responses []*raftpb.Message) {
	n.disk.pendingWriteCount--
	n.routeMessages(responses)
}

// TakeReady returns the work that the calls since the last TakeReady have caused.
func (n *Node) TakeReady() Ready {
	n.inferCommit()
	for n.observeLeader(); n.raft.HasReady(); n.observeLeader() {
		output := n.raft.Ready()
		n.coverUncommitted(output)
		n.recordChanges(output.Entries)
		n.reads.recordAnswers(output.ReadStates)
		n.routeMessages(output.Messages)
	}
	n.reads.confirmApplied(n.applied.Index)
	ready := n.ready
	n.ready = Ready{}
	n.disk.pendingWriteCount += len(ready.Appends) + len(ready.Applies)
	return ready
}

// observeLeader shows a new term or role in the Status before any message reveals it.
func (n *Node) observeLeader() {
	status := n.raft.BasicStatus()
	n.storage.compactableIndex.Store(status.Applied)
	if status.Lead == n.reads.leaderID && status.GetTerm() == n.reads.term {
		return
	}
	if status.Lead != raft.None {
		n.storage.hasLed[status.Lead-1] = true
	}
	isLeader := status.RaftState == raft.StateLeader
	n.storage.role.Store(&role{term: status.GetTerm(), isLeader: isLeader})
	n.isCommitting, n.commitTicks = isLeader, 0 // A new leader appends an empty entry.
	n.reads.setLeader(status.GetTerm(), status.Lead)
	n.RequestRead(n.reads.requestedID)
}

func (n *Node) routeMessages(messages []*raftpb.Message) {
	for _, message := range messages {
		n.shareAcknowledgement(message)
		switch recipientID := message.GetTo(); recipientID {
		case raft.LocalAppendThread:
			n.ready.Appends = append(n.ready.Appends, message)
		case raft.LocalApplyThread:
			n.ready.Applies = append(n.ready.Applies, message)
		case n.storage.config.getRaftID():
			if message.GetType() == raftpb.MsgStorageApplyResp {
				n.applyChanges(message.Entries)
				n.applied, n.isCommitting = store.GetPosition(message.Entries[len(message.Entries)-1]), false
			}
			_ = n.raft.Step(message) // It refuses only a message from outside the membership.
			if message.GetType() == raftpb.MsgStorageApplyResp {
				n.checkPlacement()
			}
		default:
			n.sendMessage(message)
		}
	}
}

// sendMessage uses fields that Raft ignores in a message of that type.
func (n *Node) sendMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgPreVote:
		setRank(message, n.paths.computeMajorityRoundTrip(len(n.members.ListVoters())))
	case raftpb.MsgHeartbeatResp:
		n.attachDiskReport(message)
	case raftpb.MsgSnap:
		// The follower copies the state by itself. Raft repeats the message until it has.
		n.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFailure)
	}
	if n.tieBreaker.admitsOutgoing(message) {
		message.Entries = cloneEntries(message.Entries)
		n.ready.Messages = append(n.ready.Messages, message)
	}
}

// cloneEntries shares only the immutable types and commands. The library forbids encoding its own entries while others
// are being stored.
func cloneEntries(entries []*raftpb.Entry) (clones []*raftpb.Entry) {
	for _, entry := range entries {
		clones = append(clones, &raftpb.Entry{Term: new(entry.GetTerm()), Index: new(entry.GetIndex()), Type: entry.Type, Data: entry.Data})
	}
	return clones
}
