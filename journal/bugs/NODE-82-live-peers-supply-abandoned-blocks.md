# NODE-82: peers supply abandoned blocks to a starting node (partly fixed)

- **Found by:** a model that reran the cases of NODE-81 and NODE-83 after their fixes.
- **How it showed:** The peers had the abandoned blocks and had not halted for a `final_fork`. A starting node halted, kept syncing toward their height, or was `stale`.
- **Cause:** The producer signed both branches, and a starting node has no recent block with which to compare a peer's head.
- **Fix:** A node stops announcing its head once an endpoint shows a signed head that is below the node's final block, but newer than the node's head.
  An emptied node then reached the recovered branch in 6 of 6 starts, and a restarted one in 2 of 2.
- **Rejected:** Using the unsigned answers of NODE-80 for that, because a mirror could then silence the nodes behind it.
- **Cost:** One signature check for each probe of an endpoint that is below the node's final block.
- **Second fix:** A peer has no such proof without a ledger link, or before the recovered ledger's first block. So the starting node decides too: an abandoned branch never grows,
  and a peer's head counts only once it has risen, is dated within this run, or is the head that the ledger's leader names. That also excludes a branch that is dated in the future.
  Without a ledger link, it refuses a snapshot above the heads that count. With `--moved-ledger`, 3 of 3 starts failed at 4f5887f, and none with the fix.
- **Its cost:** A node that starts without a ledger link begins to catch up at the next block, up to one interval later. Two account queries at each start.
- **Third fix:** A peer that caught up on the abandoned branch rose, and so counted as confirmed. A model showed that on real processes in 5 of 5 runs, in which the emptied signers
  followed it and paid nothing. The rise exists only for wrong clocks. So a head that is dated before the node's start must now rise twice in a row at no more than twice the pace of
  its timestamps. A head that is dated later counts at its first rise, as before. With a paused peer that resumed after two emptied signers had started,
  those followed it before the fix, and reached the recovered branch with it (one run each).
- **Its regression:** A model found that the first version required a later timestamp. After the ledger's clock had stepped back, restarted signers without a ledger link confirmed no peer.
  An equal timestamp now counts (`TestOldHeadThatRisesWithoutANewTimestampIsConfirmed`), so a peer that catches up on such abandoned blocks is confirmed too.
- **Fourth fix:** Without the ledger's answer, the download of a snapshot from an operator's endpoint needs the key of a confirmed peer, which the stream's handshake proves.
- **Their cost:** Without a ledger link, a node waits for a peer that has caught up, and for up to three blocks if its clock is fast. If it cannot dial a confirmed peer and has no seed or URL, it replays.
- **Open:** A seed or a URL can still supply a snapshot below the present height. They exist for a node whose chain lists no reachable operator, so they may be no peers.
  By reading, a peer that catches up is still confirmed if it is about as slow as the ledger, or if the branch is dated in the future. Blocks from a peer of 4d932fe need no confirmation,
  and a majority that has no proof and still attests the abandoned branch halts the node once the ledger reaches that height.
- **Rejected, by reading:** Requiring a rise above every announced head, which would strand a node with a wrong clock on the lower, recovered branch.
- **Failed:** Letting the starting node ignore a peer's head that is higher but older than an endpoint's signed head. With `--moved-ledger`, 2 of 3 starts still stayed `syncing`.
  By reading, a peer's status can precede the endpoint's answer, and neither the follower's nor the controller's ledger height can fall.
- **Tests:** `TestHeadIsNotAnnouncedAfterALowerAndNewerLedgerHead`, `TestPeerHeadCountsOnlyOnceItsBranchIsShownToBeCurrent`,
  `TestEmptiedNodeThatStartsBeforeTheRecoveredLedgerIgnoresAPeerOnTheAbandonedBranch`, `TestNodeBehindALaggingMirrorFollowsAPeerAtTheLeadersHeadBeforeTheNextBlock` and both `node82_*.py`.
  `TestOldHeadIsConfirmedOnlyIfItRisesAtThePaceOfItsTimestamps` replaces the case in which any rise confirmed an old head.
  One case of `TestNodeWithoutALedgerLinkRefusesTheSnapshotOfAnAbandonedBranch` is an expected failure. The scripted blocks of package `ledgerclient` are now dated at their test's start.

