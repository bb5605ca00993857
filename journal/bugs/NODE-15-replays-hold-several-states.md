# NODE-15: concurrent replays each hold a copy of the state

- **Found by:** a model that read the API's code for KNOWN-20.
- **How it showed:** In a test, a stream's restore ran beside a backfill, and beside a statement's replay. Clients start two of the three. The peak memory was not measured.
- **Cause:** Each kind of replay limited only itself. Only the backfill yielded to a snapshot's verification.
- **Fix:** All three run in one `background.Slot`. A backfill and a statement take turns, so no client can starve a backfill. A restore takes at most a minute and
  cancels either. A verification cancels or refuses all three.
- **Cost:** A statement's replay answers 202 until a backfill has ended, which a full disk can prolong. A cancelled one answers 503 and starts again. A cancelled
  backfill restarts from a snapshot. During a verification, a cursor from before the node's start gets `cursor_expired`.
- **Test:** `TestStreamRestorePreemptsABackfillThatThenCompletes` and `TestStatementReplayNeverRunsBesideAnotherReplay` fail with a slot that admits several replays.

These copies are outside the slot:

- The first request for the genesis block loads the genesis state, once in a run.
- A fetched snapshot, or the replay after a mismatch, is loaded before it replaces the node's own state.
- A node that halts during a verification keeps that replay's state.
- A verification does not wait for the replay that it cancels to end.
