package consensus_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	objectionWindowMs = 10_000
	seatTimeoutMs     = 60_000
	// stallMs is over twice the longest timeout of a resume.
	stallMs = 130_000
)

var abandonment = consensus.Waivers{Reports: true, Watermarks: true, Objections: true}

// newSignedCluster returns a running ledger with signers, whose backups lack its last ten blocks.
func newSignedCluster(t *testing.T, replicaCount int) *cluster {
	c := newCluster(t, 0, replicaCount, conditions{delayMsMin: 10, delayMsMax: 10, syncMsMax: 2, blockIntervalMs: 1000})
	c.addSigners()
	c.expectProgress("all replicas are new")
	c.runFor(5000)
	c.backUpAll()
	c.runFor(10_000)
	c.isMajorityRestored = true
	return c
}

func (c *cluster) cutAllPower() {
	for _, r := range c.replicas {
		r.cutPower()
	}
}

func (c *cluster) restoreBackups(replicas ...*replica) {
	for _, r := range replicas {
		r.cutPower()
		r.replaceDisk(r.backup.cloneSynced())
	}
}

// setReachableSigners makes the first count signers reachable, and no other.
func (c *cluster) setReachableSigners(count int) {
	for index, changed := range c.signers {
		changed.isUnreachable, changed.hasMissedPoll = index >= count, changed.hasMissedPoll || index >= count
	}
}

// expectStall starts all replicas, and requires that no block follows and that one of them names the reason.
func (c *cluster) expectStall(reason string) {
	c.t.Helper()
	c.startAll()
	c.expectStallOfRunning(reason)
}

func (c *cluster) expectStallOfRunning(reason string) {
	c.t.Helper()
	head := c.head
	c.runFor(stallMs)
	require.Equal(c.t, head.Block, c.head.Block)
	var joinErr error
	for _, r := range c.replicas {
		if r.process != nil {
			joinErr = errors.Join(joinErr, r.process.joinErr)
		}
	}
	require.ErrorContains(c.t, joinErr, reason)
}

// expectNextBlock requires that the next block takes delayMsMin, and at most 5 s more.
func (c *cluster) expectNextBlock(delayMsMin int) {
	c.t.Helper()
	head, startMs := c.head, c.nowMs
	c.runUntil(stallMs, func() bool { return c.head != head })
	if delayMs := c.nowMs - startMs; delayMs < delayMsMin || delayMs > delayMsMin+5000 {
		c.t.Fatalf("the next block took %d ms, expected %d ms and at most 5 s more", delayMs, delayMsMin)
	}
}

func (c *cluster) expectFinalBlock(expected *ledgerBlock) {
	c.t.Helper()
	require.Equal(c.t, expected.Block, c.head.findAncestor(expected.Height).Block)
}

func (c *cluster) recoverReplicas(waivers consensus.Waivers, replicas ...*replica) {
	c.t.Helper()
	for _, r := range replicas {
		if r.killProcess(); !r.recoverDirectory(waivers) {
			c.t.Fatalf("the recovery of replica %d was refused", r.index)
		}
	}
}

func (c *cluster) startReplicas(replicas ...*replica) {
	for _, r := range replicas {
		r.startProcess()
	}
}

func (c *cluster) findProposer() *consensus.Storage {
	var proposer *consensus.Storage
	c.runUntil(stallMs, func() bool {
		for _, r := range c.replicas {
			if r.process != nil && r.process.storage.GetStatus().IsProposing {
				proposer = r.process.storage
			}
		}
		return proposer != nil
	})
	return proposer
}

func runReplicaCounts(t *testing.T, run func(t *testing.T, c *cluster)) {
	for _, replicaCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(replicaCount, " replicas"), func(t *testing.T) { run(t, newSignedCluster(t, replicaCount)) })
	}
}

func TestPowerLossEndsInANewEpochOnceEverySignerHasReported(t *testing.T) {
	runReplicaCounts(t, func(t *testing.T, c *cluster) {
		for epoch := range uint64(2) {
			final := c.head.getFinal()
			require.Equal(t, epoch, c.head.Epoch)
			c.cutAllPower()
			c.startAll()
			c.expectNextBlock(objectionWindowMs)
			c.expectFinalBlock(final)
		}
	})
}

