# CORE-801: a restarted node forgets voided ballots

**Found** by a model that tested restarts, also in 0.5.0. The restarted node omitted a voided ballot from `operator status`, `/v1/signers` and `KalderaBallotVoided`, while the others listed it.

**Cause.** No rule reads voided ballots, so they are in no snapshot.

**Fix.** While an unexpired voided ballot exists, a node writes a small `.ballots` file beside each of its snapshots and resume points, and loads it with that snapshot if it names the same checkpoint.
No snapshot or hash changes. A damaged file costs only the list. By reading, 0.5.0 deletes these files as invalid or obsolete.

**What remains.** A fetched snapshot, or one of 0.5.0, has no such file, so the node lacks the earlier voided ballots until they expire after a day. The open proposals and their counted ballots are right.
Hashing them would change the rules, and a peer's list could not be verified.

**Tests.** `TestRestartKeepsVoidedBallots`, `TestResumePointKeepsVoidedBallots`, `TestSnapshotLoadsBesideAnInvalidBallotsFile`, and `TestExpectedFailureVoidedBallotIsListedAfterASnapshot` for the remainder.
