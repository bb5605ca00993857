# NODE-98: a resumed stream revoked a final update (partly fixed)

- **Found by:** a model that tested the fix of NODE-85 on real processes. That fix exposed it for small blocks; by reading, blocks with shards had it before.
- **How it showed:** A stream got update 20 with `final_height` 19, ended during a split of depth 2, and resumed after it. It got `rollback` 18, and update 19 again (A12).
- **Cause:** A replaced cursor always rolled back by two blocks. But a node that changes branches has a final block that is closer to its head.
- **Fix:** The hub keeps the final height at which each block of its window was replaced, and rolls back no further. The tester's case passed 2 of 2 runs.
- **Cost:** One map entry for each replaced block of the window.
- **Open:** Another or a restarted node may not know that height. A client that applies every rollback stays correct.
- **Not built:** Putting the final height into the cursor, which changes its format. Lowering `final_height` does not help a client that has seen the higher one.
- **Rejected:** Undoing NODE-85, whose bug delayed payouts and suspended a healthy signer.
- **Tests:** `TestResumingAfterASplitRevokesNoFinalUpdate`. `TestResumingOnAnotherNodeAfterASplitRevokesNoFinalUpdate` is an expected failure.
