# TABLE-700: a restarted node reports `paying` during a stall

**Found by:** A model that ran `tools/promisecheck/run-local standard` with `SEED=2865964233` on a busy machine.

**How it showed:** `equal-responses` failed. From block 89 to 92, `/v1/queue` said `stalled` on most nodes and `paying` on three that had restarted at block 86 (O12).

**Cause:** A controller that continues from a snapshot or a resume point excused every block up to that state. It has no header of that block, so it also took the next one for the start of a fork, and excused three more.
By the record, those nodes had continued from block 84, and so excused 87. The forks at 87 and 89 each had an excused parent on them, but not on the others, and extended the error.

**Fix:** The controller starts from the state's own count of missed blocks. On an EVM chain that gives `/v1/queue` the answer of every other node.
On the simulated ledger it subtracts three blocks, because the first of them may have started a fork. So a node that restarts in an established stall reports it at once. When a node posts its signatures is unchanged.

**What remains:** The case of that run. If the state counts up to three missed blocks, it is equal to one in which a fork excuses them, and the node still reports the stall up to three blocks late, or later after further forks.
If successive forks have excused more than three, it now reports a stall too early. The promise check can still fail on either.

| Option | Why not |
|---|---|
| Assume no fork at the start | A node that restarts at a fork would report a stall on a healthy exchange. `TestForkAtTheSnapshotIsNoStallOnARestoredNode` holds that. |
| Save the excused height with each resume point and snapshot | It would be exact for a node's own files, but a peer's snapshot does not certify it. Not tried. |
| Put the excused height in the state | It would be exact, but is a rule change that makes the state depend on the header's branch. Not tried. |

**Tests:** `TestRestoredNodeReportsAStallThatPrecedesItsSnapshot` and `TestRestoredNodeHasTheSameSettlementOnAnEVMChain` fail without the fix. `TestExpectedFailureRestoredNodeReportsAStallThatStartsAtItsSnapshot` shows what remains.

**LAST-720.** A model that tested this fix confirmed the early report. With custody held and a fork every three blocks, a restarted node said `stalled` and the others `paying` for seven blocks, in both runs; 5aca3725 agrees with them.
The batch had really missed those blocks, so the fix stays.
