package consensus_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

var (
	firstSeed      = flag.Uint64("first-seed", 0, "first seed of the simulations")
	seedCount      = flag.Uint64("seeds", 6, "number of seeds of each simulation")
	isTraced       = flag.Bool("trace-events", false, "log the faults, joins and messages of each seed")
	checksProgress = flag.Bool("check-progress", true, "fail a seed that stalls; otherwise skip it")
	checksCauses   = flag.Bool("check-causes", true, "check votes, acknowledgements and reads, and not only blocks and progress")
)

func runSeeds(t *testing.T, run func(t *testing.T, seed uint64)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount && !t.Failed(); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { run(t, seed) })
	}
}

func TestRandomFaultsReplaceNoBlockAndLeaveALeader(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) { simulateFaults(t, seed) })
}

// Two of three replicas run, and each leaves Raft just when the other would campaign.
func TestReplicasThatTakeTurnsOutsideRaftStillElectALeader(t *testing.T) { simulateFaults(t, 1133) }

func TestSeedDeterminesTheHistory(t *testing.T) {
	for seed := range uint64(3) {
		require.Equal(t, simulateFaults(t, seed).head.Block, simulateFaults(t, seed).head.Block)
	}
}

func simulateFaults(t *testing.T, seed uint64) *cluster {
	const roundCount, faultsPerRound = 3, 12
	random := rand.New(rand.NewPCG(seed, 1))
	drawValue := func(values ...int) int { return values[random.IntN(len(values))] }
	delayMs := drawValue(1, 40, 75, 110)
	c := newCluster(t, seed, []int{3, 5, 1, 3, 5, 3}[seed%6], conditions{
		delayMsMin: delayMs / drawValue(1, 4), delayMsMax: delayMs, transferMs: drawValue(0, 0, 700), blockIntervalMs: drawValue(50, 500, 3000),
		syncMsMax: 2,
	})
	c.suggestLeaders = func(*replica) []int { return []int{c.nowMs / 20_000 % len(c.replicas)} }
	for range roundCount {
		c.lossPercent, c.longDelayPercent, c.syncMsMax = drawValue(0, 0, 5), drawValue(0, 2, 10), drawValue(2, 30, 600)
		for range faultsPerRound {
			c.runFor(random.IntN(drawValue(100, 2000, 8000)))
			c.injectFault()
		}
		c.endFaults()
		c.checkGroupsMerge()
		c.checkProgressOfMajority()
		c.checkProgressOfAll()
	}
	c.killAll()
	return c
}

func (c *cluster) injectFault() {
	r := c.replicas[c.random.IntN(len(c.replicas))]
	if leader := c.findLeader(); leader != nil && c.random.IntN(3) == 0 {
		r = leader
	}
	durationMs := c.random.IntN([]int{200, 4000, 25_000}[c.random.IntN(3)])
	kind := c.random.IntN(14)
	c.logEvent("fault %d on replica %d for %d ms", kind, r.index, durationMs)
	switch kind {
	case 0:
		r.killProcess()
	case 1:
		r.cutPower()
	case 2:
		r.writesUntilCrash = 1 + c.random.IntN(6)
	case 3:
		if r.process != nil {
			r.process.pausedUntilMs = max(r.process.pausedUntilMs, c.nowMs+durationMs)
		}
	case 4, 5:
		for range 1 + c.random.IntN(3*len(c.replicas)) {
			ends := []int{r.index, c.random.IntN(len(c.replicas))}
			direction := c.random.IntN(2)
			isCut := &c.isCut[ends[direction]][ends[1-direction]]
			*isCut = true
			c.scheduleEvent(durationMs, func() { *isCut = false })
		}
	case 6, 7:
		r.backup = r.disk.cloneSynced()
	case 8:
		for _, each := range c.replicas {
			each.cutPower()
			c.scheduleEvent(c.random.IntN(durationMs+1), each.startProcess)
		}
	case 12:
		if leader := c.findLeader(); leader != nil && leader != r {
			leader.process.node.HandOver(r.index) // It takes effect with the Node's next step.
		}
	case 13:
		r.syncDelayMs = c.random.IntN(2000)
		c.scheduleEvent(durationMs, func() { r.syncDelayMs = 0 })
	case 9:
		if leader := c.findLeader(); leader != nil {
			leader.killProcess()
			c.scheduleEvent(c.random.IntN(10_000), leader.startProcess)
		}
		fallthrough
	default:
		r.rollBackDisk()
	}
	c.scheduleEvent(durationMs, r.startProcess)
}