func TestRestartOfConfirmedReplicasNeedsNoSignerAndKeepsTheEpoch(t *testing.T) {
	runReplicaCounts(t, func(t *testing.T, c *cluster) {
		c.setReachableSigners(0)
		for _, delayMs := range []int{0, objectionWindowMs} { // An outage that long makes the head stale.
			c.killAll()
			c.runFor(delayMs)
			c.startAll()
			c.expectNextBlock(delayMs)
			c.expectProgress("all replicas are confirmed")
		}
		require.Equal(t, 0, c.head.Epoch)
	})
}

func TestSeatsBeyondTheThresholdGetAMinute(t *testing.T) {
	c := newSignedCluster(t, 3)
	c.setReachableSigners(signerThreshold)
	c.cutAllPower()
	c.startAll()
	c.expectNextBlock(seatTimeoutMs)
}

// KNOWN-4, and the hazard that no threshold ever reports.
func TestNoTimeoutReplacesTheThresholdButAnOperatorCanForOneProposal(t *testing.T) {
	runReplicaCounts(t, func(_ *testing.T, c *cluster) {
		c.setReachableSigners(signerThreshold - 1)
		c.cutAllPower()
		c.expectStall("signers of weight 3 have confirmed")
		c.recoverReplicas(consensus.Waivers{}, c.replicas...)
		c.expectStall("signers of weight 3 have confirmed")

		c.recoverReplicas(consensus.Waivers{Reports: true}, c.replicas...)
		c.backUpAll()
		c.startAll()
		c.expectNextBlock(objectionWindowMs)

		// LEDGER-230: no directory holds the decision.
		c.restoreBackups(c.replicas...)
		c.setReachableSigners(0)
		c.expectStall("signers of weight 0 have confirmed")
	})
}

func TestSubstituteKeyCountsOnceForItsSeat(t *testing.T) {
	c := newSignedCluster(t, 1)
	substitute, owner := ledger.PublicKey{0xff}, ledger.Address{1}
	c.custody.Authority.Keys[0].Owner, c.custody.Substitutes = owner, ledger.Substitutes{owner: substitute}
	c.setReachableSigners(0)
	c.cutAllPower()
	c.startAll()
	proposer := c.findProposer()
	for _, keys := range [][]ledger.PublicKey{{substitute}, {c.signers[0].key}, {{0xfe}}} {
		progress, _ := proposer.GetProgress()
		require.NoError(t, proposer.SubmitReport(consensus.Report{Nonce: progress.Nonce, Heads: c.head.listHeads(), Keys: keys}))
		progress, _ = proposer.GetProgress()
		require.Equal(t, 1, progress.SupportWeight)
	}
}

func TestSignerWithoutHeadersAbstainsButEndsTheWait(t *testing.T) {
	c := newSignedCluster(t, 3)
	c.signers[0].head, c.signers[1].head = nil, nil
	c.cutAllPower()
	c.setReachableSigners(signerCount - 1)
	c.expectStall("signers of weight 2 have confirmed")
	c.signers[1].head = c.head
	c.setReachableSigners(signerCount)
	c.expectNextBlock(0)
}

func TestReportsOfAnEarlierProposalDoNotCount(t *testing.T) {
	c := newSignedCluster(t, 3)
	c.cutAllPower()
	c.startAll()
	c.expectProgress("all signers report")
	c.backUpAll()
	c.runFor(10_000)
	require.Equal(t, signerCount, len(c.savedReports))
	c.setReachableSigners(0)
	c.restoreBackups(c.replicas...)
	c.expectStall("signers of weight 0 have confirmed")
}

