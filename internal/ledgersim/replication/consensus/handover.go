package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A disk is slow at this diskLoad, which is the age of a write that hangs.
	slowDiskTicks     = 3 * ElectionTicks
	fastSlowDiskTicks = FastElectionTicks
	// idleTickCredit makes the diskLoad of a disk grow if it is busy for over three quarters of the time.
	idleTickCredit = 3
	// A peak of the diskLoad counts for one or two periods of peakPeriodTicks.
	peakPeriodTicks = 30 * ElectionTicks
	// reportAgeTicksMax is three missed heartbeats.
	reportAgeTicksMax = 3 * heartbeatTicks
)

// diskLoad is a leaky bucket of the ticks at which a write was pending.
type diskLoad struct {
	pendingWriteCount int
	loadTicks         int
	// peaksTicks holds the highest loadTicks of this period and the previous one.
	peaksTicks [2]int
}

func (d *diskLoad) advanceClock(tickCount, loadTicksMax int) {
	if d.pendingWriteCount > 0 {
		d.loadTicks = min(d.loadTicks+1, loadTicksMax)
	} else {
		d.loadTicks = max(d.loadTicks-idleTickCredit, 0)
	}
	if tickCount%peakPeriodTicks == 0 {
		d.peaksTicks = [2]int{0, d.peaksTicks[0]}
	}
	d.peaksTicks[0] = max(d.peaksTicks[0], d.loadTicks)
}

// diskReport is a follower's peak of its diskLoad, which arrived at arrivalTick. It travels in the RejectHint of a heartbeat's
// answer, plus 1.
type diskReport struct{ peakTicks, arrivalTick int }

func (c Config) getSlowDiskTicks() int {
	if c.IsFast {
		return fastSlowDiskTicks
	}
	return slowDiskTicks
}

func (n *Node) attachDiskReport(answer *raftpb.Message) {
	answer.RejectHint = new(uint64(max(n.disk.peaksTicks[0], n.disk.peaksTicks[1])) + 1)
}

func (n *Node) recordDiskReport(answer *raftpb.Message) {
	if answer.GetRejectHint() > 0 {
		n.diskReports[answer.GetFrom()] = diskReport{int(answer.GetRejectHint() - 1), n.tickCount}
	}
}

// isEligible reports whether the follower at index votes, answers, lacks at most one committed entry, and reports a peak below peakTicksLimit.
func (n *Node) isEligible(index, peakTicksLimit int) (isEligible bool) {
	report, found := n.diskReports[uint64(index)+1]
	if found && n.members.IsVoter(index) && n.tickCount-report.arrivalTick <= reportAgeTicksMax && report.peakTicks < peakTicksLimit {
		n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			isEligible = isEligible || (id == uint64(index)+1 && progress.Match+1 >= n.raft.BasicStatus().GetCommit())
		})
	}
	return isEligible
}

// checkDisk hands the leadership of a slow disk to the nearest follower whose disk has been at least twice as quick. If all disks
// are slow, the leader stays.
func (n *Node) checkDisk() {
	limitTicks := n.storage.config.getSlowDiskTicks()
	n.disk.advanceClock(n.tickCount, limitTicks)
	if n.disk.loadTicks < limitTicks {
		return
	}
	n.handOverToNearest(limitTicks/2, "its disk is slow")
}

func (n *Node) handOverToNearest(peakTicksLimit int, reason string) {
	nearest := -1
	for index, path := range n.paths {
		if n.isEligible(index, peakTicksLimit) && (nearest < 0 || path.getRoundTrip() < n.paths[nearest].getRoundTrip()) {
			nearest = index
		}
	}
	if nearest >= 0 {
		n.handOver(nearest, reason)
	}
}

// Handover describes a leader's decision to let another replica lead.
type Handover struct {
	Term           uint64
	SuccessorIndex int
	Reason         string
}

// GetHandover returns this Node's last Handover, or the zero value. The Node has no Contact in its term.
func (n *Node) GetHandover() Handover { return n.handover }

// handOver does nothing unless this replica leads. Raft lets the successor campaign once it has every entry, so a block in
// progress is committed in the next term.
func (n *Node) handOver(successorIndex int, reason string) {
	if term := n.raft.BasicStatus().GetTerm(); n.isLeaderIn(term) {
		n.handover = Handover{term, successorIndex, reason}
		n.raft.TransferLeader(uint64(successorIndex) + 1)
	}
}

// checkHandover ends the Node if Raft has abandoned a handover. Its driver has ended the leadership, which never resumes within a term.
func (n *Node) checkHandover() error {
	if status := n.raft.BasicStatus(); status.RaftState == raft.StateLeader && status.GetTerm() == n.handover.Term && status.LeadTransferee == raft.None {
		return &RejoinError{reason: fmt.Sprintf("replica %d has not taken over the leadership", n.handover.SuccessorIndex)}
	}
	return nil
}
