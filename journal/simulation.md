# Deterministic simulation

## Problem

A scenario on 100 processes takes minutes and tries one order of events. The failures that matter need coincidences: a fork between a
rotation and the batch behind it, a restart while a reply is lost. So every decision of a node lives in `internal/replica`, without I/O or a clock,
and the simulation drives that code, the ledger and the auditor from a seed. A seed of about 100 blocks costs one CPU-second, or 27 with 100 nodes.
Nodes' signatures are real; only the traders' are skipped.

## Checking progress in every block

"Everything is paid in the end" is too weak here, because recovery rounds repair nearly any bug at the cost of a block, and that block is the
number that matters. The simulation therefore tracks which nodes were fault-free for a whole interval, and requires the batches to be in the mempool if
those reach the threshold.

Planted bugs showed that this was still too weak. Each is a compiler overlay on the real source, so no switch exists in production code.

| Planted bug | Failed seeds of 20, first version | Now | Reported as |
|---|---|---|---|
| The ledger ignores anchors | 18 | 18 | P4: an orphaned batch is paid |
| The ledger accepts a consumed sequence number | 18 | 20 | P4: a batch is paid again |
| The payout queues are not rolled back | 18 | 19 | P5 |
| Nodes ignore replacement blocks | 18 | 19 | A node refuses a block |
| No recovery rounds | 1 | 7 | Liveness |
| Signatures that arrive before their block are dropped | **0** | 20 | Liveness |
| Collectors do not verify signatures | 10 | 9 | Liveness |
| A syncing node signs | 20 | 20 | Directly |

Eight collectors masked the dropped signatures: one of them nearly always saw the block first. The design claims that one working collector is enough, so the
check now requires every working collector to submit. Redundancy also hid the missing recovery rounds while at most 50% of the messages were lost; loss now goes up to 100%.

The first row is also the case for `wait_for_finality`: signing at the head is safe only because the ledger enforces anchors. With the setting, a payout takes 3 blocks instead of 1
(`TestWaitingForFinalityTakesThreeBlocks`).

## Failures and their causes

No seed has exposed a defect in production code. Every failure was an error in the model or the checks. Seed numbers refer to the code of the time.

| Seeds | Symptom | Cause | Change |
|---|---|---|---|
| 24 of the first 60 | P5: a heartbeat with a wrong hash | The node given a corrupt state sends a heartbeat before its peers' attestations arrive | That node is declared faulty to the auditor |
| 63, 128 | Correct nodes suspect a divergence | The model assumed that one node never has a majority. Among 3 signers the weight cap allows 4/7 | The smallest set has 4 signers |
| 257 | A batch behind a rotation is not pending | The old set regained its threshold 289 ms before the block, within the later batch's retry delay | A batch is required only if its rotation was |
| 374, 497 | A corrupt node never notices | Simulated connections kept a replaced key, so the peer had no weight. The real transport authenticates again | The model does too. That changed these runs; the symptom did not recur in 10,000 seeds |
| 4321, 4893 | A working node does nothing | A repaired slow node was still inside its last delay | It counts as working after the delay |

## The run of 10,000 seeds

`kaldera simulate --seed S --seeds 2500` for S = 1, 2501, 5001 and 7501 at `d98ae4c`: 9,998 passed. The other two are the last row above, and pass since `d0948d8`.

| Exercised | Count |
|---|---|
| Final blocks | 1,029,389 |
| Payouts | 6,888,998 |
| Rotations | 57,742 |
| Evicted orders | 118,475 |
| Batches required in the next block | 582,974 |
| Batches required after an outage | 77,383 |
| Snapshots loaded from peers | 39,249 |
| Replays from genesis | 24,280 |

`kaldera simulate --seeds 150 --nodes 100` at the same commit: all passed, with 10,635 batches required in the next block and no draw without a working collector.

## What it does not cover

The node's runtime (TLS, HTTP, files, goroutines) is replaced by a model. Most seeds have 4 to 13 signers, where
most nodes are collectors; `--nodes 100` covers the other case at a higher cost. A run is too short to reach the bounds on buffers, which unit tests cover.

## Repeated after the rotation confirmation

Seeds 1 to 10,000 at `13930bc`: all passed, with 1,029,435 blocks, 6,936,001 payouts, 49,344 rotations and 1,011 thefts. The first
run had not found the fault that the confirmation fixes (`signer-election.md`); a trace on real processes did.