// LEDGER-130: the objection outlasts its sender and the replica that first received it.
func TestOneObjectionBlocksEveryLaterProposal(t *testing.T) {
	c := newSignedCluster(t, 3)
	newest, lost := c.replicas[0].disk.cloneSynced(), c.head
	c.restoreBackups(c.replicas...)
	for _, lagging := range c.signers {
		lagging.head = c.replicas[0].disk.getHead().getFinal()
	}
	c.startAll()
	require.ErrorContains(t, c.findProposer().SubmitReport(consensus.Report{Heads: lost.listHeads()}), "is signed, and the chain ends at")
	c.runFor(1000)
	for _, restarted := range c.replicas {
		restarted.killProcess()
		c.expectStall("lacks published blocks")
	}
	c.replicas[0].replaceDisk(newest)
	c.startAll()
	c.expectNextBlock(objectionWindowMs)
	c.expectFinalBlock(lost.getFinal())
}

// The hazard that a saved orphan blocks every resume.
func TestOnlyAHigherHeaderOrAConflictingFinalOneObjects(t *testing.T) {
	head := firstLedgerBlock
	for height := range uint64(20) {
		head = head.buildChild(height/10, height, "")
	}
	chain := consensus.Chain{Head: head.Block, FindHash: func(height uint64) (ledger.Hash, error) { return head.findAncestor(height).Hash, nil }}
	abandoned := head.findAncestor(5)
	for range 30 {
		abandoned = abandoned.buildChild(0, 0, "abandoned")
	}
	for name, test := range map[string]struct {
		heads                    consensus.Heads
		isContained, isObjection bool
	}{
		"head":                           {head.listHeads(), true, false},
		"earlier epoch of the chain":     {head.findAncestor(7).listHeads(), true, false},
		"no header":                      {nil, false, false},
		"other branch of a split":        {head.buildCompetitor(2, 1).listHeads(), true, false},
		"orphans alone":                  {head.buildCompetitor(2, 1).listHeads()[1:], false, false},
		"abandoned epoch above the head": {abandoned.listHeads(), false, false},
		"abandoned epoch below the head": {abandoned.findAncestor(15).listHeads(), false, false},
		"higher header":                  {head.buildChild(1, 0, "").listHeads()[2:], false, true},
		"lower header of a later epoch":  {head.findAncestor(12).buildChild(2, 0, "").listHeads(), false, true},
		"conflicting final block":        {head.buildCompetitor(3, 1).listHeads(), false, true},
	} {
		isContained, err := chain.CheckHeads(test.heads)
		if isContained != test.isContained || errors.Is(err, consensus.ErrLostBlocks) != test.isObjection {
			t.Errorf("%s: CheckHeads returned %t and %v, expected %t and an objection: %t", name, isContained, err, test.isContained, test.isObjection)
		}
	}
}

func TestObjectionComparesHashesAndCountsTheFinalBlocksThatItWouldLose(t *testing.T) {
	head := firstLedgerBlock
	for height := range uint64(20) {
		head = head.buildChild(0, height, "")
	}
	chain := consensus.Chain{Head: head.Block, FindHash: func(height uint64) (ledger.Hash, error) { return head.findAncestor(height).Hash, nil }}
	buildHeads := func(forkDepth, blockCount uint64) consensus.Heads {
		block := head.findAncestor(head.Height - forkDepth)
		for range blockCount {
			block = block.buildChild(0, 0, "other")
		}
		return block.listHeads()
	}
	for _, test := range []struct {
		heads    consensus.Heads
		expected string
	}{
		{buildHeads(0, 1), "is only a fork"},
		{buildHeads(0, 2), "is only a fork"},
		{buildHeads(1, 2), "is only a fork"},
		{buildHeads(0, 2)[1:], "may lose final ones"},
		{buildHeads(0, 7), "loses at least 5 of the final ones"},
		{buildHeads(2, 3), "block 19 conflicts with a final one, and abandoning the missing blocks loses at least 1 of"},
		{buildHeads(1, 3), "block 20 conflicts with a final one"},
	} {
		_, err := chain.CheckHeads(test.heads)
		require.ErrorContains(t, err, test.expected)
	}
}