// rollBackDisk makes the disk old, damaged or empty, unless that of another replica already is.
func (r *replica) rollBackDisk() {
	if slices.ContainsFunc(r.replicas, func(other *replica) bool { return other.isRolledBack }) {
		return
	}
	if r.random.IntN(2) == 0 {
		r.cutPower()
	}
	newest, replacement := r.disk, r.disk.cloneSynced()
	switch kind := r.random.IntN(6); {
	case kind == 0 && len(r.replicas) > 1:
		replacement = newDisk()
	case kind <= 2 && r.backup != nil:
		replacement = r.backup.cloneSynced()
	default:
		if kind != 3 {
			r.damageLog(replacement)
		}
		if kind != 4 {
			replacement.chain = replacement.chain[:1+r.random.IntN(len(replacement.chain))]
		}
	}
	r.replaceDisk(replacement)
	if len(r.replicas) == 1 {
		// Nothing can repair a single replica, so if it refuses to start, the operator finds the newest disk.
		if r.startProcess(); r.process == nil {
			r.disk, r.isRolledBack = newest, false
		}
	}
}

// endFaults lets the scheduled restarts happen, and the pauses, cuts and delayed messages end.
func (c *cluster) endFaults() {
	c.lossPercent, c.longDelayPercent, c.syncMsMax = 0, 0, 2
	for _, r := range c.replicas {
		r.writesUntilCrash = 0
	}
	c.runFor(25_000)
}

// countResumableByGroup counts the replicas that their watermarks confirm, by the first term of their Raft group.
func (c *cluster) countResumableByGroup() (counts map[uint64]int, totalCount int) {
	counts = map[uint64]int{}
	for _, r := range c.replicas {
		if r.mayResumeAlone {
			counts[r.watermark.Term-consensus.CountElections(r.watermark.Term)]++
			totalCount++
		}
	}
	return counts, totalCount
}

// checkGroupsMerge requires that a majority with watermarks ends in one group while all replicas run, without an operator.
// Only a leader admits a replica of another group, so this precedes the loss of the leader.
func (c *cluster) checkGroupsMerge() {
	if counts, totalCount := c.countResumableByGroup(); len(counts) > 1 && totalCount > len(c.replicas)/2 {
		c.startAll()
		c.expectProgress("a majority has watermarks of several groups")
	}
}

// checkProgressOfMajority leaves a bare majority running, without the leader and with one of them restarted.
func (c *cluster) checkProgressOfMajority() {
	leader := c.findLeader()
	eligible := slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool { return !r.mayResumeAlone || r == leader })
	if len(eligible) <= len(c.replicas)/2 {
		return
	}
	c.random.Shuffle(len(eligible), func(a, b int) { eligible[a], eligible[b] = eligible[b], eligible[a] })
	majority := eligible[:len(c.replicas)/2+1]
	for _, r := range c.replicas {
		if !slices.Contains(majority[1:], r) {
			r.killProcess()
		}
	}
	c.runFor(c.random.IntN(5000))
	for _, r := range majority {
		r.startProcess()
	}
	c.expectProgress("a majority runs with its watermarks")
}

// checkProgressOfAll involves the operator only where the restart rule demands it: for a single replica without its
// watermark, and for a mixture of empty and used directories that has no majority with watermarks.
func (c *cluster) checkProgressOfAll() {
	c.startAll()
	usedCount, resumableCount := 0, 0
	for _, r := range c.replicas {
		if r.process != nil && r.process.log.State.HasHadLeader {
			usedCount++
		}
		if r.mayResumeAlone {
			resumableCount++
		}
	}
	if resumableCount <= len(c.replicas)/2 && (len(c.replicas) == 1 || usedCount%len(c.replicas) != 0) {
		c.logEvent("the operator recovers the ledger")
		for _, r := range c.replicas {
			r.cutPower()
		}
		c.runFor(2000)
		for _, r := range c.replicas {
			if !r.recoverDirectory(consensus.Waivers{}) {
				r.replaceDisk(newDisk())
			}
		}
		c.startAll()
	}
	c.expectProgress("all replicas run")
}
