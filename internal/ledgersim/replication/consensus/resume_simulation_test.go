package consensus_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
)

// resumeTimeoutMs covers consensus.SeatTimeout, and a second proposal.
const resumeTimeoutMs = 150_000

// The checks are those of publishHead. Unlike simulateFaults, any number of disks may be old at once.
func TestRandomFaultsWithRestoredMajoritiesKeepTheSignersFinalBlocks(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		const roundCount, faultsPerRound = 3, 10
		random := rand.New(rand.NewPCG(seed, 2))
		drawValue := func(values ...int) int { return values[random.IntN(len(values))] }
		c := newCluster(t, seed, []int{3, 5, 1}[seed%3], conditions{delayMsMin: 20, delayMsMax: 110, blockIntervalMs: drawValue(500, 3000), syncMsMax: 2})
		c.addSigners()
		c.expectProgress("all replicas are new")
		c.isMajorityRestored = true
		c.backUpAll()
		newest := &newestDisk{}
		for range roundCount {
			c.lossPercent, c.longDelayPercent, c.syncMsMax = drawValue(0, 0, 5), drawValue(0, 2), drawValue(2, 30, 600)
			for range faultsPerRound {
				c.runFor(random.IntN(drawValue(2000, 15_000, 80_000)))
				newest.update(c)
				c.injectResumeFault()
			}
			c.endFaults()
			c.repairLedger(newest)
		}
	})
}

// newestDisk is a copy of the disk that published the cluster's head, as a mirror would keep it.
type newestDisk struct{ *disk }

func (n *newestDisk) update(c *cluster) {
	if n.disk == nil || n.getHead().Hash != c.head.Hash {
		n.disk = c.lastPublisher.disk.cloneSynced()
	}
}

func (c *cluster) backUpAll() {
	for _, r := range c.replicas {
		r.backup = r.disk.cloneSynced()
	}
}

func (c *cluster) injectResumeFault() {
	durationMs := c.random.IntN(20_000)
	kind := c.random.IntN(10)
	c.logEvent("resume fault %d", kind)
	switch kind {
	case 0:
		c.backUpAll()
	case 1, 2, 3:
		unreachablePercent := []int{0, 20, 50, 100}[c.random.IntN(4)]
		for _, changed := range c.signers {
			changed.isUnreachable = c.random.IntN(100) < unreachablePercent
			changed.hasMissedPoll = changed.hasMissedPoll || changed.isUnreachable
		}
	case 4, 5, 6:
		restoredPercent, isRecovered := []int{50, 100}[c.random.IntN(2)], kind == 6
		for _, r := range c.replicas {
			if c.random.IntN(8) > 0 {
				r.cutPower()
			}
			if c.random.IntN(100) < restoredPercent {
				r.replaceDisk(r.backup.cloneSynced())
			}
			// The operator does not wait for the other replicas, and even leaves some running.
			if isRecovered && r.process == nil {
				r.recoverDirectory(consensus.Waivers{})
			}
			c.scheduleEvent(c.random.IntN(durationMs+1), r.startProcess)
		}
	default:
		c.injectFault()
	}
}

// repairLedger requires that the ledger resumes without a waiver, at the latest from the newest disk.
func (c *cluster) repairLedger(newest *newestDisk) {
	for _, repaired := range c.signers {
		repaired.isUnreachable = false
	}
	c.startAll()
	if c.waitForProgress(resumeTimeoutMs) {
		return
	}
	newest.update(c)
	c.logEvent("the operator restores the newest disk, and empties the other replicas and the halted nodes")
	for _, r := range c.replicas {
		r.cutPower()
		r.replaceDisk(newDisk())
	}
	restoredIndex := append(newest.getMembers().ListVoters(), 0)[0]
	c.replicas[restoredIndex].replaceDisk(newest.cloneSynced())
	for _, repaired := range slices.DeleteFunc(slices.Clone(c.signers), func(s *signer) bool {
		return c.head.hasAncestor(s.head.getFinal()) && !s.head.isAbove(c.head) && s.head.Height <= c.head.Height
	}) {
		repaired.head = c.head
	}
	c.runFor(10_000)
	c.startAll()
	c.expectProgress("the newest disk and all signers are present")
}
