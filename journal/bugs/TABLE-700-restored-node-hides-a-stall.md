# TABLE-700: a restarted node reported `paying` during a stall

**Found by:** A model that ran `tools/promisecheck/run-local standard` with `SEED=2865964233` on a busy machine.

**How it showed:** `equal-responses` failed. From block 89 to 92, `/v1/queue` said `stalled` on most nodes and `paying` on three that had restarted at block 86 (O12).

**Cause:** Forks excuse missed blocks, but a state does not show them. A controller that continued from a snapshot or a resume point guessed: it excused every block up to that state, and three more.
By the record, those nodes had continued from block 84, and so excused 87. The forks at 87 and 89 each had an excused parent on them, but not on the others, and extended the error.

**Fix:** The controller no longer guesses. It keeps two bounds of the excused height: the state's own count of missed blocks, as if there had been no fork, and a fork at the state's block. Each block updates both, and they meet once no batch is late.
While they give different states of settlement, the node reports `syncing`. While they differ in any field, so does `/v1/queue`. A header with branch 0 proves that there was no fork, so an EVM chain has no such wait. When a node signs and posts is unchanged.

**Cost,** which the fix of [NODE-820](NODE-820-restart-in-a-stall-blocks-cancels.md) has removed from most stalls: A node that restarts while a batch is late serves no reads and takes no orders until 5 blocks after its state, or 27 in `fast`. Each fork meanwhile can add to that. There is no wait if too little weight sends heartbeats, or if custody is frozen.
`/v1/queue` can wait until a missing signer's next heartbeat or its silence, and `/v1/status` does not name that signer as withholding meanwhile.

| Option | Why not |
|---|---|
| Assume no fork at the start | A node that restarts at a fork would report a stall on a healthy exchange. |
| Assume that the first missed block started a fork | This was the first fix. It reported a new stall up to three blocks late. A model that tested it also saw a stall reported seven blocks early, after successive forks (LAST-720). |
| Save the excused height with each resume point and snapshot | It would be exact for a node's own files, but a peer's snapshot does not certify it. Not tried. |
| Only fetch the earlier headers | It needs the bounds too, for a ledger that does not answer. |
| Put the excused height in the state | It would be exact, but only under a new rules version. Not tried. |

**Tests:** `TestRestoredNodeNeverContradictsOthersAboutAStall` tries 64 patterns of forks and six restore points. It and `TestRestoredNodeHasTheSameSettlementOnAChainWithoutBranches` fail without the fix.
`TestRestoredNodeKnowsTheSettlementWhileNoBatchIsLate` and `TestQueueIsRefusedWhileTheNodeCannotTellItsSettlement` cover the rest.
