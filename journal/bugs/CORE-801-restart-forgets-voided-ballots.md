# CORE-801: a restarted node forgets voided ballots

**Found** by a model that tested restarts, also in 0.5.0. The restarted node omitted a voided ballot from `operator status`, `/v1/signers` and `KalderaBallotVoided`, while the others listed it.

**Cause.** No rule reads voided ballots, so they are in no snapshot.

**Open.** No fix was tried. It needs either a change of the hashed state or a separate record in each node, which a fetched snapshot would still lack. The open proposals and their counted ballots are right.

**Test.** `TestExpectedFailureVoidedBallotIsListedAfterASnapshot`.
