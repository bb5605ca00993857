# NODE-98: a resumed stream revoked a final update (partly fixed)

- **Found by:** a model that tested the fix of NODE-85 on real processes. That fix exposed it for small blocks; by reading, blocks with shards had it before.
- **How it showed:** A stream got update 20 with `final_height` 19, ended during a split of depth 2, and resumed after it. It got `rollback` 18, and update 19 again (A12).
- **Cause:** A replaced cursor always rolled back by two blocks. But after a rollback, a client's final block is closer to its cursor.
- **Fix:** The cursor carries the final height: its height has a leading zero for each block by which that is closer. A node rolls back no further,
  keeps that height in the cursors that follow, and answers `behind` until it is final there too.
- **Cost:** A cursor next to a rollback can differ in text from `HEIGHT:BLOCK_HASH` of its block. A resumed stream can need one more encoding.
  A node of an earlier release accepts such a cursor, and rolls back two blocks.
- **Second fix:** A cursor that a client makes from an HTTP response has no leading zeros. So a node also keeps the final height of each recent block that it applied
  just after a rollback, and uses it for such a cursor. That covers the node that gave the response, and each that followed the same split. It was not run on real processes.
- **Not enough alone:** A map of final heights, which another or a restarted node lacks.
- **Rejected:** A third field in the cursor, which earlier releases refuse. Capping `final_height` at the cursor's height minus 2, because the client
  has seen the higher one before the rollback. Undoing NODE-85, whose bug delayed payouts.
- **Open:** An earlier release rolls back two blocks for every cursor that it accepts, so no change of this release's node can stop that.
  A node that never applied the block of a cursor without leading zeros cannot tell whether its parent was replaced too, so it must roll back two blocks. The update that is sent again is the same unless that node is on the losing branch.
  Not tried: letting both clients drop such a rollback and its updates. A saved cursor and other clients would still get them.
  `TestCursorWithoutLeadingZerosRevokesNoFinalUpdate` is the expected failure.
- **Tests:** `TestNodeThatAppliedTheCursorsBlockRevokesNoFinalUpdate` and
  `TestResumingAfterASplitRevokesNoFinalUpdate`. `TestResumingOnAnotherNodeAfterASplitRevokesNoFinalUpdate` ends a stream after every message,
  and resumes it on ten nodes in different phases of a split, in every order.