func TestRestoredMajorityAdoptsTheBlocksOfAReachableReplica(t *testing.T) {
	for name, stopThird := range map[string]func(*replica){"running": func(*replica) {}, "rebooted": (*replica).cutPower} {
		t.Run(name, func(t *testing.T) {
			c := newSignedCluster(t, 3)
			final := c.replicas[2].disk.getHead().getFinal()
			c.setReachableSigners(0)
			c.restoreBackups(c.replicas[:2]...)
			c.recoverReplicas(consensus.Waivers{Reports: true}, c.replicas[:2]...)
			c.isCut[0][2], c.isCut[1][2] = true, true
			stopThird(c.replicas[2])
			c.startAll()
			c.findProposer()
			c.isCut = [consensus.IndexCount][consensus.IndexCount]bool{}
			c.expectStall("signers of weight 0 have confirmed") // The waiver was for another log.
			c.setReachableSigners(signerCount)
			c.expectProgress("all signers report")
			c.expectFinalBlock(final)
		})
	}
}

// G8: the third replica may hold the only other copy of a block that no signer has received.
func TestBareMajorityWithAnUnconfirmedDiskNeedsAnOperator(t *testing.T) {
	c := newSignedCluster(t, 3)
	c.replicas[2].killProcess()
	c.replicas[1].cutPower()
	c.replicas[1].startProcess()
	c.expectStallOfRunning("an answer from every replica")
	c.recoverReplicas(consensus.Waivers{}, c.replicas[:2]...)
	c.startReplicas(c.replicas[:2]...)
	c.runFor(objectionWindowMs)
	c.expectProgress("a majority is recovered")

	c.replicas[2].startProcess() // Its watermark still confirms it, in the old group.
	c.expectProgress("the third replica can join the new group")
	require.Equal(t, 1, c.replicas[2].disk.getHead().Epoch)
}

func TestWatermarkStopsRestoredDisksThatNoSignerWouldStop(t *testing.T) {
	c := newSignedCluster(t, 3)
	for _, r := range c.replicas {
		r.replaceDisk(r.backup.cloneSynced())
	}
	for _, lagging := range c.signers {
		lagging.head = firstLedgerBlock
	}
	c.expectStall("has published Raft entry")
}

// The directory of kaldera ledger restore has no Raft log, and one position for each block.
func TestOneDirectoryAndEmptyReplicasResumeOnReports(t *testing.T) {
	c := newSignedCluster(t, 3)
	final, restored := c.head.getFinal(), newDisk()
	for height := uint64(1); height <= c.head.Height; height++ {
		entry := genesisBlock
		entry.position.Index, entry.head = height+1, c.head.findAncestor(height)
		restored.chain = append(restored.chain, entry)
	}
	c.cutAllPower()
	for _, r := range c.replicas {
		r.replaceDisk(newDisk())
	}
	c.replicas[1].replaceDisk(restored)
	c.startAll()
	c.expectNextBlock(objectionWindowMs)
	c.expectFinalBlock(final)
}

func TestNodeStopsALedgerThatReturnsToItsFormerMachines(t *testing.T) {
	runReplicaCounts(t, func(_ *testing.T, c *cluster) {
		c.killAll()
		c.backUpAll()
		var watermarks []consensus.Watermark
		for _, r := range c.replicas {
			watermarks = append(watermarks, r.watermark)
		}
		c.cutAllPower()
		c.startAll()
		c.expectProgress("all signers report")
		c.runFor(5000)
		c.restoreBackups(c.replicas...)
		for index, r := range c.replicas {
			r.watermark = watermarks[index]
		}
		c.setReachableSigners(1)
		c.expectStall("lacks published blocks")
	})
}

func TestAbandonedBlocksObjectToNoLaterProposal(t *testing.T) {
	c := newSignedCluster(t, 3)
	c.runFor(100_000)
	c.restoreBackups(c.replicas...)
	c.recoverReplicas(consensus.Waivers{Reports: true, Watermarks: true}, c.replicas...)
	c.expectStall("--abandon-lost-blocks")
	c.isLossAccepted = true
	c.recoverReplicas(abandonment, c.replicas...)
	c.startAll()
	c.expectNextBlock(objectionWindowMs)

	for _, emptied := range c.signers[1:] { // The first one has halted, and still reports its higher head.
		emptied.head = c.head
	}
	c.cutAllPower()
	c.startAll()
	c.expectNextBlock(objectionWindowMs)
	require.Equal(t, 2, c.head.Epoch)
}