## Adversaries

10,000 seeds had passed while 18 of 100 operators could take all coins: faults were accidents, and no check asked who could sign. Now half
the seeds have a coalition that draws attacks at random and never reads their results. The other owners neither leave nor approve, so the
check of G1 needs no tally: the coalition's keys must not reach the threshold of the ledger's own authority.

400 seeds under version 1 at `8094607`:

| Violation | Seeds |
|---|---|
| A minority controls custody | 44 |
| A slow or dead signer loses its seat | 21 |
| A threshold's bonds are below the bids and refunds | 5 |
| A vote weakens a protection | 39 |
| A vote activates unknown rules | 22 |

**Wrong guess.** Checking the stake after each block found the third row only in seed 189, and the matching planted bug in seed 440,
because a rotation and the refunds behind it usually execute in one block. With a check directly after the rotation, version 1 fails in
seed 13. The audit does the same.

| Failure under version 2 | Cause | Change |
|---|---|---|
| A partitioned network paid after 5 blocks | Posts that a ledger restart lost were repeated 3 blocks later | Product: repeat them on reconnection |
| A stalled batch lost a block after a fork | The fork's tip opened no recovery round | Product: it does |
| A panic when nodes share a verified block | Prefetch hints of the previous state | Product: reset them |
| Correct nodes suspect a divergence | With a fixed weight cap, one node of a shrunken set can be a majority | Model: wrong hashes only where it cannot |
| 5 of 3,600: a relayed batch was not pending after two intervals | The new check allowed nothing for finding a source after a further fault | Check: four intervals within four blocks of a fault of links or processes, and otherwise still two |
| 1 of 1,649: the same | A cut-off node was replaying from genesis through the relay, at one block a round trip | Check: a syncing node counts only if its head stops advancing |

The fixed weight cap came from writing the check, before any run: a 57% coalition with very unequal bonds reaches 75% if its own small
members leave and so raise the median.

Seeds 1,200 to 4,994 passed at `3cda3f5`: 391,262 blocks, 14,497 with a suspension, 284 upgrades, 3,932 false snapshots refused. 1,200 seeds
take 67, 64 and 63 s on 16 cores at `ad455d8`. Nodes share one verification of each block, and only custody's transactions are verified by the ledger.

A set of fewer than ten equal signers cannot suspend anyone, so only the larger and the unequal seeds exercise suspension.

## Five failures in 10,008 seeds

Found at `9769210`. Each fix is in the product and has a regression test that fails without it. No check changed.

| Seeds | Symptom | Cause | Change |
|---|---|---|---|
| 4314, 5911, 5956 | P1: bids grew at a stale price | The block that activates version 2 trades under version 2, but its version 1 parent records no stale flag, so it had no cap | Activation computes the flag from the parent's feeds with version 1's quorum |
| 2647 | G4, posts | A node posted a wrong signature, and was then repaired and partitioned. It counted any included post of its key as its valid one, and never posted again. Receivers could also drop a second post | A node compares the included signature with its own. A later post replaces an earlier one, which is verified first |
| 3226 | G4, relay | Two cut-off signers relayed through a peer whose mirror reported their posts as accepted and dropped them. Their partition had a correct peer too | A cut-off node also sends each post to two other peers, taken in turn, which do not forward it |

**Wrong guess.** One market's price moving while the other is stale: no price moved in the three failing blocks.

A fix that sends more messages changes the random draws, so a passing seed alone shows little. Seed 2647 keeps its faults, and the batch now executes in
block 42. For 3226, a temporary overlay enabled the copies only after block 84: the source still dropped the posts, and the batch executed in block 86.

Abandoning the source after a missed block was not built: a node selects a source only when a peer is ahead, so it would have no route until the next block.
The copies cost two more ledger submissions for each post of a cut-off node. If the source and both peers fail, the post is still repeated only after three blocks.

## Runs of seeds 1 to 10,008

| Commit | Failed seeds |
|---|---|
| 9769210 | The five above |
| f7072b3 | 2601, and 8582: the audit misjudged which of a block's two decisions came first (fixed in 4a60b8a) |
| 392af98 | 2601 |

## Seed 2601

