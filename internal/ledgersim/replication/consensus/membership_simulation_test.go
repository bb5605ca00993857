package consensus_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// announcementIntervalTicks is the period of package replication's clock samples, which carry the membership.
const announcementIntervalTicks = 5 * consensus.ElectionTicks

// addresses holds that of each machine. A machine's index is that of its replica.
var addresses = func() (all []string) {
	for index := range consensus.IndexCount {
		all = append(all, fmt.Sprint("machine", index))
	}
	return all
}()

func (d *disk) getMembers() consensus.Members { return d.chain[len(d.chain)-1].members }

func (p *process) getMembers() consensus.Members {
	members, _ := p.storage.GetMembers()
	return members
}

// getCurrentMembers returns the membership of the leader, or else of the replica that has published the head.
func (c *cluster) getCurrentMembers() consensus.Members {
	members := c.published[len(c.published)-1].members
	if leader := c.findLeader(); leader != nil && c.isMajorityRestored {
		members = leader.disk.getMembers()
	} else if c.isMajorityRestored {
		members = c.lastPublisher.disk.getMembers()
	}
	if !members.IsChanged() {
		return consensus.NewMembers(c.initialCount, addresses)
	}
	return members
}

func (c *cluster) isMember(r *replica) bool {
	_, found := c.getCurrentMembers().FindIndex(r.index)
	return found
}

// planRemote is the Remote of planCoroutine.
type planRemote struct{ *process }

func (r planRemote) QueryStatuses(_ context.Context, recipients []ledgerapi.Replica, announcement consensus.Announcement) ([]consensus.Status, error) {
	return r.queryStatuses(&r.planCoroutine, recipients, announcement)
}

// pursueGoal runs at each tick of a Node.
func (p *process) pursueGoal() {
	members := p.getMembers()
	if members.IsChanged() && p.tickCount%announcementIntervalTicks == 0 {
		for _, member := range members.List {
			p.sendPacket(p.index, member.Index, 0, func(remote *process) {
				require.NoError(p.t, remote.storage.ReceiveAnnouncement(consensus.Announcement{Members: members}))
			})
		}
	}
	goal := p.goal
	if _, isAdded := members.FindAddress(goal.Add); goal.Add != "" && !isAdded && goal.Add != addresses[members.NextIndex] {
		p.goal = ledgerapi.ReplicaChange{} // The ledger has lost or made another change, so the index would not be the machine's.
	}
	if p.goal == (ledgerapi.ReplicaChange{}) || p.isPlanning || p.plannedChange != nil || p.getLeaderTerm() == 0 {
		return
	}
	var step consensus.Step
	var err error
	p.isPlanning = true
	p.planCoroutine.start(func() { step, err = p.storage.PlanChange(context.Background(), planRemote{p}, goal) }, func() {
		p.logEvent("replica %d plans %+v for %+v: %v", p.index, step, goal, err)
		p.isPlanning, p.plannedChange = false, step.Change
		switch {
		case errors.Is(err, errCrash):
			p.finishStep(err)
		case step.YieldsLeadership && p.node != nil:
			p.node.YieldLeadership()
		case p.goal == goal && (errors.Is(err, consensus.ErrInvalidChange) || (err == nil && step == consensus.Step{})):
			p.goal = ledgerapi.ReplicaChange{}
		}
	})
}

// setGoal asks for a new replica, the removal of the one at removedIndex unless that is negative, or both.
func (c *cluster) setGoal(isAdding bool, removedIndex int) {
	c.goal = ledgerapi.ReplicaChange{}
	if index := c.getCurrentMembers().NextIndex; isAdding {
		if index == len(c.replicas) {
			c.addMachine().backup = newDisk()
		}
		c.replicas[index].startProcess()
		c.goal.Add = addresses[index]
	}
	if removedIndex >= 0 {
		c.goal.Remove = addresses[removedIndex]
	}
	c.logEvent("the operator asks for %+v", c.goal)
}

func (c *cluster) waitForGoal(timeoutMs int) bool {
	return c.runUntil(timeoutMs, func() bool { return c.goal == ledgerapi.ReplicaChange{} })
}

func (c *cluster) changeReplicas(isAdding bool, removedIndex int) {
	c.t.Helper()
	if c.setGoal(isAdding, removedIndex); !c.waitForGoal(120_000) {
		c.t.Fatalf("no progress toward %+v from %+v", c.goal, c.getCurrentMembers())
	}
}