// LEDGER-83: the first recovery's clocks are ahead, and a replica keeps its blocks and its watermark.
func TestReplicaOfAnAbandonedRecoveryDisturbsNoLaterOne(t *testing.T) {
	for _, reachableCount := range []int{0, signerCount} { // Without a signer, both recoveries have the same epoch.
		for seed := range 4 { // Either group may have the higher terms.
			c := newSignedCluster(t, 3)
			c.isLossAccepted = true
			c.runFor(seed * 1000)
			for _, clockOffsetMs := range []int{3_600_000, 0} {
				kept := c.replicas
				if clockOffsetMs == 0 {
					c.replicas[2].killProcess()
					kept = kept[:2]
					c.setReachableSigners(reachableCount)
				}
				c.restoreBackups(kept...)
				for _, r := range c.replicas {
					r.clockOffsetMs = clockOffsetMs
				}
				c.recoverReplicas(abandonment, kept...)
				c.startReplicas(kept...)
				c.expectProgress("an operator has abandoned the blocks")
				for _, emptied := range c.signers {
					emptied.head = c.head
				}
				c.runFor(10_000)
			}
			final, epoch := c.head.getFinal(), c.head.Epoch
			c.replicas[0].killProcess()
			c.replicas[1].killProcess()
			c.startAll()
			c.runFor(60_000)
			c.replicas[2].killProcess()
			c.expectProgress("the kept majority is confirmed")
			c.expectFinalBlock(final)
			require.Equal(t, epoch, c.head.Epoch)
			c.killAll()
		}
	}
}

func TestPausedProposerStillGivesTheNodesTheirTime(t *testing.T) {
	c := newSignedCluster(t, 1)
	c.cutAllPower()
	c.setReachableSigners(0)
	c.recoverReplicas(consensus.Waivers{Reports: true}, c.replicas...)
	c.startAll()
	c.findProposer()
	c.replicas[0].process.pausedUntilMs = c.nowMs + stallMs
	c.runFor(stallMs)
	c.expectNextBlock(objectionWindowMs - 3000)
}

func TestGroupWithoutAMajorityIsLeftAndTheLedgerResumesAgain(t *testing.T) {
	c := newSignedCluster(t, 3)
	c.cutAllPower()
	c.startAll()
	hasEntered := func(r *replica) bool { return r.process.node != nil }
	c.runUntil(stallMs, func() bool { return slices.ContainsFunc(c.replicas, hasEntered) })
	// Two proposals pass in turn, and only the proposer enters each group.
	first := slices.IndexFunc(c.replicas, hasEntered)
	for index, r := range c.replicas {
		if index != first {
			r.cutPower()
		}
	}
	c.recoverReplicas(consensus.Waivers{}, c.replicas[(first+1)%3], c.replicas[(first+2)%3])
	c.isCut[(first+1)%3][first], c.isCut[(first+2)%3][first] = true, true
	c.startAll()
	second := -1
	c.runUntil(stallMs, func() bool {
		second = slices.IndexFunc(c.replicas, func(r *replica) bool { return r.index != first && hasEntered(r) })
		return second >= 0
	})
	c.replicas[3-first-second].cutPower()
	c.isCut = [consensus.IndexCount][consensus.IndexCount]bool{}
	c.startAll()
	c.expectProgress("all replicas run")
}

func TestRebootWhileAnotherOfFiveReplicasIsDownNeedsNoResume(t *testing.T) {
	c := newSignedCluster(t, 5)
	c.setReachableSigners(0)
	c.replicas[0].killProcess()
	c.replicas[1].cutPower()
	c.replicas[1].startProcess()
	c.expectProgress("three replicas are confirmed")
	require.Equal(t, 0, c.head.Epoch)
}

