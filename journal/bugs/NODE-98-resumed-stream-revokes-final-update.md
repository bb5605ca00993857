# NODE-98: a resumed stream revoked a final update (partly fixed)

- **Found by:** a model that tested the fix of NODE-85 on real processes. That fix exposed it for small blocks; by reading, blocks with shards had it before.
- **How it showed:** A stream got update 20 with `final_height` 19, ended during a split of depth 2, and resumed after it. It got `rollback` 18, and update 19 again (A12).
- **Cause:** A replaced cursor always rolled back by two blocks. But after a rollback, a client's final block is closer to its cursor.
- **Fix:** The cursor carries the final height: its height has a leading zero for each block by which that is closer. A node rolls back no further,
  keeps that height in the cursors that follow, and answers `behind` until it is final there too.
- **Cost:** A cursor next to a rollback can differ in text from `HEIGHT:BLOCK_HASH` of its block. A resumed stream can need one more encoding.
  A node of an earlier release accepts such a cursor, and rolls back two blocks. So does any node for a cursor that a client made from an HTTP response.
- **Replaced:** A map of the final heights at which blocks were replaced, which another or a restarted node lacked.
- **Rejected:** A third field in the cursor, which earlier releases refuse. Capping `final_height` at the cursor's height minus 2, because the client
  has seen the higher one before the rollback. Undoing NODE-85, whose bug delayed payouts.
- **Open:** The two cases under Cost. An earlier release rolls back two blocks for every cursor that it accepts, so no change of this release's node can stop that.
  A cursor from an HTTP response lacks the final height. The update that is sent again is the same unless that node is on the losing branch.
  Not tried: letting both clients drop such a rollback and its updates. A saved cursor and other clients would still get them.
  `TestCursorWithoutLeadingZerosRevokesNoFinalUpdate` is the expected failure.
- **Tests:** `TestResumingAfterASplitRevokesNoFinalUpdate`. `TestResumingOnAnotherNodeAfterASplitRevokesNoFinalUpdate` ends a stream after every message,
  and resumes it on ten nodes in different phases of a split, in every order.