## Provisional state

This section and the next describe an attempt, most of which [was removed](#the-automatic-discard-was-removed).

[Epochs](../node-epochs.md) replaced the fixes above. An emptied node that started before the ledger still copied the abandoned blocks, and halted at the new epoch.

- **Fix:** The node no longer guesses the branch. If its data directory was empty at the start and it has never been live, it has attested and served nothing, and holds no evidence of its own.
  A halt for a final fork by a later epoch then ends the run instead. The process empties the directory, and runs again with `epoch_min` at that epoch, so each repeat needs a later one.
- **A race that the test found:** The ledger's height could reach the controller before the header that proves the loss. The node was then live on the lost blocks for one step, in 1 of 5 runs.
  A starting node now waits for that header.
- **A first version failed the script:** The resumed ledger answered with its old head for one interval, and the node, being above it, became live.
  A provisional node whose final block no endpoint has reached now waits for one that has, or for a peer with current blocks.
- **Rejected, by reasoning:** A marker file that keeps the state provisional across restarts. An earlier release would leave it in place while it attests, and an upgrade would then delete evidence.
- **Cost:** The API's port is closed for a moment.
- **What remains:** A node that is restarted in between halts, as does one that first sees the new epoch at one of its top two heights and so becomes live.
- **Tests:** Those of `provisional_test.go`, `TestStartingNodeSignsNothingBetweenALaterEpochsHeightAndItsHeader`
  and `node82_peers_on_abandoned_branch.py --before-ledger`.

## The provisional state's regression

A model that tested it paused a new node at block 405 of 1,002, which it was reading from the ledger. The ledger and all signers returned from backups of block 184, and resumed without any flag.
The node had the only proof of that loss. It deleted it and became live, against N6. 699c950e halted.

- **Cause:** A later epoch does not imply that an operator has abandoned anything.
- **Fix:** The node halts if an endpoint had shown, in an earlier epoch, its final block or a head at which a lost block is final. A node that starts after the loss sees neither.
  Before it discards anything, it logs its signed heads as an error.
- **What remains:** A node that has heard only from peers cannot tell the two cases apart. It starts again, and only its log keeps the proof.
- **Test:** `TestSyncingNodeHaltsForTheLossOfBlocksThatItsEndpointHasShown`.

## The automatic discard was removed

The remaining case hid a real loss. A new node without a ledger link copies blocks from its peers. The ledger and those peers return from backups and resume without any flag, and the node's link returns.
It then deleted the only copy of the lost blocks and reported no halt, against N6. 699c950e has no code that discards a state.

| Option | Why not |
|---|---|
| Keep the headers in a file, report them, and start again | The node would still sign on the new branch, and lose the state that an audit needs. N6 promises a halt. |
| Discard only after an operator's decision | No header records `--abandon-lost-blocks`, and an endpoint's word is unsigned. A signed record needs a new header format. `epoch_min` already states that decision, and prevents the copy. |

- **Decision:** Every node halts for a lost final block again, and none deletes its data directory. NODE-82 is open as at 699c950e: it costs a second emptying.
- **No fix is possible in the node:** It gets the same blocks from its peers and the same later header, whether an operator has abandoned those blocks or the ledger has lost them unnoticed. So it halts in both cases or in neither.
  It could only avoid the copy by waiting for a ledger that serves no block during a proposal, and an emptied signer could then show no header for it.
- **Kept:** A starting node waits for the later epoch's header, and an emptied one for an endpoint that has reached its final block or for a live peer. Both only delay `live`.
- **Tests:** `TestSyncingNodeHaltsForTheLossOfBlocksThatOnlyItsPeerHasShown` fails with the discard. The test of the discard and `--before-ledger` are expected failures.
  The tests of a restart in between and of a directory with a file were deleted, because they covered only the conditions of the discard.
