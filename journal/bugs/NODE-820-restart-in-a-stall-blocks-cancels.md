# NODE-820: nodes that restarted during a stall took no cancels (narrowed, and open)

**Found by:** A model that tested the second fix of [TABLE-700](TABLE-700-restored-node-hides-a-stall.md), which caused it. No release has it.

**How it showed:** With custody held for 10 blocks, all four nodes restarted from a snapshot at block 39. Matching went on, but they reported `syncing`, and the clients use no such node.

| Blocks after the restart | Block of `kaldera cancel --all` before that fix | With it | Now |
|---|---|---|---|
| No fork | The next | The sixth | The next |
| A fork every third block | The next | Not sent in 27 blocks | The next |

Payouts resumed in the first block after the hold in every run.

**Cause:** The upper bound of the excused height assumed a fork at the state's block, however old the stall was. Each further fork renewed that bound.

**Fix:** The node fetches the headers from two blocks before the last punctual one up to its state, and checks their hash links. The controller recomputes both bounds from their branches, and from the blocks that it has applied since.

**Cost:** One request to the ledger for each 4,096 missed blocks at each start, which is repeated every second until it succeeds. Signing does not wait for it.

**What remains:** A fork at the first missed block, or the two before it, excuses nothing if an older batch was late then. The state does not show that, so the bounds still differ.
With a fork at that block and every third after it, the nodes were syncing until the third block after the last fork. A node without a ledger endpoint also waits as before. Meanwhile its status has `signing: false`, although it signs.

| Option | Why not |
|---|---|
| Stay live, and omit `settlement` | Every released client would send deposits during the stall. |
| Stay live, and report `stalled` | That is [LAST-720](LAST-720-restarted-node-reports-stall-early.md). |
| Put the excused height in the state | It would be exact, but only under a new rules version. Not tried. |

**Tests:** `TestNodeThatRestartsFromASnapshotInAStallIsLiveWithoutAnotherBlock` fails without the fix. `TestRestoredNodeWithTheEarlierBranchesKnowsTheSettlement` compares every field for 64 patterns of forks.
`TestExpectedFailureRestoredNodeKnowsTheSettlementAfterAForkAtTheFirstMissedBlock` shows what remains.