Found at `f7072b3`, and fixed together with [block delivery](block-distribution.md). G4 requires batch 64 to be pending before block 72. It executes in block 73, one block late. With that violation only
logged (a temporary overlay), the run finishes with no other.

A fork replaces block 68, the batch's anchor, so every signer must sign again after block 70. Six signers lose the ledger 72 ms later, five of them before
they apply the new branch. Their connection has already reported height 70, and the relay treats a reported height as received blocks (`updateFetch`,
`isSourceAhead`). So they fetch nothing until a peer shows block 71. A partition keeps the collectors below the threshold, and the missing posts reach only block 72.

Two experiments still failed the check. One ignored the reported height in `updateFetch`. The other suppressed the report: the five nodes then had block 70
after 1.4 to 2.7 s, but no post of theirs reached block 71, because the fetch timeout and the cut-off timeout (750 ms each) run in sequence.
A fix must probably change both the height rule and these timeouts, which also decide when a merely overloaded node uses its peers. That needs load tests.

The delivery engine counts only verified data from the stream, and one timeout starts both the fetch and the relay. A node that this timeout has delayed posts without the
mempool check, and a post whose direct route fails goes to four peers at once. The relay deadline is two intervals again, also after a fault.
Seeds change with the code, so the case is `TestNodesThatLoseTheLedgerAfterAForksHeightPostInTheSameInterval`.

The stricter deadline and the shards exposed four more cases.

| Case | Outcome |
|---|---|
| Half of the owners lost the ledger just before a large block. The shard timeout and the mempool check then ran in sequence (2 of 2,700 seeds). | The check is timed from the block's first shard. |
| A node's only route replaced its key in the block that the node lacked, and reconnected under a key that the node did not know. | A node authenticates with its key in the active authority until the rotation. |
| In a `split`, all nodes now receive both branches of a large block. A threshold signed the other branch first, and that batch held the sequence number. | The checks accept a pending batch of either branch during a split. |
| A node without a ledger connection was 22 blocks behind, and no peer that it could use offered the next block (seed 806 at 7357769). Its route had restarted from a later snapshot. | The route backfills the gap; see below. |

## Six failures after the delivery engine

Four were faults of the product. Each has a regression test that fails without its fix. Each fix was also run on the failing trace, enabled only from
the last fault on where it would otherwise have changed the earlier random draws.

