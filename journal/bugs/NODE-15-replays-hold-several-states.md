# NODE-15: concurrent replays each hold a copy of the state

- **Found by:** a model that read the API's code for KNOWN-20.
- **How it showed:** In a test, a stream's restore ran beside a backfill, and beside a statement's replay. Clients start two of the three. The peak memory was not measured.
- **Cause:** Each kind of replay limited only itself. Only the backfill yielded to a snapshot's verification.
- **Fix:** Partial. A backfill and a statement share one `background.Slot` (see NODE-64), and a verification cancels or refuses both.
- **Failed:** 4591419 also put the stream's restore into the slot. That caused NODE-40 and NODE-41, which ordinary use meets, so it was undone.
  A full fix must release the slot while the history cannot write, and keep a cursor valid while its restore waits.
- **Cost:** A statement's replay answers 202 until a backfill has ended, which a full disk can prolong. A cancelled one answers 503 and starts again.
- **Tests:** `TestOrdinaryReplaysRunInTurnWithoutPreemption` and `TestStatementReplayYieldsToAVerification`. `TestStreamRestoreHoldsNoThirdCopyOfTheState` is an expected failure.

These copies are outside the slot:

- A stream's restore takes at most a minute, and only in the 256 blocks after a start.
- The first request for the genesis block loads the genesis state, once in a run.
- A fetched snapshot, or the replay after a mismatch, is loaded before it replaces the node's own state.
- A node that halts during a verification keeps that replay's state.
- A verification does not wait for the replay that it cancels to end.