// KNOWN-5: the moved replica and the lost one have confirmed blocks that the lagging one lacks.
func TestReplicaOnItsFormerMachineElectsNoLaggingOne(t *testing.T) {
	c := newSignedCluster(t, 3)
	moved, lagging := c.replicas[1], c.replicas[2]
	c.setReachableSigners(0)
	moved.killProcess()
	formerDisk, formerWatermark := moved.disk.cloneSynced(), moved.watermark
	moved.cutPower()
	moved.startProcess()
	c.expectProgress("the others can confirm the moved replica")
	lagging.killProcess()
	c.runFor(8000)
	final := c.head.getFinal()
	c.killAll()
	moved.replaceDisk(formerDisk)
	moved.watermark = formerWatermark
	c.startReplicas(moved, lagging)
	c.expectStallOfRunning("has since run with another watermark")
	c.startAll()
	c.expectProgress("the newest replica is back")
	c.expectFinalBlock(final)
}

func TestRefusedStartDoesNotRevokeTheNextOne(t *testing.T) {
	for _, hasOldDirectory := range []bool{false, true} {
		c := newSignedCluster(t, 3)
		r := c.replicas[0]
		c.replicas[2].killProcess()
		r.killProcess()
		c.runFor(1000)
		currentDisk, watermark := r.disk.cloneSynced(), r.watermark
		if hasOldDirectory {
			r.replaceDisk(r.backup.cloneSynced())
		} else {
			r.cutPower()
		}
		r.startProcess()
		c.expectStallOfRunning("an answer from every replica")
		r.replaceDisk(currentDisk)
		if !hasOldDirectory {
			r.watermark = watermark
		}
		r.startProcess()
		c.expectProgress("a majority has its watermarks")
		c.killAll()
	}
}

// Otherwise the lost blocks, which are in epoch 0, would object to every later proposal.
func TestRecoveryFromABackupOfBlock0BeginsANewEpoch(t *testing.T) {
	c := newSignedCluster(t, 1)
	c.isLossAccepted = true
	c.setReachableSigners(0)
	c.replicas[0].backup = newDisk()
	c.restoreBackups(c.replicas...)
	c.recoverReplicas(consensus.Waivers{Reports: true}, c.replicas...)
	c.startAll()
	c.expectNextBlock(objectionWindowMs)
	require.Equal(t, 1, c.head.Epoch)
}

// A directory that was restored from a mirror has no Raft term, so its log counts as older than any backup's.
func TestObjectionNamesTheReplicaThatHasTheBlocks(t *testing.T) {
	c := newSignedCluster(t, 3)
	restored, lost := newDisk(), c.head
	restored.chain = slices.Clone(c.lastPublisher.disk.chain)
	for index := range restored.chain {
		restored.chain[index].position.Term = genesisBlock.position.Term
	}
	c.restoreBackups(c.replicas...)
	c.expectStall("--abandon-lost-blocks")
	c.replicas[2].replaceDisk(restored)
	c.expectStall("replica 2 has blocks that this log lacks; to keep them, stop the other replicas and start them with producer.key alone")
	for _, emptied := range c.replicas[:2] {
		emptied.replaceDisk(newDisk())
	}
	c.startAll()
	c.expectNextBlock(objectionWindowMs)
	c.expectFinalBlock(lost)
}

func TestRecoveryOutlastsARestartAfterTheCopyOfANewerLog(t *testing.T) {
	c := newSignedCluster(t, 3)
	c.restoreBackups(c.replicas[1])
	c.cutAllPower()
	final, recovered := c.head.getFinal(), c.replicas[:2]
	c.setReachableSigners(0)
	c.recoverReplicas(consensus.Waivers{}, recovered...)
	c.startReplicas(recovered...)
	c.expectStallOfRunning("start the nodes of custody account")
	c.replicas[1].killProcess()
	c.startReplicas(c.replicas[1])
	c.runFor(stallMs)
	c.setReachableSigners(signerCount)
	head := c.head
	c.runFor(stallMs)
	require.Equal(t, true, c.head.Height > head.Height)
	c.expectFinalBlock(final)
}