// drawGoal usually lets the previous change finish. Otherwise a learner or a sixth voter remains.
func (c *cluster) drawGoal() {
	const machinesMax = 14
	if c.goal != (ledgerapi.ReplicaChange{}) && c.random.IntN(8) > 0 {
		return
	}
	members := c.getCurrentMembers()
	kind, removedIndex := c.random.IntN(4), members.List[c.random.IntN(len(members.List))].Index
	if kind == 0 {
		removedIndex = -1
	}
	c.setGoal(kind != 1 && len(c.replicas) < machinesMax, removedIndex)
}

// Removed replicas keep running, and suffer faults and old disks like the others. The checks are those of recordPublication.
func TestRandomChangesAndFaultsReplaceNoBlock(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		const roundCount, faultsPerRound = 2, 12
		random := rand.New(rand.NewPCG(seed, 3))
		drawValue := func(values ...int) int { return values[random.IntN(len(values))] }
		delayMs := drawValue(1, 40, 110)
		c := newCluster(t, seed, []int{3, 5, 3}[seed%3], conditions{
			delayMsMin: delayMs / drawValue(1, 4), delayMsMax: delayMs, blockIntervalMs: drawValue(250, 500, 3000), syncMsMax: 2,
		})
		c.addSigners()
		c.expectProgress("all replicas are new")
		c.backUpAll()
		for range roundCount {
			c.lossPercent, c.longDelayPercent, c.syncMsMax = drawValue(0, 0, 5), drawValue(0, 2), drawValue(2, 30, 600)
			for range faultsPerRound {
				c.drawGoal()
				c.runFor(random.IntN(drawValue(300, 2000, 8000)))
				c.injectFault()
			}
			c.endFaults()
			c.startAll()
			c.expectProgress("all replicas run")
			c.retireRemoved()
			c.expectProgress("all members run")
		}
		c.changeReplicas(false, c.getCurrentMembers().List[0].Index)
	})
}

// retireRemoved finishes the goal, and switches off the replicas that are no members, as the manual asks.
func (c *cluster) retireRemoved() {
	if !c.waitForGoal(120_000) {
		c.t.Fatalf("no progress toward %+v from %+v", c.goal, c.getCurrentMembers())
	}
	c.expectProgress("the change is complete")
	for _, r := range c.replicas[:min(len(c.replicas), c.getCurrentMembers().NextIndex)] {
		if !c.isMember(r) {
			r.killProcess()
			r.isRetired, r.isRolledBack = true, false
		}
	}
}

// Any number of the members' disks may be old, and then have an old membership. The checks are those of publishHead.
func TestRandomChangesWithRestoredMajoritiesKeepTheSignersFinalBlocks(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		const roundCount, faultsPerRound = 2, 6
		random := rand.New(rand.NewPCG(seed, 4))
		drawValue := func(values ...int) int { return values[random.IntN(len(values))] }
		c := newCluster(t, seed, []int{3, 5}[seed%2], conditions{delayMsMin: 20, delayMsMax: 110, blockIntervalMs: drawValue(500, 3000), syncMsMax: 2})
		c.addSigners()
		c.expectProgress("all replicas are new")
		c.isMajorityRestored = true
		c.backUpAll()
		newest := &newestDisk{}
		for range roundCount {
			for range faultsPerRound {
				c.drawGoal()
				c.runFor(random.IntN(drawValue(2000, 15_000, 40_000)))
				newest.update(c)
				c.injectResumeFault()
			}
			c.goal = ledgerapi.ReplicaChange{}
			c.endFaults()
			c.repairLedger(newest)
		}
	})
}

func newChangingCluster(t *testing.T, replicaCount int) *cluster {
	c := newCluster(t, 1, replicaCount, conditions{delayMsMin: 20, delayMsMax: 40, blockIntervalMs: 250, syncMsMax: 2})
	c.addSigners()
	c.expectProgress("all replicas are new")
	return c
}

func TestThreeReplicasGrowToFiveAndAllMoveWithoutALongGap(t *testing.T) {
	c := newChangingCluster(t, 3)
	first := c.head
	c.changeReplicas(true, -1)
	c.changeReplicas(true, -1)
	for index := range 5 {
		c.changeReplicas(true, index)
		c.replicas[index].killProcess()
	}
	c.expectProgress("all replicas have moved")
	require.Equal(t, []int{5, 6, 7, 8, 9}, c.getCurrentMembers().ListVoters())
	for _, published := range c.published[1:] {
		previous := c.published[published.position.Index-2].head
		if gapMs := published.head.TimestampMs - previous.TimestampMs; previous.Height >= first.Height && gapMs > consensus.ElectionTicks*tickMs {
			t.Errorf("block %d follows its parent after %d ms of simulated time, expected at most an election timeout", published.head.Height, gapMs)
		}
	}
}

