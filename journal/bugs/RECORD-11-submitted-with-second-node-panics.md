# RECORD-11: `ConfirmSubmitted` with `ConfirmOnSecondNode` panicked

**Found by:** A model that checked clients' records against the promises.

**How it showed:** Any call with both options and two nodes ended the program, after its transaction was sent.

**Cause:** The comparison of two nodes' reports read an outcome, which stage `mempool` lacks.

**Fix:** At that stage, any second node's report of an admission or an inclusion confirms the first.

**Cost:** None.

**Tests:** `TestEveryConfirmationLevelWorksWithASecondNode`, which panics without the fix, and `TestOneNodesAdmissionIsNoSuccessWithConfirmOnSecondNode`.
