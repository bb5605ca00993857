# LEDGER-404: two forced resumes can share an epoch (open)

**Found by:** A model that read the code. No run has shown a loss.

**Effect:** Two forced resumes that see no trace of each other choose the same epoch, and then block the next proposal until an operator acts. A running replica whose ledger was moved while it was cut off makes no proposal until it is restarted.

**Cause:** Both resumes have the same inputs, except for the clock and random numbers.

**Options,** compared by reasoning and not built: [a random or a dated epoch](../review-ledger-records.md), and [a proposal by a replica that was paused](../review-custody-role.md#left-open).

**Why both stay:** Each fix would weaken a promise.

- Two resumes that share no state can order their epochs only by a clock. If the later one had the higher epoch, the next proposal would ignore the first one's final blocks, which no operator has abandoned. The objection is the only report of that loss.
  `--abandon-lost-blocks` ends it, and keeps the second branch.
- A majority that is cut off has the same inputs as one without clients. Afterwards, its only evidence is a header of a later epoch. A test of a backup signs exactly such headers, and they are public.
  If one stopped a running ledger, anybody who had seen that test could stop it at any time.

**Tests:** `TestExpectedFailureSecondForcedResumeSupersedesTheFirst`, which also holds the remedy, and `TestExpectedFailureRunningReplicaStopsOnceItIsShownItsResumedCopy`.