| Seed, commit | Cause | Change |
|---|---|---|
| 2121, fcb4ccc | Batches behind a missing rotation are not verified, so invalid shares outlasted their recovery round. Their late verdict excluded the repaired senders from the round in which the valid shares arrived. | A share of an earlier round does not count as its sender's attempt. |
| 806, c90d60b | A node at block 39 had one source, which had restarted from the snapshot of block 40. | The source backfills the gap from its ledger endpoint. |
| 9504, 1975046 | Two signers lost the ledger on an orphaned block whose rotation had removed the only signers with the new branch. | A key stays a source until its removal is final. |
| 5809, 820ff52 | Three signers lost the ledger when a restart emptied its mempool. Only a reconnection or three blocks made them repeat their posts. | A relayed node repeats its pending posts after each block that misses the batch. |
| 8999, 1975046 | After a theft at block 28,880, simulated nodes replayed from genesis and did not halt in time. A real node replays from its last certified snapshot. | Model: it does the same. It omits that a real node starts from genesis until it has verified a fetched snapshot. |
| 7927, 1975046 | The only connected signer in a partition had lost its key, and its new key was in a block that the others lacked. Only elected keys are sources. | **The check was narrowed**: such a peer is no route (`knowsOnlyLostKey`). That exemption was [removed later](#exemptions-added-after-4d932fe). |

A non-author checked the last two changes.

**Rejected for 806.** Fetching a snapshot at a smaller lag is simpler, but custody certifies snapshots, so none is certified while payouts wait for the lagging node.

**Wrong guess.** The first test of the backfill on real sockets also passed without it, because the node lagged enough to fetch a snapshot.

| Commit | Run | Failed seeds |
|---|---|---|
| 1975046 | Seeds 1 to 9,974 | 7927, 8999, 9504 |
| 1975046 | Ledger replication, seeds 0 to 9,999 | None |
| 820ff52 | Seeds 1 to 10,000: 1,319,000 blocks, 780 s on 32 cores | 5809 |
| 820ff52 | The planted bugs of both simulations | All were found |
| d7e5a97 | Seeds 5100 to 7998 and 8200 to 9998, with the fix for 5809 | None |
| ca496ee | Seeds 1 to 10,000, with the exemptions below | None |

Seed 5809 passed at 1975046. A change to the controller changes the draws, so each run after one is a new sample that can find another rare case.

## Exemptions added after 4d932fe

A non-author read the difference of the simulation and the auditor from `4d932fe` to `ca496ee`.

| Exemption | Outcome |
|---|---|
| `knowsOnlyLostKey` in the relay check (seed 7927) | Deleted, and G4 has its earlier wording again. The product changed; see below. |
| `isPendingOnOtherBranch` in the mempool and route checks, and the same allowance in the check of used posts (seed 728) | Deleted. The fault was in the ledger: a batch that cannot execute on its own branch held the sequence number against one that can. It now yields. Making nodes wait for their own stream's branch was rejected, because every slow stream would then cost a timeout. |
| G3 lets a higher `bond_min` unseat a signer before version 3 | Kept. It is version 2's rule, whose blocks must replay to the same hashes, so no release can meet the check there. It came with the attack that raises `bond_min`, and covers only a bond below the voted minimum. |
| The checks of version 3, and the stake behind refunds that version 1 caused, apply only from the activation | Kept for the same reason. At `4d932fe`, an upgrading run skipped the checks of stake, parameters and seats at every height. |
| After a mismatch, a node replays from its last certified snapshot (seed 8999) | Kept. It corrects the model, and the deadline is unchanged. |
| Repairing a node that sent false shards restarts it | Kept. The fault is new, and a real node needs a restart to run other software. |
| The audit's cause `block_delivery` | No exemption: it labels a late block, and excuses no deadline. |

### A peer with an unknown key

The simulation showed only a part of the problem, because it connects every pair of nodes. A real node also refused the handshake.

| Layer | Change | Rejected |
|---|---|---|
| Transport | A dial that finds another key at an operator's endpoint lets that one key connect. | Accepting any key while no blocks arrive: strangers could occupy those connections. |
| Blocks | Unelected peers become sources once they alone have been ahead for a timeout. Another route's next block cancels their requests. | Ranking them last among the ordinary sources: one that announces each block first and withholds it would cost a timeout. |
| Posts | After a failed attempt, a copy goes through unelected peers, and the attempt is repeated anyway. | Making them ordinary routes. That was built first, but a false or missing answer delayed the next attempt by up to 2 s. |

With a faulty candidate that announces each block 0 to 2,100 ms early, delivery is never later than without it by more than one status
interval, 46 ms (`fallback_test.go`). A node still has no connection to an operator whose only endpoint is in a block that it lacks.

Seeds change with the code, so an overlay made the case frequent: a node that loses its key keeps the only ledger connection, splits
are 2.5 times as frequent, and repairs are rare. Both rows use the checks without exemptions, and 9 signers.

| Product | Failed seeds |
|---|---|
| `ca496ee` | 4 of 100: three in the relay check, one in the check of used posts |
| With these changes | 0 of 300, which had 67 lost keys |

With 11 signers, 1 of 500 such seeds failed through an error of the model. When a node changed its key, only its peers' ends of the connections were reset, so it
never sent its status again. The real transport closes both ends. With that corrected only from the seed's last ledger cut-off on, the batch was pending in time. No check changed. Afterwards 900 of 900 such seeds passed.

## Three unreliable checks

**A withdrawal took 2 blocks at the activation of version 3.** With 5 nodes at `ca496ee`, and a load average of 30 to 110 on 32 cores, 3 of 8 runs of
`scripts/check-upgrade` showed it. Each time the late batch was that of the block before the activation, in which the script closes 205,000 orders. Nodes posted their
signatures too late, so no rule is involved. G6 allows such a block 2 s on two cores, and the script gave all nodes together 1 s.

- Over half of that block's time went into doubling the event list and the undo log. They are now reserved once. In alternating replays, 12 each, the block took
  129 to 244 ms instead of 224 to 385 ms, and allocated 59 MiB instead of 127 MiB.
- The script required more than is promised, so it was changed to run the activation at the default interval of 3 s. With both changes, 6 of 6 runs passed, and one with 25 nodes.
  A non-author then ran it at 1 s with the first change alone. All 8 runs passed at a load average of 22 to 62, so the script has its interval of 1 s again.

One of those runs exposed a second fault. The feed abstained after the activation, because its window still held one obstructed block of
version 2, so the price was stale under version 3. It now abstains only under version 2.

**`signer-rotation --lockstep` had a second rotation.** While custody is held, every block misses the batch, and the signers must post their signatures by the second miss.
Lockstep did not wait for posts, so that block could follow within milliseconds and suspend a healthy signer. It now waits for them for up to 3 s. With two of 10 nodes
sharing a core with eight busy loops, 4 of 12 runs failed before and none of 12 afterwards. Slowing all nodes alike reproduced it in only 1 of 20 runs.
In one run of another trace, a paused node apparently signed the next block. `SIGSTOP` takes effect asynchronously, so the runner now waits for the stop. That failure was not reproduced.

**The transaction topic repeated a stage,** and `87d40cf` made its test skip that. A non-author's verdict: the topic must be able to repeat a stage, because a fork can include
a transaction again with another outcome between two updates. But it also repeated an outcome as of the same block, after a late notification or at a heartbeat, and
the test accepted any repetition. The node now repeats a stage only as of another block, and the test fails otherwise. Comparing whole outcomes was rejected, since each
wait would have to keep one.

## All seeds without the exemptions

Both runs used `kaldera simulate --seed 1 --seeds 10000`.

| Commit | Run | Failed seeds |
|---|---|---|
| d1cd6ae | 1,318,820 blocks | 2472, 2766, 2998 |
| 8c09d96 | 1,318,975 blocks, 1,029 s on 32 shared cores at a load average of about 40 | None |

No fault, draw or deadline of the simulation changed between them. Each fix has a regression test that fails without it. Seeds 2766 and 2998 also pass
on their original traces, with the fix enabled only for the two intervals before the violation and from then on.

| Seed | Cause | Change | Test |
|---|---|---|---|
| 2998 | Four signers lost the ledger together. Each chose its source while the others still announced a hop count of 0, and then kept it. Their calls circled, although each had a connected peer. | A route that is nearer to the ledger replaces the source, unless it has failed more often. A peer's call goes to the nearer route in any case. | `TestMutualSourcesChangeToThePeerWithALedgerConnection`, `TestCallDoesNotCircleAmongNodesThatAbandonedTheOnlyConnectedPeer` |
| 2766 | A ledger restart lost the posts of four relayed nodes. The fix for 5809 repeated posts only after a missed batch, and earlier batches filled the next block, so it missed none. | A relayed node repeats each post that the next block lacks, also if it becomes relayed only after that block. This replaces the earlier rule. | `TestRelayedNodeRepeatsALostPostOnceAfterAFullBlock` |
| 2472 | **The audit was wrong.** When a membership decision passed, it voided the open votes on parameters, and so reported a valid upgrade under G2. `kaldera audit` had the same fault. | It voids only ballots on approvals and expulsions, as the rules and the docs do. A non-author checked this. | `TestApprovalBetweenTheVotesOnAParameterVoidsNone` |

Two fixes for 2998 were rejected without being built. Always taking the nearest route would let a faulty peer attract every call with a false hop count.
Abandoning a source after an empty reply would make every node leave its only connected peer during a ledger restart.

**Still weak.** A hop count cannot be verified. A faulty elected peer can so attract the calls that a node forwards for others, if that node is itself two or more peers
away from one with a ledger connection. The simulation has no such topology.

At b62538e, the simulation still found all 21 planted bugs. The scenarios `ledger-cut-off`, `peer-partition` and `signer-rotation-lost-key` passed once each with 10 node processes and 1 s blocks.

## 10,000 seeds

Seeds 1,000 to 9,249 ran at 98e579bf, and the rest up to 10,999 at a6da7966; 750 of them in `fast`. One failed. In seed 8055 the check of fees saw a signer that lagged before and after a block, and yet earned in it.
Its old key had gone silent at the new height, so its healthy substitute held the seat when a rotation distributed the pool. The audit, which models that moment, agreed with the product.
The check now also looks at each rotation. With the rule removed from the product, it still reports the fees.

250 seeds in `fast` on 32 cores ran out of memory at 93 GB, because each takes up to 3 GB. They were repeated eight at a time.