func TestRecoveryOutlastsACrashAtEachWriteOfTheCopyOfANewerLog(t *testing.T) {
	for writeCount := 1; writeCount <= 6; writeCount++ {
		t.Run(fmt.Sprint("write ", writeCount), func(t *testing.T) {
			c := newSignedCluster(t, 3)
			c.restoreBackups(c.replicas[1])
			c.cutAllPower()
			head, recovered := c.head, c.replicas[:2]
			c.setReachableSigners(0)
			c.recoverReplicas(consensus.Waivers{}, recovered...)
			c.startReplicas(recovered...)
			recovered[1].writesUntilCrash = writeCount
			require.Equal(t, true, c.runUntil(stallMs, func() bool { return recovered[1].process == nil }))
			c.startReplicas(recovered[1])
			c.setReachableSigners(signerCount)
			c.runFor(2 * stallMs)
			require.Equal(t, true, c.head.Height > head.Height)
			c.expectFinalBlock(head.getFinal())
		})
	}
}

func TestRecoveryOutlastsARestartJustAsTheProposalPasses(t *testing.T) {
	for name, restartedIndex := range map[string]int{"proposer": 0, "other member": 1} {
		t.Run(name, func(t *testing.T) {
			c := newSignedCluster(t, 3)
			c.cutAllPower()
			head, recovered := c.head, c.replicas[:2]
			c.recoverReplicas(consensus.Waivers{}, recovered...)
			c.startReplicas(recovered...)
			isConfirmed := func(r *replica) bool { return r.process.storage.GetStatus().IsConfirmed }
			require.Equal(t, true, c.runUntil(stallMs, func() bool { return slices.ContainsFunc(recovered, isConfirmed) }))
			if isConfirmed(recovered[1]) {
				recovered = []*replica{recovered[1], recovered[0]}
			}
			recovered[restartedIndex].killProcess()
			c.startReplicas(recovered[restartedIndex])
			c.runFor(stallMs)
			require.Equal(t, true, c.head.Height > head.Height)
			c.expectFinalBlock(head.getFinal())
		})
	}
}

func TestSignersWithoutHeadersCountOnlyOnceEverySeatHasReportedAndOneSupports(t *testing.T) {
	c := newSignedCluster(t, 3)
	c.cutAllPower()
	final, savedHead := c.head.getFinal(), c.signers[0].head
	for _, emptied := range c.signers {
		emptied.head = nil
	}
	c.expectStall("signers of weight 0")
	c.killAll()
	c.signers[0].head = savedHead
	c.setReachableSigners(signerCount - 1)
	c.expectStall("signers of weight 1")
	c.setReachableSigners(signerCount)
	c.expectNextBlock(0)
	c.expectFinalBlock(final)
}

func TestBackupsFromBeforeTheLaunchWaitForAnObjectionOrAnOperator(t *testing.T) {
	c := newSignedCluster(t, 3)
	c.restoreBackups(c.replicas...)
	c.custody, c.expectsCustody = nil, true
	c.setReachableSigners(0)
	c.expectStall("may be older than the launch")
	c.setReachableSigners(1)
	c.expectStallOfRunning("lacks published blocks")
}

func TestLedgerBeforeItsLaunchResumesAfterARecovery(t *testing.T) {
	for _, waivers := range []consensus.Waivers{{Launch: true}, {Reports: true}} {
		c := newSignedCluster(t, 3)
		c.cutAllPower()
		c.custody, c.expectsCustody = nil, true
		c.setReachableSigners(0)
		c.expectStall("may be older than the launch")
		c.killAll()
		c.recoverReplicas(consensus.Waivers{}, c.replicas...)
		c.expectStall("may be older than the launch")
		c.killAll()
		c.recoverReplicas(waivers, c.replicas...)
		c.startAll()
		c.expectNextBlock(int(consensus.DefaultObjectionWindow.Milliseconds()))
	}
}
