# NODE-15: concurrent replays each hold a copy of the state

- **Found by:** a model that read the API's code for KNOWN-20.
- **How it showed:** In a test, a stream's restore ran beside a backfill, and beside a statement's replay. Clients start two of the three. The peak memory was not measured.
- **Cause:** Each kind of replay limited only itself. Only the backfill yielded to a snapshot's verification.
- **Fix:** A backfill and a statement share one `background.Slot` (see NODE-64), and a verification cancels or refuses both.
  A stream's restore now cancels both too, and waits at most 3 s for them to end. With a full history volume, a real node resumed a stream after 3.1 s, and finished its backfill once it had space.
  A cancelled backfill releases its state at once, also while it waits for disk space. A restore cancels a verification as well, which drops its state and later continues from its saved progress.
  A real node with a stalled verification resumed a stream after 0.8 s, and then finished the verification and its history.
- **Failed:** 4591419 also put the stream's restore into the slot. That caused NODE-40 and NODE-41, which ordinary use meets, so it was undone.
- **Cost:** A statement's replay answers 202 until a backfill has ended, which a full disk can prolong. A cancelled one answers 503 and starts again.
  A restore makes a backfill start again from the snapshot below its first gap.
  A verification loses up to 5 minutes of progress. Clients can delay it only during the 256 blocks after a start or a snapshot's load.
- **Tests:** `TestOrdinaryReplaysRunInTurnWithoutPreemption` and `TestStatementReplayYieldsToAVerification`; for the restore,
  `TestStreamRestorePreemptsABackfillWhichThenStartsAgain` and `TestUrgentReplayPreemptsOthersAndWaitsForThemOnlyUntilItsTimeout`.
  Also `TestStreamRestoreHoldsNoThirdCopyOfTheState`, `TestPreemptedBackfillReleasesItsStateWhileTheDiskIsFull` and `TestPreemptedVerificationContinuesFromItsSavedProgressToTheSameVerdict`.

These copies are outside the slot:

- The first request for the genesis block loads the genesis state, once in a run.
- A fetched snapshot, or the replay after a mismatch, is loaded before it replaces the node's own state.
- A node that halts during a verification keeps that replay's state.
- A verification does not wait for the replay that it cancels to end.