func TestOldDiskFindsTheLedgerAfterAllOtherReplicasHaveMoved(t *testing.T) {
	c := newChangingCluster(t, 3)
	c.backUpAll()
	c.changeReplicas(true, 1)
	c.changeReplicas(true, 2)
	c.retireRemoved()
	c.replicas[0].replaceDisk(c.replicas[0].backup)
	c.replicas[0].startProcess()
	c.expectProgress("the others announce their addresses")
}

// Replica 0 has a disk from before the ledger grew, and the two others of that membership lag. So all that it knows answer.
func TestOldDiskAndTwoLaggingReplicasOfFiveDoNotResume(t *testing.T) {
	c := newCluster(t, 1, 3, conditions{delayMsMin: 20, delayMsMax: 40, blockIntervalMs: 250, syncMsMax: 2})
	c.expectProgress("all replicas are new")
	c.backUpAll()
	c.changeReplicas(true, -1)
	c.changeReplicas(true, -1)
	for _, index := range []int{1, 2} {
		c.replicas[index].cutPower()
	}
	c.expectProgress("three of five run")
	for _, r := range c.replicas {
		r.cutPower()
	}
	c.replicas[0].replaceDisk(c.replicas[0].backup)
	for _, r := range c.replicas[:3] {
		r.startProcess()
	}
	require.Equal(t, false, c.runUntil(100_000, func() bool {
		return slices.ContainsFunc(c.replicas[:3], func(r *replica) bool { return r.process.storage.CheckConfirmed() == nil })
	}))
	c.startAll()
	c.expectProgress("the present members run")
}

func TestDeadReplicaIsReplacedButNoLiveOneIsRemovedBesideIt(t *testing.T) {
	c := newChangingCluster(t, 3)
	c.changeReplicas(true, -1)
	c.replicas[3].killProcess()
	c.setGoal(false, 0)
	require.Equal(t, false, c.waitForGoal(30_000))
	c.changeReplicas(false, 3)
	c.replicas[2].killProcess()
	c.changeReplicas(true, 2)
	c.changeReplicas(false, 0) // It is refused, because two voters would remain.
	require.Equal(t, []int{0, 1, 4}, c.getCurrentMembers().ListVoters())
}

// The learner misses the announcement of a rebooted replica's incarnation.
func TestNewMembersLearnTheIncarnationsBeforeAChange(t *testing.T) {
	c := newChangingCluster(t, 3)
	c.setGoal(true, -1)
	c.runUntil(60_000, func() bool { return len(c.getCurrentMembers().List) == 4 })
	goal := c.goal
	c.goal = ledgerapi.ReplicaChange{}
	c.expectProgress("a learner has been added")
	c.replicas[0].cutPower()
	c.isCut[0][3] = true
	c.replicas[0].startProcess()
	c.expectProgress("the others confirm replica 0")
	expected := c.replicas[0].watermark.Incarnations[0]
	require.Equal(t, true, c.replicas[3].watermark.Incarnations[0] < expected)
	c.isCut[0][3], c.goal = false, goal
	require.Equal(t, true, c.waitForGoal(60_000))
	require.Equal(t, expected, c.replicas[3].watermark.Incarnations[0])
}

// Replica 0 has both promotions in its log, and has applied neither. With replica 1 it is a majority of the first three, and
// replicas 2 to 4 are one of all five.
func TestReplicaTwoChangesBehindDoesNotCampaignWithItsOldMajority(t *testing.T) {
	c := newChangingCluster(t, 3)
	appliedCount := len(c.replicas[0].disk.chain)
	c.changeReplicas(true, -1)
	c.changeReplicas(true, -1)
	c.expectProgress("five replicas run")
	c.killAll()
	behind := c.replicas[0]
	behind.disk.chain = behind.disk.chain[:appliedCount] // The log still has the rest, so the watermark confirms the directory.
	storage := behind.openProcess().storage
	require.NoError(t, storage.CheckConfirmed())
	node := require.Value(consensus.NewNode(storage, 1))
	for range 2 * consensus.ElectionTicks {
		require.NoError(t, node.Tick())
		require.Equal(t, 0, len(node.TakeReady().Messages))
	}
}
